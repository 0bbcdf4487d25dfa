"""Models to and from PyTorch and Hugging Face."""

# `models` and this package import each other's modules, which works only in this order.
import samebits.models  # noqa: F401
