"""A named held-out set keeps the tokens of its own tokenizer, whatever the hub does."""

import pytest

import samebits
from samebits.api.training import resolve_for
from tests.data.test_pinned_sources import FIRST, NAME, SCRATCH, SECOND, config, hub  # noqa: F401
from tests.data.tokenizers import TEXT


@pytest.mark.parametrize("added", [False, True])
@pytest.mark.parametrize("with_config", [True, False])
def test_it_stays_the_same_after_its_branch_has_moved(tmp_path, hub, with_config, added):  # noqa: F811
    path, run = config(tmp_path, SCRATCH), tmp_path / "run"
    hub("main", FIRST)
    if added:
        samebits.train_reference(path, run, until=1)
    (tmp_path / "b.txt").write_text(TEXT[4000:0:-1])
    own = f'\n[held_out.own]\nkind = "text"\nfiles = "b.txt"\ntokenizer = "{NAME}"\n'
    path.write_text(path.read_text() + own)

    def fingerprint(job):
        return resolve_for(run, job, ())[0].held_out_sets["own"].seal()

    first = fingerprint(path)
    samebits.train_reference(path, run, until=2)
    hub("main", SECOND)
    assert fingerprint(path if with_config else None) == first
