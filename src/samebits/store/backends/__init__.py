"""Files by name, in a directory, in S3 or in Azure."""
