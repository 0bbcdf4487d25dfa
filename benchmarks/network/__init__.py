"""Benchmarks that need separate machines. docs/benchmarks.md says how to run them."""
