"""A language model of transformers on `inputs` and `targets` loses neither a mask nor a loss."""

import copy
import functools
from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest

import samebits
from samebits.reference.imports import require_as_in_pytorch
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import F, job_of

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 7))
DATA = {"inputs": IDS[:, :-1], "targets": IDS[:, 1:]}


@pytest.mark.slow
@pytest.mark.parametrize("field", ["attention_mask", "real"])
def test_it_gets_the_arguments_that_are_named(tmp_path, field):
    module, real = small("llama"), np.broadcast_to(np.arange(6) != 2, (8, 6))
    model, weights = samebits.from_torch(module, arguments={"attention_mask": field})
    job = samebits.Job(model, DATA | {field: real}, samebits.Train(1, 8), weights=weights)
    samebits.train_reference(job, tmp_path)
    logits = module(torch.tensor(DATA["inputs"]), torch.tensor(real)).logits
    wanted = F.cross_entropy(logits.mT, torch.tensor(DATA["targets"])).item()
    assert samebits.committed_steps(tmp_path)[0].loss == pytest.approx(wanted, rel=1e-5)


def with_own_loss(how, z):
    def loss(logits, labels, **_):
        plain = F.cross_entropy(logits[:, :-1].mT, labels[:, 1:])
        return plain + z * logits.logsumexp(-1).square().mean() if z else plain

    class Own(needs.module("transformers").LlamaForCausalLM):
        def forward(self, input_ids, labels=None):
            output = super().forward(input_ids=input_ids)
            return output if labels is None else {"loss": loss(output.logits, labels)}

    module = small("llama")
    if how == "subclass":
        return Own(module.config)
    module.loss_function = loss
    return module


@pytest.mark.slow
@pytest.mark.parametrize("how", ["subclass", "loss_function"])
def test_a_loss_of_its_own_is_refused_unless_it_is_the_same(how):
    require_as_in_pytorch(job_of(with_own_loss(how, 0.0), DATA))
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(with_own_loss(how, 1e-4), DATA))


def test_so_is_one_that_a_hook_adds():
    def doubled(module, given, output):
        return {"loss": 2 * output.loss} if output.loss is not None else output

    (module := small("llama")).register_forward_hook(doubled)
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


@pytest.mark.slow
@pytest.mark.parametrize("options", [{}, {"label_smoothing": 0.1}, {"ignore_index": IDS[7, 3]}])
def test_its_labels_may_be_shifted_by_its_caller(options):
    class Own(needs.module("transformers").LlamaForCausalLM):
        def loss_function(self, logits, labels, **_):
            return F.cross_entropy(logits.mT, labels, **options)

    with pytest.raises(samebits.Refused, match="a loss of its own") if options else nullcontext():
        require_as_in_pytorch(job_of(Own(small("llama").config), DATA))


@pytest.mark.slow
def test_but_not_if_it_shifts_its_inputs_instead():
    class Own(needs.module("transformers").LlamaForCausalLM):
        def forward(self, input_ids, labels=None):
            output = super().forward(F.pad(input_ids[:, :-1], (1, 0), value=1))
            return output if labels is None else F.cross_entropy(output.logits.mT, labels)

    with pytest.raises(samebits.Refused, match="a loss of its own"):
        require_as_in_pytorch(job_of(Own(small("llama").config), DATA))


def written_out(logits, labels):
    logits = logits[:, :-1]
    return (logits.logsumexp(-1) - logits.gather(-1, labels[:, 1:, None])[..., 0]).mean()


def built_in(logits, labels):
    return F.cross_entropy(logits[:, :-1].mT, labels[:, 1:])


def padded(logits, labels):
    shifted = F.pad(labels, (0, 1), value=-1)[:, 1:].contiguous()
    return F.cross_entropy(logits.float().view(-1, VOCAB), shifted.view(-1), ignore_index=-1)


def rolled(logits, labels):
    shifted = labels.roll(-1, 1)
    shifted[:, -1] = -100
    return F.nll_loss(logits.log_softmax(-1).flatten(0, 1), shifted.flatten())


def job_with_a_loss(loss, data=DATA):
    (module := small("llama")).loss_function = lambda logits, labels, **_: loss(logits, labels)
    return job_of(module, data)


