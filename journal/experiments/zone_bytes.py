"""Counts a step's bytes between three zones, on 12 hosts. Run it from the repository's root."""

from tests.training.harness import job_of, llama
from tests.training.test_stages import MUON
from tests.training.test_zones import crossing_bytes, layout_for

ZONES, STEPS = "abc" * 4, 3
# A step has 0.18 values at a cut for each parameter, as 192 rows of the 9B model have.
shape = {"dim": 256, "layers": 12, "heads": 4, "kv_heads": 1, "head_dim": 64, "ffn": 896}
model = llama(seq=304, tied=False, **shape)
job = job_of(*model, MUON, batch=24, precision="int8", gradients="integer")
for named, stages in ("a" * 12, 1), ("a" * 12, 3), (ZONES, 3):
    sent = crossing_bytes(job, layout_for(job, named, stages), ZONES, STEPS)
    megabytes = {kind: round(size / STEPS / 1e6, 1) for kind, size in sent.most_common(6)}
    print(named, stages, round(sent.total() / STEPS / 1e6, 1), megabytes)
