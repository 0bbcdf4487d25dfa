"""The remarks of log formats 1 to 5 are read under today's names."""

import msgspec
import pytest

from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log import entries as e
from samebits.store.log import parts
from samebits.store.log.records import Record
from samebits.trust.faults import Gap, Suspect
from samebits.trust.rechecks import Agreement, Dispute, Rechecks
from samebits.trust.self_tests import FailedTest

UNUSED = {"checkpoints": [], "damage": "", "readmitted": [], "pinned": [], "swept": []}
UNUSED |= dict.fromkeys(["failed", "rechecked", "agreed", "disputed"])
SAVED = parts.Checkpoint(4, 1, "digest", "manifest")
ENTRIES = [
    e.Retired(()),
    e.Retired((SAVED,), 'It has "retired" in it.'),
    e.Pinned((4,)),
    e.RowsLost(()),
    e.RowsLost((Gap(1, 2),)),
    e.Swept(("a",)),
    e.Readmitted(("a",)),
    e.Readmitted(("a",), Rechecks()),
    e.SelfTestFailed(FailedTest(Suspect("a-0", "a", False), 1, 4, "It failed."), Rechecks()),
    e.Redone(Agreement(1, 4), rechecked=SAVED),
    e.Redone(rechecked=SAVED),
    e.Redone(disputed=Dispute(4, "It differed.", ()), rechecks=Rechecks()),
    e.Unproven(Rechecks()),
]


class Copy(msgspec.Struct):
    record: Record


@pytest.mark.parametrize("entry", ENTRIES, ids=lambda entry: type(entry).__name__)
def test_one_is_read_from_the_log_and_from_a_copy_of_its_record(entry):
    old = UNUSED | msgspec.to_builtins(entry) | {"type": "retired"}
    record = Record(1, "", 0.0, "writer", old)
    assert decode_hashed(encode_hashed(record, 5)[0], Record, "log")[0].entry == entry
    assert decode_hashed(encode_hashed(Copy(record), 4)[0], Copy, "copy")[0].record.entry == entry
