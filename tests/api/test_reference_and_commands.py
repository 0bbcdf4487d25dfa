import samebits
from samebits.store.log.entries import Retired
from samebits.store.log.run_log import RunLog
from tests.audit.runs import make_run


def test_a_prune_costs_the_reference_no_step(tmp_path):
    run = make_run(tmp_path)

    def prune(record):
        if record.step == 13:
            samebits.prune(run, [4])

    outcome = samebits.train_reference(
        tmp_path / "job.toml",
        run,
        on_step=prune,
        overrides=["checkpoint.every=1", "checkpoint.keep=9"],
    )
    assert (outcome.saved, len(samebits.status(run).generations)) == (20, 2)
    assert 4 not in samebits.status(run).checkpoints and samebits.verify(run).ok


def test_a_prune_may_take_what_the_reference_was_about_to_retire(tmp_path, monkeypatch):
    run, append, pruned = make_run(tmp_path), RunLog.append, []

    def overtaken(log, entry):
        if isinstance(entry, Retired) and not pruned:
            pruned.append(entry.checkpoints[0].step)
            samebits.prune(run, pruned)
        return append(log, entry)

    monkeypatch.setattr(RunLog, "append", overtaken)
    assert samebits.train_reference(tmp_path / "job.toml", run).saved == 20
    assert pruned == [4] and samebits.verify(run).ok
