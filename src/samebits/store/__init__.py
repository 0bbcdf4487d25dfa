"""Durable bytes: backends, the run log and checkpoints."""

from samebits.store.backends.files import Store as Store
from samebits.store.backends.files import open_store as open_store
from samebits.store.backends.files import probe as probe
