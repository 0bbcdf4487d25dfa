"""A model of your own may not train on, or be measured by, targets that the data hides."""

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.job import masks
from tests.inference.test_whose_output import DATA, MASK, VOCAB, Bigrams

WHOLE = DATA | {"mask": np.ones_like(MASK)}


class Unmasked(Bigrams):
    def __init__(self, attends=False, **options):
        super().__init__()
        self.attends, self.options = attends, options

    def forward(self, batch):
        h = self.embed(batch["inputs"])
        if self.attends:
            h = nn.attention(h, h, h, heads=1, causal=True)
        return nn.cross_entropy(self.head(h), batch["targets"], **self.options)


def job(data, model=None, **sets):
    return Job(model or Unmasked(), data, Train(4, 8), **sets)


@pytest.mark.parametrize("where", ["data", "held_out", "restart", "fork"])
def test_a_mask_that_the_loss_does_not_read_is_refused(tmp_path, where):
    run = tmp_path / "run"
    if where in ("restart", "fork"):
        samebits.train_reference(job(WHOLE), run, until=2)
    with pytest.raises(Refused, match="field named mask"):
        if where == "fork":
            samebits.fork(run, job(DATA), tmp_path / "fork")
        samebits.train_reference(job(DATA) if where == "data" else job(WHOLE, held_out=DATA), run)


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize("ignored", [-100, VOCAB - 1])
def test_a_loss_that_leaves_out_the_same_targets_needs_none(tmp_path, monkeypatch, ignored, large):
    if large:
        monkeypatch.setattr(masks, "_MOST_VALUES", 1)
    data = DATA | {"targets": np.where(MASK, DATA["targets"], ignored)}
    samebits.train_reference(job(data, Unmasked(ignore_index=ignored)), tmp_path)


def test_a_metric_does_not_read_the_mask_for_the_loss(tmp_path):
    class Measured(Unmasked):
        def forward(self, batch):
            nn.metric("same", batch["inputs"] == batch["targets"], batch["mask"])
            return super().forward(batch)

    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(job(DATA, Measured()), tmp_path)


def test_the_mask_of_documents_first_tokens_must_be_read(tmp_path):
    np.save(path := tmp_path / "t.npy", np.arange(99) % 3)
    data = samebits.Tokens(path, seq=8, vocab=VOCAB, documents=1)
    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(job(data), tmp_path / "run")


def test_documents_must_be_read_if_the_model_attends(tmp_path):
    data = WHOLE | {"documents": MASK.astype(int)}
    with pytest.raises(Refused, match="field named documents"):
        samebits.train_reference(job(data, Unmasked(attends=True)), tmp_path)
    samebits.train_reference(job(data), tmp_path)