@pytest.mark.slow
@pytest.mark.parametrize("plain", [built_in, padded, rolled])
def test_a_plain_loss_may_shift_its_labels_in_any_way(plain):
    require_as_in_pytorch(job_with_a_loss(plain))


@pytest.mark.slow
@pytest.mark.parametrize("family", ["llama", "gpt2", "bert"])
def test_a_hook_that_leaves_the_loss_of_transformers_alone_is_accepted(family):
    module = small(family, **({"is_decoder": True} if family == "bert" else {}))
    module.register_forward_hook(lambda *_: None)
    require_as_in_pytorch(job_of(module.train(), DATA))


@pytest.mark.slow
@pytest.mark.parametrize(
    "loss",
    [
        written_out,
        lambda logits, labels: built_in(logits[:, 1:], labels[:, 1:]),
        lambda logits, labels: built_in(logits, labels) + 0 * logits.mean(),
    ],
)
@pytest.mark.parametrize("ignored", [False, True])
def test_any_other_is_refused_though_it_may_have_the_same_value(loss, ignored):
    targets = np.where(np.arange(6) < 2 * ignored, -100, DATA["targets"])
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_with_a_loss(loss, DATA | {"targets": targets}))


@pytest.mark.parametrize("frozen", [False, True])
def test_so_is_a_term_that_starts_at_zero(frozen):
    module = small("llama").requires_grad_(not frozen)
    start = module.lm_head.weight.detach().clone()

    def anchored(logits, labels, **_):
        return built_in(logits, labels) + (module.lm_head.weight - start).square().sum()

    module.loss_function = anchored
    model, weights = samebits.from_torch(module)
    lora = samebits.LoRA() if frozen else None
    job = samebits.Job(model, DATA, samebits.Train(1, 8), weights=weights, lora=lora)
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job)


def with_a_term(term):
    class Own(needs.module("transformers").LlamaForCausalLM):
        step = 0

        def loss_function(self, logits, labels, **_):
            plain, added = built_in(logits, labels), term(self, logits)
            return plain if added is None else plain + added

    return Own(small("llama").config)


def test_so_is_a_term_that_only_large_logits_meet():
    module = with_a_term(lambda _, logits: (logits.logsumexp(-1) - 30).relu().mean())
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


@pytest.mark.slow
def test_so_is_a_term_that_a_counter_turns_on():
    def later(module, logits):
        module.step += 1
        return logits.square().mean() if module.step > 100 else None

    with pytest.raises(samebits.Refused, match=r"Own\.step changes"):
        require_as_in_pytorch(job_of(with_a_term(later), DATA))


@pytest.mark.slow
def test_a_subclass_that_passes_its_labels_on_is_accepted_and_left_as_it_was():
    class Own(needs.module("transformers").LlamaForCausalLM):
        def forward(self, input_ids, labels=None):
            return super().forward(input_ids=input_ids, labels=labels)

    module = Own(small("llama").config)
    module.lm_head.requires_grad_(False)
    require_as_in_pytorch(job_of(module, DATA))
    assert not module.lm_head.weight.requires_grad


