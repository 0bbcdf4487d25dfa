"""Hugging Face's folders: where they are, their settings, and their names for tensors."""
