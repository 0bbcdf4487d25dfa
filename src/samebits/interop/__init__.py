"""Models to and from PyTorch and Hugging Face."""
