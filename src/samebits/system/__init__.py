"""One machine: its processes, shared memory, cores and event loop."""
