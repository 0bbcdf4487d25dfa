"""The cost model: which layout a job gets, and what `plan` says that it will need and cost."""
