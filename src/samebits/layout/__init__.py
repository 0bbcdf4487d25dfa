"""Who computes what: the layout, and which replica gets which rows of a batch."""
