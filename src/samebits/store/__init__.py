"""Durable bytes: the store, the run log and checkpoints."""

from samebits.store.checkpoints import Manifest, read_blocks, read_manifest
from samebits.store.commit import commit_checkpoint, sweep, write_manifest
from samebits.store.entries import (
    Checkpoint,
    Ended,
    Entry,
    Generation,
    Host,
    Illegal,
    Parent,
    Retention,
    Retired,
    Rewound,
    RunState,
    Saved,
    Start,
    Steps,
    fold,
    logged_steps,
)
from samebits.store.files import Store, open_store, probe
from samebits.store.log import RunLog
from samebits.store.records import Record
from samebits.store.retention import in_force, is_garbage, retention_for, save_due, to_retire
from samebits.store.shards import Shard, write_shards

__all__ = [
    "Checkpoint",
    "Ended",
    "Entry",
    "Generation",
    "Host",
    "Illegal",
    "Manifest",
    "Parent",
    "Record",
    "Retention",
    "Retired",
    "Rewound",
    "RunLog",
    "RunState",
    "Saved",
    "Shard",
    "Start",
    "Steps",
    "Store",
    "commit_checkpoint",
    "fold",
    "in_force",
    "is_garbage",
    "logged_steps",
    "open_store",
    "probe",
    "read_blocks",
    "read_manifest",
    "retention_for",
    "save_due",
    "sweep",
    "to_retire",
    "write_manifest",
    "write_shards",
]
