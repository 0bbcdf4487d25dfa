"""Adapters: the same bits in every layout, and exports that transformers and PEFT load."""

import shutil

import numpy as np
import pytest

import samebits
from samebits import LoRA, Refused, nn
from samebits.inference.opening import open_model
from samebits.interop.hf.load import PublishedWeights
from tests import needs
from tests.inference.runs import Classifier, points, training_logits
from tests.models.folders import loaded, saved
from tests.results import test_metrics

PROMPT = [5, 400, 17, 3, 99, 250]


def config(folder, family="llama3", lora="", precision="fp32"):
    saved(folder / "base", family)
    np.save(folder / "tokens.npy", np.random.default_rng(0).integers(0, 409, 2000))
    (path := folder / "job.toml").write_text(
        f'[model]\npretrained = "base"\n[data]\nfiles = "tokens.npy"\nseq = 16\n'
        f'[train]\nsteps = 4\nbatch = 6\nprecision = "{precision}"\n[optimizer]\nlr = 0.02\n'
        f"[checkpoint]\nevery = 2\n[lora]\nrank = 3\nalpha = 5.0\n{lora}\n"
    )
    return path


def digests(run):
    return [record.digest for record in samebits.committed_steps(run)]


def logits(network):
    return network(needs.module("torch").tensor([PROMPT])).logits[0].detach().numpy()


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8", "int8-full", "int8-max"])
def test_every_layout_equals_the_reference(tmp_path, precision):
    path = config(tmp_path, lora='dropout = 0.1\ntrain = ["norm"]', precision=precision)
    samebits.train_reference(path, tmp_path / "reference")
    samebits.train(path, run := tmp_path / "run", ranks=4, tp=2, until=2)
    samebits.train(path, run, ranks=3, tp=1)
    assert digests(run) == digests(tmp_path / "reference") and len(digests(run)) == 4
    assert samebits.replay(run, plain=True).ok


@pytest.mark.parametrize(
    ("family", "lora"),
    [
        ("llama3", ""),
        ("llama3", 'layers = ["q_proj", "mlp.down", "lm_head"]\ntrain = ["model.norm"]'),
        ("qwen2", ""),
        ("gpt2", ""),
        ("gpt2", 'layers = ["attention.value"]'),
    ],
)
@pytest.mark.filterwarnings("ignore")
def test_the_merged_model_and_the_adapter_compute_what_was_trained(tmp_path, family, lora):
    peft = needs.module("peft")
    path = config(tmp_path, family, lora)
    overrides = {"model.dropout": 0.0}
    samebits.train_reference(path, run := tmp_path / "run", overrides=overrides)
    samebits.export(run, tmp_path / "merged")
    samebits.export(run, tmp_path / "adapter", adapter=True)
    ours, base = training_logits(run, PROMPT), loaded(tmp_path / "base")
    assert np.abs(logits(base) - ours).max() > 0.1
    assert logits(loaded(tmp_path / "merged")) == pytest.approx(ours, abs=1e-4)
    adapted = peft.PeftModel.from_pretrained(base, tmp_path / "adapter").eval()
    assert logits(adapted) == pytest.approx(ours, abs=1e-4)
    assert all(samebits.verify_export(tmp_path / name).ok for name in ("merged", "adapter"))


@pytest.mark.slow
def test_only_the_adapters_train_and_the_run_generates(tmp_path):
    samebits.train_reference(config(tmp_path, lora='layers = ["v_proj"]'), run := tmp_path / "run")
    before, after = samebits.state_dict(run, 0), samebits.state_dict(run)
    changed = {name for name in after if before[name].tobytes() != after[name].tobytes()}
    assert changed == {f"model.layers.{n}.self_attn.v_proj.weight" for n in (0, 1)}
    trainable = [info.name for info in open_model(run).graph.parameters if info.trainable]
    assert len(trainable) == 4 and all(".lora_" in name for name in trainable)
    (answer,) = samebits.generate(run, [PROMPT], max_tokens=1, logits=True, ranks=1)
    assert answer.logits[0].tobytes() == training_logits(run, PROMPT)[-1].tobytes()
    assert samebits.evaluate(run, tmp_path / "tokens.npy", seq=8, ranks=1).loss > 0


@pytest.mark.slow
def test_a_model_from_pytorch_takes_adapters(tmp_path):
    torch, transformers, peft = map(needs.module, ("torch", "transformers", "peft"))
    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 4}
    keys = sizes | {"num_hidden_layers": 1, "vocab_size": 409, "pad_token_id": 0, "eos_token_id": 0}
    module = transformers.Phi3ForCausalLM(transformers.Phi3Config(**keys)).eval()
    model, weights = samebits.from_torch(module)
    recipe = samebits.Train(3, 4), samebits.Optimizer(lr=0.05)
    data = samebits.data.Zipf(seq=16, vocab=409)
    job = samebits.Job(model, data, *recipe, weights=weights, lora=LoRA(rank=2))
    samebits.train(job, run := tmp_path / "run", ranks=2, tp=2)
    samebits.export(run, tmp_path / "merged")
    samebits.export(run, tmp_path / "adapter", adapter=True)
    ours = training_logits(run, PROMPT)
    assert np.abs(logits(module) - ours).max() > 0.01
    assert logits(loaded(tmp_path / "merged")) == pytest.approx(ours, abs=1e-4)
    adapted = peft.PeftModel.from_pretrained(module, tmp_path / "adapter").eval()
    assert logits(adapted) == pytest.approx(ours, abs=1e-4)
    assert isinstance(adapted, peft.PeftModelForCausalLM)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["bert", "llama"])
