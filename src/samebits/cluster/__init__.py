"""Agents: the protocol that they follow, and the processes that carry it out."""
