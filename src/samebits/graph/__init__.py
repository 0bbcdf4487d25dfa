"""The traced model as plain data, and the rules of its operations."""
