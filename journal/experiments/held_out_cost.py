"""What a scored step costs four hosts of one core: `python THIS fleet|lockstep COPIES BATCHES`."""

import statistics
import sys
import tempfile
from pathlib import Path

from tests.fleet.real import FleetRun

JOB = (
    "model.dim=384 model.layers=8 model.heads=6 model.kv_heads=2 model.ffn=1024 model.dropout=0.0 "
    "data.seq=1024 data.held_out=96 train.batch=12 train.precision=int8-full eval.every=5 "
    "checkpoint.every=1000"
)

kind, copies, batches = sys.argv[1:]
with tempfile.TemporaryDirectory() as folder:
    run = FleetRun(Path(folder))
    run.overrides += (*JOB.split(), f"eval.batches={batches}")
    run.shape(copies=int(copies))
    if kind == "lockstep":
        run.trap("lockstep").touch()
    for host in run.hosts(4, "--min-hosts=4", "--until=22"):
        host.wait()
    records = [each for each in run.records if each.step > 7]
    # The pipeline drains before a scored step and fills after it, so a whole round is compared.
    by_place = [statistics.mean(x.seconds for x in records if x.step % 5 == at) for at in range(5)]
    print(kind, copies, batches, run.fleets, [round(each, 2) for each in by_place], end=" ")
    print(round(sum(by_place), 2), records[-1].digest[:8], records[-3].eval_loss)
