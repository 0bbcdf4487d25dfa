"""What release 0.7.0 added to specs, sources, generations and receipts keeps its meaning."""

import shutil

import pytest

import samebits
from samebits.store.log.parts import Release, Setbacks
from samebits.store.log.run_log import RunLog
from tests.frozen import uncapped_sums
from tests.frozen.format6 import ROWS, STORED, TOKENS, stated
from tests.frozen.later_runs import steps_of
from tests.frozen.row_hashes import Misread
from tests.frozen.test_later_runs import assert_holds_every_key

OWN_STEPS = {"mixture": 3, "fork": 1, "stated": 2, "imported": 2, "staged": 3, "fleet": 3}
OWN_STEPS |= {"masked": 2, "retried": 7}
DATA = {"stated": Misread(3), "imported": ROWS, "masked": TOKENS}
DATA["retried"] = uncapped_sums.job("sgd").data
FILES = {f"data.sources.{name}.files": str(STORED / f"{name}.npy") for name in "ab"}
SCRATCH_RUN = STORED / "replay" / "steps-3-to-3"


def copy_of(name, folder):
    return shutil.copytree(STORED / name, folder / name)


def resume(train, name, folder, **options):
    run, steps = copy_of(name, folder), (STORED / f"{name}.txt").read_text()
    config = STORED / f"{'mixture' if name == 'fork' else name}.toml"
    job = samebits.stored_job(run, DATA[name]) if name in DATA else config
    train(job, run, until=3 if name == "imported" else None, **options)
    assert steps_of(run) == steps and samebits.verify(run).ok


@pytest.mark.parametrize("name", OWN_STEPS)
def test_it_opens_whole_and_replays(name):
    assert_holds_every_key(run := STORED / name)
    assert samebits.verify(run).ok
    assert RunLog.open(run).state.current.release == Release("0.7.0", 3 * (name == "fork"))
    files = FILES if name in ("mixture", "fork") else {}
    replayed = samebits.replay(run, data=DATA.get(name), overrides=files, plain=True)
    assert (replayed.ok, replayed.equal) == (True, OWN_STEPS[name])


@pytest.mark.parametrize("name", OWN_STEPS)
def test_the_reference_resumes_it_to_the_same_bits(tmp_path, name):
    resume(samebits.train_reference, name, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["fork", "retried", "fleet"])
def test_so_do_ranks(tmp_path, name):
    resume(samebits.train, name, tmp_path, ranks=2)


def test_a_fork_knows_what_its_config_had():
    sources = RunLog.open(STORED / "fork").sources()
    assert sources.data["allow_overlap"]
    assert (["optimizer", "lr"], 0.001) in sources.passed_over


def test_the_same_rows_have_the_same_hashes(tmp_path):
    samebits.train_reference(stated(), tmp_path, until=2)
    then, now = (samebits.committed_steps(run) for run in (STORED / "stated", tmp_path))
    assert then[0].row_hash and [x.row_hash for x in then] == [x.row_hash for x in now]


def test_an_import_refuses_a_batch_without_a_target_and_gives_only_its_own_tensors(tmp_path):
    run = copy_of("imported", tmp_path)
    assert samebits.state_dict(run).keys() == {"weight", "bias"}
    with pytest.raises(samebits.Refused, match="step 4 has no target"):
        samebits.train_reference(samebits.stored_job(run, ROWS), run)


def test_an_imports_attention_has_its_masks_penalty():
    nodes = samebits.stored_job(STORED / "masked", TOKENS).graph.nodes
    assert [node.floats[2] for node in nodes if node.op == "attention"] == [1e4]


def test_a_chain_has_a_step_that_was_computed_again():
    latest, steps = (
        RunLog.open(run := STORED / "retried").state.latest,
        samebits.committed_steps(run),
    )
    assert latest.base[0] < uncapped_sums.BURST <= latest.step
    assert any("retried" in name for name in steps[uncapped_sums.BURST - 1].metrics)


def test_a_generation_has_its_stages_nodes_and_the_setbacks_before_it():
    generation = RunLog.open(STORED / "staged").state.current
    assert generation.nodes == {"a/0": ((0, 27),), "a/1": ((28, 2**31),)}
    assert generation.setbacks == Setbacks(unsaved=1)


def test_a_fleets_chain_stands_on_its_save_of_step_0():
    state = RunLog.open(STORED / "fleet").state
    assert state.current.fleet and state.latest.base == state.needed[0].place == (0, 1)


def test_a_signed_receipt_passes_with_its_key(tmp_path):
    given = {"receipts": [STORED / "receipt.json"], "signers": STORED / "key.pub"}
    (span,) = samebits.report(STORED / "fleet", tmp_path / "page.html", **given).audits.recomputed
    assert (span.first, span.last) == (3, 3)


def test_a_scratch_run_that_starts_from_an_increment_opens_whole():
    assert_holds_every_key(SCRATCH_RUN)
    assert [each.step for each in RunLog.open(SCRATCH_RUN).state.start.chain] == [0, 1]


def test_a_later_release_takes_no_answer_from_these_scratch_stores(tmp_path, monkeypatch):
    for module in "audit", "inference":
        monkeypatch.setattr(f"samebits.{module}.scratch.__version__", "99")
    run = STORED / "fleet"
    with pytest.raises(samebits.Refused, match=r"release=0\.7\.0 and not 99"):
        samebits.replay(run, 3, 3, ranks=1, scratch=copy_of("replay", tmp_path))
    with pytest.raises(samebits.Refused, match="differs in its release"):
        samebits.evaluate(run, STORED / "a.npy", seq=4, ranks=1, scratch=copy_of("eval", tmp_path))