@pytest.mark.filterwarnings("ignore")
def test_an_adapter_holds_a_classifiers_new_head(tmp_path, kind):
    torch, transformers, peft = map(needs.module, ("torch", "transformers", "peft"))
    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 4}
    keys = sizes | {"num_hidden_layers": 1, "vocab_size": 64, "pad_token_id": 0}
    settings = transformers.AutoConfig.for_model(kind, initializer_range=0.2, **keys)
    transformers.AutoModel.from_config(settings).save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", num_labels=2)
    ids = np.random.default_rng(0).integers(1, 64, (8, 12))
    ids[::2, 9:] = 0
    data = {"input_ids": ids, "attention_mask": ids.clip(max=1), "labels": np.arange(8) % 2}
    recipe = samebits.Train(3, 8), samebits.Optimizer(lr=0.05)
    job = samebits.Job(model, data, *recipe, weights=weights, lora=LoRA(rank=2))
    samebits.train_reference(job, run := tmp_path / "run")
    samebits.export(run, tmp_path / "adapter", adapter=True)
    adapted = peft.AutoPeftModel.from_pretrained(tmp_path / "adapter").eval()
    theirs = adapted(**{name: torch.tensor(values) for name, values in data.items()})
    ours = samebits.predict(run, job.data, ranks=1)
    assert theirs.logits.detach().numpy() == pytest.approx(ours, abs=1e-4)
    assert float(theirs.loss) < samebits.committed_steps(run)[0].loss


def test_a_layer_without_starting_weights_trains_in_full():
    weights = {"hidden.weight": np.ones((12, 5)), "hidden.bias": np.ones(12)}
    with pytest.warns(UserWarning, match="missing"):
        job = samebits.Job(
            Classifier(), points(8, 0), samebits.Train(1, 4), weights=weights, lora=LoRA()
        )
    assert {info.name for info in job.graph.parameters if not info.trainable} == weights.keys()


@pytest.mark.parametrize(
    ("lora", "message"),
    [
        ('layers = ["qproj"]', "'qproj' matches no layer.*q_proj"),
        ('layers = ["embed"]', "more than linear layers read it"),
        ('layers = ["up"]\ntrain = ["up"]', "trained in full"),
        ("r = 4", "Unknown config key lora.r"),
    ],
)
def test_bad_settings_are_refused(tmp_path, lora, message):
    with pytest.raises(Refused, match=message):
        samebits.train_reference(config(tmp_path, "qwen2", lora), tmp_path / "run")


def test_what_no_adapter_can_hold_is_refused(tmp_path):
    path = config(tmp_path, "qwen2", 'train = ["embed"]')
    samebits.train_reference(path, run := tmp_path / "run")
    with pytest.raises(Refused, match="trained in full"):
        samebits.export(run, tmp_path / "out", adapter=True)
    with pytest.raises(Refused, match="mean of adapters"):
        samebits.export(run, tmp_path / "out", adapter=True, average=[2, 4])


def test_a_resume_with_other_adapters_names_the_key(tmp_path):
    samebits.train_reference(path := config(tmp_path), tmp_path / "run", until=1)
    with pytest.raises(Refused, match=r"lora\.rank: 3 against 4"):
        samebits.train_reference(path, tmp_path / "run", overrides=["lora.rank=4"])


def test_a_model_keeps_its_metrics_and_they_change_no_bit(tmp_path):
    def steps(name, report, lora):
        model, train = test_metrics.Model(report), samebits.Train(steps=3, batch=4)
        samebits.train_reference(
            samebits.Job(model, test_metrics.DATA, train, lora=lora), tmp_path / name
        )
        return list(samebits.committed_steps(tmp_path / name))

    lora = LoRA(rank=2, dropout=0.3)
    first = steps("loud", nn.metric, lora)[0]
    assert first.metrics == steps("whole", nn.metric, None)[0].metrics  # B starts at zero
    steps("silent", lambda *_: None, lora)
    assert digests(tmp_path / "loud") == digests(tmp_path / "silent")


def peft_logits(base, adapter):
    return logits(needs.module("peft").PeftModel.from_pretrained(loaded(base), adapter).eval())


@pytest.mark.parametrize("family", ["qwen2", "gpt2"])
@pytest.mark.parametrize("train", ['"bias"', '"bias", "norm"'])
def test_an_adapter_holds_trained_biases(tmp_path, family, train):
    path = config(tmp_path, family, f"train = [{train}]")
    samebits.train_reference(path, run := tmp_path / "run")
    samebits.export(run, out := tmp_path / "adapter", adapter=True)
    wanted = training_logits(run, PROMPT)
    assert peft_logits(tmp_path / "base", out) == pytest.approx(wanted, abs=1e-4)


