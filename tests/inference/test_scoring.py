import json

import numpy as np
import pytest

import samebits
from samebits import nn, score
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from tests import jobs, needs
from tests.inference.runs import SEQ, classifier_run, points

CHAT = [{"role": "user", "content": "Hello"}, {"role": "assistant", "content": "the cat"}]


@pytest.mark.slow
def test_likelihoods_are_those_of_transformers(published):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    model = transformers.AutoModelForCausalLM.from_pretrained(published, dtype=torch.float32)
    rows = [np.random.default_rng(n).integers(0, 409, n).tolist() for n in (2, 17, 18, 100)]
    whole = score(published, rows, ranks=2)
    answers = score(published, [(row[:-1], row[-1:]) for row in rows], ranks=1)
    for row, found, answer in zip(rows, whole, answers, strict=True):
        logits = model(torch.tensor([row])).logits[0, :-1].detach().double()
        each = logits.log_softmax(-1)[range(len(row) - 1), row[1:]]
        assert (found.tokens, answer.tokens) == (len(row) - 1, 1)
        assert found.log_likelihood == pytest.approx(each.sum().item(), rel=1e-5)
        assert answer.log_likelihood == pytest.approx(each[-1].item(), rel=1e-5)


@pytest.mark.slow
def test_an_item_gets_the_same_bits_in_any_company_and_layout(run):
    items = ["The word", ("The ", "word"), "a longer text than that", "", "é"]
    alone = [score(run, [item], ranks=1)[0] for item in items[:2]]
    crowd = score(run, items * 3, ranks=4, tp=2)
    assert crowd[:2] == alone and crowd[:5] == crowd[10:]
    assert [each.tokens for each in crowd[:5]] == [7, 4, 22, 0, 1]
    assert score(run, [(list(b"The "), list(b"word"))], ranks=1) == alone[1:]


@pytest.mark.parametrize("balancing", ["balancing_loss", "bias_rate"])
def test_experts_that_are_balanced_by_the_mask_score_answers(balancing, tmp_path):
    experts = ExpertsConfig(count=4, choices=2, ffn=16, **{balancing: 0.1})
    model = Llama(LlamaConfig(dim=32, layers=1, heads=2, ffn=32, vocab=32, experts=experts))
    tokens = np.random.default_rng(0).integers(0, 32, (4, 9))
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": tokens[:, 1:] > 8}
    samebits.train_reference(samebits.Job(model, data, samebits.Train(steps=2, batch=2)), tmp_path)
    with samebits.load(tmp_path) as loaded:
        (answer,) = loaded.generate([[1, 2, 3]], max_tokens=1)
        (found,) = loaded.score([(answer.prompt, answer.sampled)])
    assert (found.log_likelihood,) == answer.log_probs


@pytest.mark.slow
def test_a_datasets_rows_add_up_to_its_loss(tmp_path):
    run, data = classifier_run(tmp_path), points(21, 1)
    rows = score(run, data, ranks=2, tp=1)
    assert len(rows) == 21
    mean = np.float32(-sum(row.log_likelihood for row in rows) / 21)
    assert mean == np.float32(samebits.evaluate(run, data, ranks=1).loss)


@pytest.mark.slow
def test_the_command_scores_each_line(run, tmp_path):
    path = tmp_path / "pairs.jsonl"
    path.write_bytes(b'\xef\xbb\xbf{"q": "The ", "a": "word"}\r\n\r\n{"q": "A", "a": " b"}\r\n')
    done = jobs.samebits("score", run, path, "--prompt-field", "q", "--field", "a", "--json")
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    expected = score(run, [("The ", "word"), ("A", " b")], ranks=1)
    assert [x["log_likelihood"] for x in lines] == [x.log_likelihood for x in expected]
    assert "3" in lines[1]["where"].replace(str(path), "")


class Unmasked(nn.Module):
    def __init__(self):
        self.embed, self.head = nn.Embedding(16, 8), nn.Linear(8, 16)

    def forward(self, batch):
        return nn.cross_entropy(self.head(self.embed(batch["inputs"])), batch["targets"])


class LooksAhead(Unmasked):
    def forward(self, batch):
        x = self.embed(batch["inputs"])
        return nn.cross_entropy(self.head(x + x.mean(1, keepdim=True)), batch["targets"])


@pytest.mark.slow
def test_a_model_that_reads_no_mask_scores_short_items_only_if_it_can_decode(tmp_path):
    data, train = samebits.data.Zipf(seq=SEQ, vocab=16), samebits.Train(steps=1, batch=2)
    samebits.train_reference(samebits.Job(Unmasked(), data, train), tmp_path / "causal")
    model = samebits.load(tmp_path / "causal")
    (sample,) = model.generate([[1, 2]], max_tokens=1)
    (scored,) = model.score([(sample.prompt, sample.tokens)])
    assert (scored.log_likelihood, scored.tokens) == (*sample.log_probs, 1)
    samebits.train_reference(samebits.Job(LooksAhead(), data, train), tmp_path / "other")
    with pytest.raises(samebits.Refused, match="doesn't follow the batch's mask"):
        samebits.score(tmp_path / "other", [[1, 2, 3]], ranks=1)


def test_bad_items_are_refused(tmp_path):
    data = samebits.data.Zipf(seq=SEQ, vocab=16)
    job = samebits.Job(Unmasked(), data, samebits.Train(steps=1, batch=2))
    samebits.train_reference(job, tmp_path)
    for item, message in [
        ([1, 16], "Item 1 has the token 16"),
        ([1] * (2**20 + 2), f"can score {2**20 + 1:,} at most"),
        (("a", [1]), "both text"),
        (3.5, "Item 1 can't be scored"),
        (CHAT, "doesn't name its tokenizer"),
    ]:
        with pytest.raises(samebits.Refused, match=message):
            score(tmp_path, [item], ranks=1)
