"""Objects in S3 and Azure, for the store and for data."""
