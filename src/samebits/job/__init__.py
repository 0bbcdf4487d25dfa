"""A job: a spec, together with the data and starting weights that its fingerprints stand for."""

from samebits.job.config_file import load, resolve
from samebits.job.definition import Job

__all__ = ["Job", "load", "resolve"]
