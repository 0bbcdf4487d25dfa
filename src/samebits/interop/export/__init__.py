"""A run's weights as a folder for transformers or PEFT, and the check of such a folder."""
