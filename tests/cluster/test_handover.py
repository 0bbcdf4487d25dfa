"""A real leaver gives its state to the hosts that go on, so that they needn't read the bucket."""

import pytest

from samebits.layout.layout import NO_SEAT
from samebits.store.log.entries import Generation
from tests.cluster.real import Run
from tests.cluster.test_stages import ADAMW, DELAYED

STAGES = {"layout__stages": 2, "layout__tp": 1}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("overrides", "settings"),
    [((), {}), (ADAMW, {}), (ADAMW, STAGES), (DELAYED, STAGES)],
    ids=["no sums", "sums", "stages", "delayed stages"],
)
def test_a_leave_reads_no_state_from_the_bucket(tmp_path, s3_url, overrides, settings):
    run = Run(tmp_path, s3_url)
    run.overrides = overrides
    try:
        first = run.join(1, "--min-hosts=2", **settings)
        run.join(1, "--min-hosts=2", **settings)
        run.join(1, "--min-hosts=2", **settings)
        run.goes_on(3)
        leaver = run.join(1, "--min-hosts=2", **settings)
        generation = run.goes_on(4).generation
        leaver.terminate()
        leaver.ends_with(75)
        run.goes_on(3, after=generation)
    finally:
        run.stop()
    assert run.entries(Generation)[generation].layout["seats"].count(NO_SEAT) == 1
    lines = first.output.partition(f"Generation {generation + 1} ")[2].splitlines()
    loads = [line for line in lines if line.startswith("Loaded step")]
    assert len(loads) >= 2 and all("nothing from the store" in line for line in loads[:2])
    assert run.redid_nothing()
