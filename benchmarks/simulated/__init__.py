"""The leader's real table, with hosts that only take the time that real ones took."""
