# Leads about data that were no bugs

- `score` skips a line with an empty answer. It has no token to score, the data guide says that empty texts are skipped, and each result names its own line, so none is taken for another's.
