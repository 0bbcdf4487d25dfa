"""The single-process trainer that every layout must equal."""
