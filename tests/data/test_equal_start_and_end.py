"""A token that both starts and ends each text ends a document only once."""

import numpy as np
import pytest

import samebits
from samebits.data import document_starts, from_table
from samebits.job import config_file

TEXTS = [[5, 6], [7], [8, 5, 6, 7], [6, 8, 5]] * 4
OPENED = [token for text in TEXTS for token in (0, *text, 0)]
MODEL = {"kind": "llama", "dim": 8, "layers": 1, "heads": 2, "ffn": 8, "vocab": 9}


def tokens(folder, values, seq=7, documents=0):
    np.save(folder / "t.npy", np.array(values, np.uint16))
    return samebits.Tokens(folder / "t.npy", seq=seq, vocab=9, documents=documents)


def rows(data):
    return {name: values.tolist() for name, values in data.read(np.arange(len(data))).items()}


@pytest.mark.parametrize("skipped", [0, 2])
@pytest.mark.parametrize("seq", [1, 3, 7])
def test_a_start_token_stays_with_its_text(tmp_path, seq, skipped):
    firsts = [place == 0 for text in TEXTS for place in range(len(text) + 2)]
    np.save(tmp_path / "t.documents.npy", firsts[skipped:])
    found, wanted = (rows(tokens(tmp_path, OPENED[skipped:], seq, end)) for end in (0, True))
    assert found == wanted


def test_so_it_does_in_text_and_in_padded_rows(tmp_path):
    text = "".join(f"|{word}|" for word in ["ab", "c", "defg"] * 3)
    (tmp_path / "a.txt").write_text(text)
    table = {"kind": "text", "files": "a.txt", "seq": 7, "documents": ord("|")}
    found = rows(from_table(table | {document_starts.KEY: True}, tmp_path, 256)[0])
    assert found["documents"][0] == [0, 0, 0, 0, 1, 1, 1]
    found = rows(tokens(tmp_path, [[0, 5, 0, 0, 6, 0, 0, 0], [0, 5, 6, 7, 0, 0, 0, 0]]))
    assert found["documents"] == [[0, 0, 0, 1, 1, 1, 2], [0, 0, 0, 0, 0, 1, 2]]


@pytest.mark.parametrize(
    "values",
    [
        [5, 6, 0, 7, 0, 0, 8, 0, 5, 0],  # an empty document
        [0, 5, 6, 0, 7, 0, 8, 5, 0, 6],  # as llm.c writes them
        [5, 0, 0, 0, 6, 7, 0, 0, 8, 0, 0, 0, 5, 0],  # padding
    ],
)
def test_other_tokens_end_a_document_each_time(tmp_path, values):
    data = tokens(tmp_path, values)
    assert rows(data)["mask"] == [[token != 0 for token in values[:7]]]
    assert data.as_the_callers() is data


@pytest.mark.slow
@pytest.mark.parametrize("begun_by", ["config", "script"])
@pytest.mark.parametrize("earlier", [False, True])
def test_a_run_keeps_the_rule_that_it_began_with(tmp_path, monkeypatch, begun_by, earlier):
    tokens(tmp_path, OPENED)
    model = ", ".join(f"{key} = {value!r}" for key, value in MODEL.items())
    (path := tmp_path / "job.toml").write_text(
        f"model = {{{model}}}\ntrain = {{steps = 4, batch = 2}}\n"
        'data = {files = "t.npy", seq = 7, documents = 0, held_out = 2}\n'
    )

    def script():
        data, kept = samebits.hold_out(tokens(tmp_path, OPENED), 2)
        made = samebits.models.from_table(MODEL, tmp_path)[0]
        return samebits.Job(made, data, samebits.Train(4, 2), held_out=kept)

    job, run = (lambda: path) if begun_by == "config" else script, tmp_path / "run"
    new = script().spec.data
    assert new.startswith("4c278208f5e79aa7")  # Stored runs have it.
    with monkeypatch.context() as patch:
        if earlier:
            patch.setattr(document_starts, "has_start_tokens", lambda *_: False)
            patch.setattr(config_file, "with_start_tokens", lambda table, _: table)
            patch.setattr("samebits.history.overlap.callers_rows", lambda job: None)
        samebits.train_reference(job(), run, until=1)
    samebits.train_reference(job(), run, until=2)
    samebits.fork(run, path, fork := tmp_path / "fork")
    samebits.train_reference(path, fork, until=3)
    samebits.train_reference(None, fork)
    samebits.fork(run, script(), scripts := tmp_path / "scripts")
    samebits.train_reference(script(), scripts)
    if begun_by == "config":
        samebits.train_reference(None, run, until=3)
        assert samebits.evaluate(run, ranks=1).rows == 2
    samebits.train_reference(script(), run)
    assert samebits.replay(run, job=job(), plain=True).ok
    lasts = [samebits.committed_steps(each)[-1] for each in (run, fork, scripts)]
    assert len({(last.digest, last.eval_loss) for last in lasts}) == 1
    assert (samebits.stored_job(run, script().data).spec.data == new) != earlier
