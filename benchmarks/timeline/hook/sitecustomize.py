"""With this folder on PYTHONPATH, each host process of a fleet prints its timeline."""

from benchmarks.timeline import record, transfers

record.install()
transfers.install()