def test_a_stored_run_goes_on_and_forks_with_its_graph(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(masks, "_hides_counted_targets", lambda *_: False)
        samebits.train_reference(job(DATA), run := tmp_path / "run", until=2)
    samebits.fork(run, samebits.stored_job(run, DATA), tmp_path / "fork")
    assert samebits.train_reference(job(DATA), run).step == 4


LAST = np.arange(6) >= 4
NEED_NONE = {
    "a fixed mask": lambda logits, ids: nn.cross_entropy(logits, ids, LAST),
    "a row's sum": lambda *given: nn.cross_entropy(*given, ignore_index=0).values.sum(1).mean(),
}


@pytest.mark.parametrize("name", NEED_NONE)
def test_a_loss_may_follow_the_mask_in_its_own_way(tmp_path, name):
    class Tied(Bigrams):
        def forward(self, batch):
            logits = self.embed(batch["inputs"]) @ self.head.weight.T
            return NEED_NONE[name](logits, batch["targets"])

    data = DATA | {"targets": DATA["targets"] * LAST, "mask": WHOLE["mask"] & LAST}
    samebits.train_reference(job(data | {"documents": MASK.astype(int)}, Tied()), tmp_path)


def test_a_large_mask_that_hides_nothing_needs_no_reading(tmp_path, monkeypatch):
    monkeypatch.setattr(masks, "_MOST_VALUES", 1)
    samebits.train_reference(job(WHOLE), tmp_path)


def test_a_fixed_mask_that_counts_hidden_targets_is_refused(tmp_path):
    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(job(DATA, Unmasked(mask=np.arange(6) >= 1)), tmp_path)


@pytest.mark.parametrize("parts", [[slice(1, 6)], [slice(0, 3), slice(3, 6)]])
def test_so_is_a_loss_in_parts_that_counts_more_targets_than_a_row_has(tmp_path, parts):
    class InParts(Bigrams):
        def forward(self, batch):
            logits, ids = self.head(self.embed(batch["inputs"])), batch["targets"]
            return sum(nn.cross_entropy(logits[:, part], ids[:, part]) for part in parts)

    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(job(DATA, InParts()), tmp_path)


def halves(logits, ids, **options):
    return [nn.cross_entropy(logits[:, x : x + 3], ids[:, x : x + 3], **options) for x in (0, 3)]


def joined(logits, ids):
    return nn.cat([each.values for each in halves(logits, ids)], 1)


IN_CHUNKS = {
    "plain": lambda *given: sum(halves(*given)),
    "smoothed": lambda *given: sum(halves(*given, label_smoothing=0.1)) / 2,
    "less a bonus": lambda logits, ids: (joined(logits, ids) - logits.mean(-1)).mean(),
    "flat": lambda logits, ids: sum(
        nn.cross_entropy(logits[:, x::2].flatten(0, 1), ids[:, x::2].flatten()) for x in (0, 1)
    ),
}
WITHOUT_ZEROS = {
    "ignored": lambda logits, ids: nn.Loss(
        nn.cat([each.values for each in halves(logits, ids, ignore_index=0)], 1), ids != 0
    ),
    "masked later": lambda logits, ids: nn.Loss(joined(logits, ids), ids != 0),
    "multiplied": lambda logits, ids: (joined(logits, ids) * (ids != 0).float()).mean(),
    "a fixed factor": lambda *given: (joined(*given) * np.float32([0, 0, 1, 1, 1, 1])).mean(),
    "sliced later": lambda *given: joined(*given)[:, 2:].mean(),
    "twice": lambda logits, ids: sum(
        nn.cross_entropy(logits[:, x : x + 4], ids[:, 2:]) for x in (1, 2)
    ),
}


def chunked_job(loss, hidden):
    class InChunks(Bigrams):
        def forward(self, batch):
            return loss(self.head(self.embed(batch["inputs"])), batch["targets"])

    mask = np.ones_like(MASK)
    mask[hidden] = False
    targets = np.maximum(DATA["targets"], 1) * (np.arange(6) >= 2)
    return job(DATA | {"targets": targets, "mask": mask}, InChunks())


@pytest.mark.parametrize("name", IN_CHUNKS | WITHOUT_ZEROS)
@pytest.mark.parametrize("place", [2, 5])
def test_and_one_in_chunks_that_counts_a_single_hidden_target(tmp_path, name, place):
    made = chunked_job((IN_CHUNKS | WITHOUT_ZEROS)[name], np.s_[-1, place])
    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(made, tmp_path)


@pytest.mark.parametrize("name", WITHOUT_ZEROS)
def test_a_loss_in_chunks_must_read_any_mask_that_hides_a_target(tmp_path, name):
    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(chunked_job(WITHOUT_ZEROS[name], np.s_[:, :2]), tmp_path)
    samebits.train_reference(chunked_job(WITHOUT_ZEROS[name], np.s_[:0]), tmp_path / "whole")


def test_a_model_without_targets_needs_no_mask(tmp_path):
    class Shrinking(Bigrams):
        def forward(self, batch):
            return self.head(self.embed(batch["inputs"])).square().mean()

    assert samebits.train_reference(job(DATA, Shrinking()), tmp_path).step == 4
