"""Benchmarks that need separate machines. docs/networks.md says how to run them."""
