"""Inference answers with the model that trained, and scores the targets that its loss counts."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import Job, Refused, Train, nn
from tests import needs

pytestmark = pytest.mark.slow

VOCAB = 11
_TOKENS = np.random.default_rng(0).integers(0, VOCAB, (8, 7))
MASK = np.arange(6) >= np.arange(8)[:, None] % 5
DATA = {"inputs": _TOKENS[:, :-1], "targets": _TOKENS[:, 1:], "mask": MASK}
UNMASKED = {name: DATA[name] for name in ("inputs", "targets")}


class Bigrams(nn.Module):
    def __init__(self):
        self.embed, self.head = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB, bias=False)

    def forward(self, inputs, targets):
        return nn.cross_entropy(self.head(self.embed(inputs)), targets).values


class Own(nn.Module):
    def __init__(self, loss):
        self.reference, self.policy, self.loss = Bigrams().requires_grad_(False), Bigrams(), loss

    def forward(self, batch):
        return self.loss(self, batch)


def imported(loss, frozen=True):
    torch = needs.module("torch")

    class Layers(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.embed = torch.nn.Embedding(VOCAB, 8)
            self.head = torch.nn.Linear(8, VOCAB, bias=False)

        def forward(self, inputs, targets):
            logits = self.head(self.embed(inputs)).mT
            return torch.nn.functional.cross_entropy(logits, targets, reduction="none")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.reference, self.policy = Layers().requires_grad_(not frozen), Layers()

        def forward(self, **batch):
            return loss(self, batch)

    torch.manual_seed(0)
    return samebits.from_torch(Module())


@pytest.fixture(params=["own", "imported"])
def job_of(request):
    def make(loss, data, **options):
        model, weights = (Own(loss), None) if request.param == "own" else imported(loss)
        return Job(model, data, Train(1, 8), weights=weights, **options)

    return make


def policys_logits(run):
    weights = samebits.state_dict(run)
    return weights["policy.embed.weight"][DATA["inputs"]] @ weights["policy.head.weight"].T


def policys_losses(run):
    logits = policys_logits(run)
    chosen = np.take_along_axis(logits, DATA["targets"][..., None], -1)[..., 0]
    return np.log(np.exp(logits).sum(-1)) - chosen


def reference_first(model, batch):
    wanted = model.reference(batch["inputs"], batch["targets"])
    return (model.policy(batch["inputs"], batch["targets"]) - wanted).sigmoid().mean()


def test_a_frozen_reference_whose_loss_comes_first_does_not_answer(tmp_path, job_of):
    samebits.train_reference(job_of(reference_first, UNMASKED), tmp_path)
    found = samebits.predict(tmp_path, UNMASKED, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)
    scores = [each.log_likelihood for each in samebits.score(tmp_path, UNMASKED, ranks=1)]
    np.testing.assert_allclose(scores, -policys_losses(tmp_path).sum(1), rtol=1e-5)


def as_release_3_marked(job):
    """Its output was whatever went into the first loss function."""
    first = next(node for node in job.graph.nodes if node.op == "cross_entropy")
    graph = replace(job.graph, output=first.inputs[0])
    stored = Job.stored(replace(job.spec, graph=graph), job.data, job.weights)
    stored.sources = job.sources
    return stored


def test_nor_does_it_in_a_stored_run_which_still_resumes(tmp_path, job_of):
    job = job_of(reference_first, UNMASKED)
    samebits.train_reference(as_release_3_marked(job), tmp_path)
    samebits.train_reference(samebits.stored_job(tmp_path, UNMASKED), tmp_path)
    with pytest.raises(Refused, match="never trained"):
        samebits.predict(tmp_path, UNMASKED, ranks=1)
    with pytest.raises(
        Refused, match=r"not that of its output.*\n  1: the cross-entropy of policy"
    ):
        samebits.score(tmp_path, UNMASKED, ranks=1)
    scores = [each.log_likelihood for each in samebits.score(tmp_path, UNMASKED, term=1, ranks=1)]
    np.testing.assert_allclose(scores, -policys_losses(tmp_path).sum(1), rtol=1e-5)
    with pytest.raises(Refused, match="never trained"):
        samebits.generate(tmp_path, [[1]], max_tokens=1, ranks=1)
    found = samebits.predict(tmp_path, UNMASKED, output=1, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)
    assert samebits.evaluate(tmp_path, UNMASKED, ranks=1).perplexity is None


@pytest.mark.parametrize("own", [True, False])
def test_nor_does_a_reference_that_only_lora_freezes(tmp_path, own):
    model, weights = Own(reference_first).requires_grad_(True), None
    if not own:
        model, weights = imported(reference_first, frozen=False)
    lora = samebits.LoRA(2, layers=("policy.head",))
    job = Job(model, UNMASKED, Train(1, 8), samebits.Optimizer(lr=1e-9), weights=weights, lora=lora)
    samebits.train_reference(job, tmp_path)
    found = samebits.predict(tmp_path, UNMASKED, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)


def losses_of(model, batch):
    return model.policy(batch["inputs"], batch["targets"])


def mean_of_each_row(model, batch):
    mask = batch["mask"].float()
    return ((losses_of(model, batch) * mask).sum(1) / mask.sum(1)).mean()


def filled(model, batch):
    return losses_of(model, batch).masked_fill(~batch["mask"], 0.0).sum(1).mean()


def focal(model, batch):
    losses = losses_of(model, batch)
    return ((1 - (-losses).exp()) * (losses * batch["mask"].float())).sum(1).mean()


def selected(model, batch):
    losses = losses_of(model, batch)
    library = library_of(losses)
    return library.where(batch["mask"], losses, library.zeros_like(losses)).sum(1).mean()


def shared_out(model, batch):
    mask = batch["mask"].float()
    return (losses_of(model, batch) * (mask * batch["gain"] / mask.sum(1, keepdim=True))).mean()


def selected_gain(model, batch):
    losses = losses_of(model, batch)
    return (losses * library_of(losses).where(batch["mask"], batch["gain"], 0.0)).mean()


def two_terms(model, batch):
    losses = losses_of(model, batch)
    first, second = (losses * batch["mask"][:, :6].float() for _ in range(2))
    return (first + second.square()).mean()


def library_of(tensor):
    return nn if isinstance(tensor, nn.Tensor) else needs.module("torch")


@pytest.mark.parametrize(
    "loss", [mean_of_each_row, filled, focal, selected, shared_out, selected_gain, two_terms]
)
def test_a_mask_that_is_applied_before_a_rows_sum_counts(tmp_path, job_of, loss):
    data = DATA | {"gain": np.arange(8.0)[:, None]}
    samebits.train_reference(job_of(loss, data), tmp_path)
    losses = policys_losses(tmp_path)
    term = 1 if loss in (shared_out, selected_gain) else None  # The second hides gains of 0 too.
    scores = samebits.score(tmp_path, data, term=term, ranks=1)
    assert [each.tokens for each in scores] == MASK.sum(1).tolist()
    found = [each.log_likelihood for each in scores]
    np.testing.assert_allclose(found, -(losses * MASK).sum(1), rtol=1e-5)
    perplexity = samebits.evaluate(tmp_path, data, term=term, ranks=1).perplexity
    assert perplexity == pytest.approx(np.exp(losses[MASK].mean()), rel=1e-4)


MEANS = {
    "plain": lambda losses, w: (losses * w).sum(1) / w.sum(1),
    "clamped": lambda losses, w: (losses * w).sum(1) / w.sum(1).clamp(min=1),
    "of means": lambda losses, w: (losses * w).mean(1) / (w.mean(1) + 1e-8),
    "counted": lambda losses, w: losses.masked_fill(w == 0, 0.0).sum(1) / (w > 0).float().sum(1),
    "shares": lambda losses, w: (losses * (w / w.sum(1, keepdim=True))).sum(1),
}
SCALED = {
    "spread": lambda losses, w: losses * (w / (w.std(1, keepdim=True) + 1e-8)),
    "size": lambda losses, w: losses * (w / w.abs().mean(1, keepdim=True)),
}


@pytest.mark.parametrize("name", [*MEANS, *SCALED])
def test_the_user_says_whether_a_float_field_is_a_mask(tmp_path, job_of, name):
    def loss(model, batch):
        return (MEANS | SCALED)[name](losses_of(model, batch), batch["w"]).mean()

    data = UNMASKED | {"w": MASK.astype(np.float32)}
    samebits.train_reference(job_of(loss, data), tmp_path)
    with pytest.raises(Refused, match=r"several terms(.*\n)+  2: .* where .*w"):
        samebits.score(tmp_path, data, ranks=1)
    for term, counted in [(1, np.ones_like(MASK)), (2, MASK)]:
        scores = samebits.score(tmp_path, data, term=term, ranks=1)
        assert [each.tokens for each in scores] == counted.sum(1).tolist()
        perplexity = samebits.evaluate(tmp_path, data, term=term, ranks=1).perplexity
        wanted = np.exp(policys_losses(tmp_path)[counted].mean())
        assert perplexity == pytest.approx(wanted, rel=1e-4)


def test_the_weights_of_the_losss_own_mean_are_a_mask(tmp_path):
    def loss(model, batch):
        return (losses_of(model, batch) * batch["w"]).sum() / batch["w"].sum()

    (model, weights), data = imported(loss), UNMASKED | {"w": MASK.astype(np.float32)}
    samebits.train_reference(Job(model, data, Train(1, 8), weights=weights), tmp_path)
    assert [each.tokens for each in samebits.score(tmp_path, data, ranks=1)] == MASK.sum(1).tolist()


def in_chunks(model, batch):
    first, second = (
        model.policy(batch["inputs"][:, part], batch["targets"][:, part]).sum(1)
        for part in (slice(0, 3), slice(3, 6))
    )
    return (first + second).mean()


@pytest.mark.parametrize("loss", [in_chunks, lambda *given: losses_of(*given)[:, 2:].mean()])
def test_a_cross_entropy_of_other_targets_than_the_losss_gives_no_score(tmp_path, job_of, loss):
    samebits.train_reference(job_of(loss, UNMASKED), tmp_path)
    assert samebits.evaluate(tmp_path, UNMASKED, ranks=1).perplexity is None
    with pytest.raises(Refused, match=r"several terms" if loss is in_chunks else "no likelihood"):
        samebits.score(tmp_path, UNMASKED, ranks=1)


def test_a_marked_output_generates_whatever_a_cross_entropy_takes(tmp_path):
    def loss(model, batch):
        z = model.policy.head(model.policy.embed(batch["inputs"]))
        return nn.output(z.tanh()).mean(-1).mean() + nn.cross_entropy(z, batch["targets"])

    samebits.train_reference(Job(Own(loss), UNMASKED, Train(1, 8)), tmp_path)
    assert len(samebits.generate(tmp_path, [[5]], max_tokens=2, ranks=1)[0].tokens) == 2


def test_a_teachers_tokens_are_not_the_targets_that_are_scored(tmp_path):
    def loss(model, batch):
        teacher, student = (
            x.head(x.embed(batch["inputs"])) for x in (model.reference, model.policy)
        )
        taught = nn.cross_entropy(student, nn.argmax(teacher, -1))
        return taught + nn.cross_entropy(student, batch["targets"])

    samebits.train_reference(Job(Own(loss), UNMASKED, Train(1, 8)), tmp_path)
    scores = [each.log_likelihood for each in samebits.score(tmp_path, UNMASKED, ranks=1)]
    np.testing.assert_allclose(scores, -policys_losses(tmp_path).sum(1), rtol=1e-5)


@pytest.mark.parametrize(
    "soften", [lambda z: z / 4, lambda z: z.softmax(-1), lambda z: z / z.std(-1, keepdim=True)]
)
def test_a_distillations_soft_term_does_not_reach_generation(tmp_path, soften):
    functions = needs.module("torch").nn.functional

    def loss(model, batch):
        z, t = (x.head(x.embed(batch["inputs"])) for x in (model.policy, model.reference))
        soft = functions.cross_entropy(soften(z.flatten(0, 1)), (t.flatten(0, 1) / 4).softmax(-1))
        soft += functions.mse_loss(*(x.embed(batch["inputs"]) for x in model.children()))
        return soft + functions.cross_entropy(z.flatten(0, 1), batch["targets"].flatten())

    model, weights = imported(loss)
    samebits.train_reference(Job(model, UNMASKED, Train(2, 8), weights=weights), tmp_path)
    weights = samebits.state_dict(tmp_path)
    wanted = weights["policy.head.weight"] @ weights["policy.embed.weight"][5]
    (completion,) = samebits.generate(tmp_path, [[5]], max_tokens=1, logits=True, ranks=1)
    np.testing.assert_allclose(completion.logits[0], wanted, atol=1e-5)


def test_nor_does_it_beside_nll_loss(tmp_path):
    functions = needs.module("torch").nn.functional

    def loss(model, batch):
        t, z = (x.head(x.embed(batch["inputs"])).flatten(0, 1) for x in model.children())
        soft = functions.cross_entropy(z / 4, t.softmax(-1))
        return soft + functions.nll_loss(z.log_softmax(-1), batch["targets"].flatten())

    model, weights = imported(loss)
    samebits.train_reference(Job(model, UNMASKED, Train(1, 8), weights=weights), tmp_path)
    weights = samebits.state_dict(tmp_path)
    wanted = weights["policy.head.weight"] @ weights["policy.embed.weight"][5]
    (completion,) = samebits.generate(tmp_path, [[5]], max_tokens=1, logits=True, output=1, ranks=1)
    assert np.ptp(completion.logits[0] - wanted) < 1e-5