@pytest.mark.slow
def test_a_model_that_sees_the_next_token_is_refused_if_that_is_its_target():
    require_as_in_pytorch(job_of(small("bert", is_decoder=True), DATA))
    require_as_in_pytorch(job_of(small("bert"), {"inputs": IDS // 2, "targets": IDS}))
    with pytest.raises(samebits.Refused, match="sees the next token"):
        require_as_in_pytorch(job_of(small("bert"), DATA))


def test_a_loss_that_a_decorator_adds_is_refused():
    base = needs.module("transformers").LlamaForCausalLM

    @functools.wraps(base.forward)
    def doubled(*args, **kwargs):
        output = base.forward(*args, **kwargs)
        return output if output.loss is None else {"loss": 2 * output.loss}

    module = type("Own", (base,), {"forward": doubled})(small("llama").config)
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


@pytest.mark.slow
def test_a_mean_for_each_row_is_refused_if_the_rows_have_other_numbers_of_targets():
    def by_rows(logits, labels, **_):
        each = F.cross_entropy(logits[:, :-1].mT, labels[:, 1:], reduction="none")
        return (each.sum(1) / (labels[:, 1:] >= 0).sum(1)).mean()

    masked = DATA | {"mask": np.arange(6) >= np.arange(8)[:, None] % 4}
    require_as_in_pytorch(job_with_a_loss(built_in, masked))
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_with_a_loss(by_rows, masked))


@pytest.mark.slow
def test_a_loss_that_takes_the_mask_is_compared_under_it():
    class Own(needs.module("transformers").LlamaForCausalLM):
        def forward(self, input_ids, targets=None, mask=None):
            output = super().forward(input_ids=input_ids)
            if targets is not None:
                each = F.cross_entropy(output.logits.mT, targets, reduction="none")
                each = each + 0.1 * output.logits.logsumexp(-1)
                output["loss"] = (each * mask).sum() / mask.sum()
            return output

    job = job_of(Own(small("llama").config), DATA | {"mask": IDS[:, 1:] % 3 > 0})
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job)
    with pytest.raises(samebits.Refused, match="may have a loss of its own"):
        require_as_in_pytorch(job_of(Own(small("llama").config), DATA))


@pytest.mark.slow
def test_a_model_that_peft_wraps_gets_its_other_fields():
    peft = needs.module("peft")
    module = peft.get_peft_model(small("gpt2"), peft.LoraConfig(r=2, task_type="CAUSAL_LM"))
    job = job_of(module, DATA | {"token_type_ids": IDS[:, 1:] % 2})
    require_as_in_pytorch(job)
    assert "token_type_ids" in job.graph.fields


@pytest.mark.parametrize(
    "loss",
    [
        lambda logits, labels, **_: built_in(50 * (logits / 50).tanh(), labels),
        lambda logits, labels, **_: (built_in(logits, labels) - 1).abs() + 1,
    ],
)
def test_a_loss_that_is_plain_only_at_the_start_is_refused(loss):
    module = small("llama")
    module.lm_head.weight.data /= 100
    module.loss_function = loss
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


def by_another_head(module, hidden, has_labels):
    return (module.other_head if has_labels else module.lm_head)(hidden)


def with_another_cap(module, hidden, has_labels):
    return module.lm_head(hidden).clamp(max=30.0 if has_labels else 1e9)


@pytest.mark.parametrize("logits_of", [by_another_head, with_another_cap])
def test_so_is_one_of_other_logits_than_the_model_gives_without_labels(logits_of):
    class Own(needs.module("transformers").LlamaForCausalLM):
        def forward(self, input_ids, labels=None):
            logits = logits_of(self, self.model(input_ids).last_hidden_state, labels is not None)
            return SimpleNamespace(logits=logits) if labels is None else built_in(logits, labels)

    module = Own(small("llama").config)
    module.other_head = copy.deepcopy(module.lm_head)
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


RARE = min(set(range(9, VOCAB)) - set(IDS.flat))
WEIGHTS = 1 + 4.0 * (torch.arange(VOCAB) == RARE)


def weighted(logits, labels, weights):
    return (F.cross_entropy(logits, labels, reduction="none") * weights).sum() / weights.sum()


def ignoring_in_place(logits, labels):
    labels[:, 1:][labels[:, 1:] == RARE] = -100
    return F.cross_entropy(logits, labels)


def branching(logits, labels):
    loss = F.cross_entropy(logits, labels)
    return 2 * loss if (labels == RARE).any() else loss


@pytest.mark.slow
@pytest.mark.parametrize(
    "loss",
    [
        functools.partial(F.cross_entropy, ignore_index=RARE),
        functools.partial(F.cross_entropy, weight=WEIGHTS),
        lambda x, y: F.cross_entropy(x, y.masked_fill(y == RARE, -100)),
        lambda x, y: weighted(x, y, (y < RARE) | (y > RARE)),
        lambda x, y: weighted(x, y, WEIGHTS[y]),
        lambda x, y: weighted(x, y, ~torch.isin(y, torch.tensor([0, RARE]))),
        ignoring_in_place,
        branching,
    ],
)
def test_a_loss_that_treats_a_rare_token_otherwise_is_refused(loss):
    job = job_with_a_loss(lambda logits, labels: loss(logits[:, :-1].mT, labels[:, 1:]))
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job)


@pytest.mark.parametrize("dtype", ["int32", "float32"])
def test_a_mask_of_numbers_is_refused_by_name(dtype):
    with pytest.raises(samebits.Refused, match=f"mask must be bool, not {dtype}"):
        job_of(small("llama"), DATA | {"mask": np.ones((8, 6), dtype)})
