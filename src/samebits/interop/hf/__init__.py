"""Hugging Face's folders: where they are, their settings, and their names for tensors."""

import samebits.models  # noqa: F401  It imports these modules and they import it, so it goes first.
