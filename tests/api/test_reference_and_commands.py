import samebits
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
