"""Stores evidence of wrong results, and carries it between runs. `trust` says what it means."""
