"""Whether a cheaper arithmetic learns as well as bf16: a corpus, the runs, and their report."""
