import numpy as np
import pytest

import samebits
from tests.audit.runs import CONFIG, command, contents


@pytest.mark.slow
def test_each_row_is_at_its_offset_in_its_file_and_the_worst_are_inspects(tmp_path):
    tokens = np.random.default_rng(0).integers(0, 50, 800, np.uint16)
    np.save(tmp_path / "a.npy", tokens[:400])
    np.save(tmp_path / "b.npy", tokens[400:])
    (config := tmp_path / "job.toml").write_text(CONFIG.replace("tokens.npy", "?.npy"))
    samebits.train_reference(config, run := tmp_path / "run", until=6)
    before, files = contents(run), set()
    for step in 1, 6, 20:
        for row in samebits.rows(run, step):
            start = row.offset + 400 * row.file.endswith("b.npy")
            assert row.tokens == tuple(tokens[start : start + 9])
            files.add(row.file)
    assert len(files) == 2 and contents(run) == before
    scored = sorted(samebits.inspect(run, 6, ranks=1).rows, key=lambda row: -row.loss)[:4]
    named = {row.place: row.loss for row in samebits.rows(run) if row.loss is not None}
    assert named == {row.place: float(np.float32(row.loss)) for row in scored}
    worst = command("rows", run).stdout.splitlines()[1]
    assert f"{scored[0].file} at {scored[0].offset})" in worst
    with pytest.raises(samebits.Refused, match="from 1 to 20"):
        samebits.rows(run, 21)
    np.save(tmp_path / "b.npy", tokens[:400])
    with pytest.raises(samebits.SamebitsError, match="fingerprint"):
        samebits.rows(run)


@pytest.mark.slow
@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"train.leaf_rows": 2},
        {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"},
    ],
)
def test_every_layout_names_the_same_worst_rows(config, tmp_path, keys):
    found = []
    for number, (train, layout) in enumerate(
        [
            (samebits.train_reference, {}),
            (samebits.train_reference, {"plain": True}),
            (samebits.train, {"ranks": 3, "hosts": 3}),
            (samebits.train, {"ranks": 4, "tp": 2}),
        ]
    ):
        train(config, tmp_path / str(number), until=4, overrides=keys, **layout)
        found.append([step.worst for step in samebits.committed_steps(tmp_path / str(number))])
    assert found == found[:1] * 4 and {len(worst) for worst in found[0]} == {4}