def test_new_tokens_train_and_a_run_that_froze_them_goes_on_by_itself(tmp_path, monkeypatch):
    path, more = config(tmp_path), {"model.vocab": 412}
    np.save(tmp_path / "tokens.npy", np.resize([409, 410, 411, 7], 400))
    samebits.train_reference(path, tmp_path / "run", overrides=more)
    weights = samebits.state_dict(tmp_path / "run")
    for name in "model.embed_tokens.weight", "lm_head.weight":
        assert len(np.unique(weights[name][409:], axis=0)) == 3
    with monkeypatch.context() as earlier:
        earlier.setattr(PublishedWeights, "lacks", lambda self, name: name not in self)
        samebits.train_reference(path, tmp_path / "whole", overrides=more)
        samebits.train_reference(path, tmp_path / "old", overrides=more, until=2)
    samebits.train_reference(None, tmp_path / "old")
    assert digests(tmp_path / "old") == digests(tmp_path / "whole") != digests(tmp_path / "run")


def from_peft(folder, **keys):
    torch, peft = needs.module("torch"), needs.module("peft")
    torch.manual_seed(0)
    keys = {"r": 3, "lora_alpha": 7, "target_modules": "all-linear"} | keys
    model = peft.get_peft_model(loaded(folder / "base"), peft.LoraConfig(**keys)).eval()
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += 0.1 * torch.randn_like(parameter)
    model.save_pretrained(folder / "peft")
    return logits(model)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("family", "keys"),
    [
        ("llama3", {"modules_to_save": ["lm_head"], "alpha_pattern": {"v_proj": 2}}),
        ("qwen2", {"target_modules": ["q_proj", "down_proj"], "bias": "all", "use_rslora": True}),
        ("gpt2", {}),
    ],
)
@pytest.mark.filterwarnings("ignore")
def test_a_run_starts_from_an_adapter_of_peft(tmp_path, family, keys):
    path, start = config(tmp_path, family), {"model.weights": "peft"}
    wanted = from_peft(tmp_path, **keys)
    samebits.train_reference(path, run := tmp_path / "run", overrides=start, until=2)
    samebits.train(path, run, overrides=start, ranks=2)
    samebits.export(run, tmp_path / "first", step=0)
    assert logits(loaded(tmp_path / "first")) == pytest.approx(wanted, abs=1e-4)
    samebits.export(run, out := tmp_path / "adapter", adapter=True)
    trained = training_logits(run, PROMPT)
    assert peft_logits(tmp_path / "base", out) == pytest.approx(trained, abs=1e-4)
    samebits.export(run, tmp_path / "last")

    # Our own adapter names its base, and is merged for a job that has no adapters.
    data = samebits.Tokens(tmp_path / "tokens.npy", seq=16, vocab=409)
    for number, lora in enumerate([None, LoRA(rank=3)]):
        model, train = samebits.pretrained(tmp_path / "base")[0], samebits.Train(steps=1, batch=2)
        job = samebits.Job(model, data, train, weights=out, lora=lora)
        samebits.train_reference(job, again := tmp_path / f"again{number}")
        samebits.export(again, tmp_path / f"start{number}", step=0)
        assert logits(loaded(tmp_path / f"start{number}")) == pytest.approx(trained, abs=1e-4)


@pytest.mark.parametrize(
    ("keys", "why"), [({"use_dora": True}, "use_dora = True"), ({"r": 2}, "at rank 2")]
)
def test_an_adapter_that_ours_cannot_go_on_from_is_refused(tmp_path, keys, why):
    path = config(tmp_path)
    from_peft(tmp_path, **keys)
    with pytest.raises(Refused, match=why):
        samebits.train_reference(path, tmp_path / "run", overrides={"model.weights": "peft"})


def test_an_adapter_beside_the_base_is_never_ignored(tmp_path):
    path = config(tmp_path)
    wanted = from_peft(tmp_path)
    shutil.copytree(tmp_path / "peft", tmp_path / "base", dirs_exist_ok=True)
    with pytest.raises(Refused, match="holds an adapter beside"):
        samebits.train_reference(path, tmp_path / "run")
    with pytest.raises(Refused, match="holds an adapter beside"):
        open_model(tmp_path / "base")
    samebits.train_reference(path, tmp_path / "run", overrides={"model.weights": "base"})
    samebits.export(tmp_path / "run", tmp_path / "first", step=0)
    assert logits(loaded(tmp_path / "first")) == pytest.approx(wanted, abs=1e-4)


def test_muon_says_which_fused_layers_it_takes_in_parts(tmp_path):
    path = config(tmp_path, "gpt2")
    path.write_text(path.read_text().partition("[lora]")[0])
    with pytest.warns(UserWarning, match=r"each part .* transformer\.h\.0\.attn\.c_attn\.weight"):
        samebits.train_reference(path, tmp_path / "run", overrides={"optimizer.kind": "muon"})
