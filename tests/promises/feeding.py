"""A storm on a run that learns from its own samples, while it is amended and rewound.

No reference can repeat its rewards. A replay of the whole run, with no function, takes its place.
"""

import json
import sys
import time

import msgspec
import numpy as np

import samebits
from samebits.store.log.run_log import RunLog
from tests.promises.fed_client import hash_of
from tests.promises.steering import Steering


class Feeding(Steering):
    rounds = ("amend_roughly", "snipe", "snipe", "rough", "rough", "rewind", "rewind")
    rounds += ("cut_rewind", "gentle", "damage", "outage")
    script = (sys.executable, "-m", "tests.promises.fed_client")
    mismatches = ("train.seed", "optimizer.lr", "train.batch")

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, "fed")
        self.moments[:0] = ["a feed", "its rows"]

    def _reference(self):
        return self.url

    def _reference_to(self, last):
        """The replay in `_audit` does that."""

    def _audit(self):
        self.call("whole replay", "replay", self.url, "--ranks=1")
        start = time.monotonic() - self.now()
        calls = [json.loads(line) for line in (self.folder / "calls").read_text().splitlines()]
        calls = [call | {"began": call["began"] - start} for call in calls]
        self.note("fed", calls=calls, stored=list(self._stored_rows()))
        super()._audit()

    def _stored_rows(self):
        """The hash of each committed step's rows, which are read as formats.md says."""
        log = RunLog.open(self.url)
        fields = log.spec_after(()).fed
        for record in samebits.committed_steps(self.url):
            name = f"rows/{record.step // 1000:06}/{record.step:09}-{record.fed}.msgpack"
            stored = msgspec.msgpack.decode(log.store.read(name))["fields"]
            yield hash_of({key: np.frombuffer(stored[key], x.dtype) for key, x in fields.items()})
