"""Samples of a run, their receipts, and what a report makes of them."""

import json

import pytest
from blake3 import blake3
from msgspec.structs import replace

import samebits
from samebits import Refused
from samebits.store.log.entries import Generation
from samebits.store.log.parts import Retention
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from tests.audit.runs import command, rewrite, with_step


def ranges(spans):
    return [(span.first, span.last) for span in spans]


def replay(run, *steps, **options):
    return samebits.replay(run, *steps, plain=True, **options)


def test_the_seed_draws_the_stretches_as_the_guide_says(run):
    drawn = set()
    for seed in range(12):
        last = min((4, 8, 12), key=lambda step: blake3(f"{seed}:{step}".encode()).digest())
        result = replay(run, sample=1, seed=seed)
        assert result.ok and ranges(result.steps) == [(last - 3, last)]
        assert (result.sample, result.stretches, result.seed) == (1, 3, str(seed))
        drawn.add(last)
    assert drawn == {4, 8, 12}
    everything = replay(run, 6, 10, sample=9, seed="x")
    assert (everything.sample, ranges(everything.steps)) == (2, [(5, 10)])


def test_a_live_run_is_cut_only_at_checkpoints_that_will_last(run):
    log = RunLog.open(run)
    retention = Retention(keep=3, keep_every=8)
    assert log.append(
        Generation(log.state.generation + 1, "a", (), log.state.latest, retention=retention)
    )
    result = replay(run, sample=9, seed=1)
    assert (result.stretches, result.equal) == (2, 12)


def test_a_sample_finds_a_forged_step_only_in_its_stretches(run):
    rewrite(run, with_step(6, loss=1.0))
    results = [replay(run, sample=1, seed=seed) for seed in range(12)]
    found = {(r.steps[0].first, r.difference and r.difference.step) for r in results}
    assert found == {(1, None), (5, 6), (9, None)}


def test_a_sample_hashes_the_data_once(run, monkeypatch):
    built, build = [], samebits.data.from_record
    monkeypatch.setattr(
        samebits.data.recorded, "from_record", lambda *a, **k: built.append(a) or build(*a, **k)
    )
    assert replay(run, sample=3, seed=1).equal == 12 and len(built) == 1


@pytest.mark.parametrize("options", [{"sample": 1}, {"seed": 1}, {"sample": 0, "seed": 1}])
def test_a_sample_needs_a_size_and_a_seed(run, options):
    with pytest.raises(Refused, match="sample"):
        replay(run, **options)


@pytest.mark.slow
def test_a_printed_receipt_goes_into_the_report(run, tmp_path):
    done = command("replay", run, "--from", 6, "--to", 7, "--ranks", 2, "--json")
    receipt = json.loads(done.stdout)
    assert (receipt["head"], receipt["result"]) == (RunLog.open(run).head, "equal")
    assert receipt["processors"] == [machine.processor()]
    receipt["processors"] = ["<b>a chip</b>"]
    edited = json.dumps(receipt, indent=1).replace("\n", "\r\n")
    (tmp_path / "a.json").write_text(edited, "utf-8-sig")
    done = command("report", run, "a.json", cwd=tmp_path)
    assert done.returncode == 0 and "no receipt covers: 1 to 4, 8 to 12" in done.stdout
    page = (tmp_path / "report.html").read_text()
    assert "3 of 12 steps recomputed" in page and "&lt;b&gt;a chip" in page
    done = command("report", run, "report.json", cwd=tmp_path)
    assert done.returncode == 2 and "report.json is not a receipt" in done.stderr


def test_a_receipt_outlasts_growth_and_counts_only_steps_that_stand(run, config):
    receipts = [replay(run, 1, 2), replay(run, 9)]
    samebits.train_reference(config, run, until=14)
    audits = samebits.report(run, receipts=receipts).audits
    assert ranges(audits.not_recomputed) == [(3, 8), (13, 14)]
    samebits.rewind(run, 10)
    assert ranges(samebits.report(run, receipts=receipts).audits.recomputed) == [(1, 2), (9, 10)]


def test_a_receipt_of_another_history_counts_for_nothing(run):
    receipt = replay(run)
    span = receipt.steps[0]
    for change, words in [
        ({"spec": "0" * 64}, "another spec"),
        ({"steps": (replace(span, last=11),)}, "digests"),
        ({"steps": (replace(span, last=2**40),)}, "digests"),
        ({"head": next(RunLog.open(run).history()).hash}, "digests"),
    ]:
        audits = samebits.report(run, receipts=[replace(receipt, **change)]).audits
        assert words in audits.receipts[0].foreign and not audits.recomputed
    rewrite(run, with_step(6, loss=1.0))
    audits = samebits.report(run, receipts=[receipt]).audits
    assert "log was changed" in audits.receipts[0].foreign and not audits.recomputed


@pytest.mark.slow
def test_a_difference_disputes_the_run_until_the_step_is_redone(run, config, tmp_path):
    rewrite(run, with_step(6, digest="0" * 64))
    done = command("replay", run, "--plain", "--json")
    assert done.returncode == 4 and json.loads(done.stdout)["result"] == "differs"
    (tmp_path / "a.json").write_text(done.stdout)
    done = command("report", run, "a.json", cwd=tmp_path)
    assert done.returncode == 4 and "differs at step 6" in done.stderr
    assert "A replay differs" in (tmp_path / "report.html").read_text()
    samebits.rewind(run, 5)
    with pytest.raises(samebits.Diverged, match="Step 6 has another result"):
        samebits.train_reference(config, run, until=8)
    samebits.readmit(run, samebits.status(run).doubted)
    samebits.train_reference(config, run, until=8)
    audits = samebits.report(run, receipts=[tmp_path / "a.json"]).audits
    assert not audits.receipts[0].disputes and ranges(audits.not_recomputed) == [(6, 8)]
