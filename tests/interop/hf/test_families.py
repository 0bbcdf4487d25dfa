"""The Llama's options, as the families of transformers that have them."""

import json

import pytest

import samebits
from samebits.data import Zipf
from samebits.errors import Refused
from samebits.models.llama import Llama, LlamaConfig, RopeScaling, Yarn
from tests import needs
from tests.data.tokenizers import byte_level
from tests.models.folders import loaded

TEXT = "Ten  anne\u0301es, 12345!"
OPTIONS = [
    ("qwen3", {"qk_norm": True, "qkv_bias": True, "yarn": Yarn(4, 32), "rope_theta": 20.0}),
    ("qwen3", {"qk_norm": True, "window": 3, "layers_without_window": (1,)}),
    ("mistral", {"window": 4}),
    ("smollm3", {"layers_without_rope": (0,), "window": 4, "tied": True}),
    ("smollm3", {"window": 4, "layers_without_window": (0,)}),
    ("smollm3", {"window": 4, "qkv_bias": True}),  # a qwen2 would force Qwen's tokenizer
]


def job(vocab=256, **options):
    model = Llama(LlamaConfig(32, 2, 4, 48, vocab, kv_heads=1, init_std=0.3, **options))
    return samebits.Job(model, Zipf(seq=40, vocab=256), samebits.Train(3, 4, precision="fp32"))


@pytest.mark.slow
@pytest.mark.parametrize(("family", "options"), OPTIONS)
def test_an_export_generates_in_transformers_as_here_and_loads_again(tmp_path, family, options):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    run, out = tmp_path / "run", tmp_path / "out"
    samebits.train_reference(job(**options), run)
    samebits.export(run, out, tokenizer="bytes")
    peer, prompt = loaded(out), list(TEXT.encode())
    assert peer.config.model_type == family
    assert transformers.AutoTokenizer.from_pretrained(out).encode(TEXT) == prompt

    (ours,) = samebits.generate(run, [prompt], max_tokens=15, stop=[])
    with torch.no_grad():
        logits = peer(torch.tensor([[*prompt, *ours.tokens]])).logits[0]
    assert len(ours.tokens) == 15
    assert logits[len(prompt) - 1 : -1].argmax(-1).tolist() == list(ours.tokens)
    config = samebits.pretrained(out)[0].config
    assert {key: getattr(config, key) for key in options} == options


@pytest.mark.parametrize(
    ("options", "keys"),
    [({"qk_norm": True}, {}), ({"window": 4}, {"tokenizer_class": "Qwen2Tokenizer"})],
)
def test_a_familys_own_tokenizer_class_does_not_change_the_tokens(tmp_path, options, keys):
    read = needs.module("transformers").AutoTokenizer.from_pretrained
    run, out, source = tmp_path / "run", tmp_path / "out", tmp_path / "tokenizer"
    source.mkdir()
    byte_level(source)
    (source / "config.json").unlink(missing_ok=True)
    (source / "tokenizer_config.json").write_text(json.dumps(keys))
    samebits.train_reference(job(512, **options), run)
    samebits.export(run, out, tokenizer=source)
    assert read(out).encode(TEXT) == read(source).encode(TEXT)


@pytest.mark.slow
def test_norms_on_heads_leave_tp_free_to_exceed_the_key_heads(tmp_path):
    options = {"qk_norm": True, "window": 9, "layers_without_rope": (1,), "yarn": Yarn(2, 16)}
    assert job(**options).graph.degrees == job().graph.degrees == (1, 2, 4)
    samebits.train(job(**options), tmp_path / "four", ranks=4, tp=4)
    samebits.train_reference(job(**options), tmp_path / "one")
    four, one = (
        [x.digest for x in samebits.committed_steps(tmp_path / n)] for n in ("four", "one")
    )
    assert len(one) == 3 and four == one
    with pytest.raises(Refused, match="No model of transformers has both"):
        samebits.export(tmp_path / "one", tmp_path / "out")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"layers_without_rope": (2,)}, "has 2, but the layers are 0 to 1"),
        ({"yarn": Yarn(2, 16), "rope_scaling": RopeScaling(8, 1, 4, 32)}, "not both"),
        ({"yarn": Yarn(2, 16, beta_fast=0.5)}, "beta_fast to be at least beta_slow"),
    ],
)
def test_options_that_make_no_sense_are_refused(options, message):
    with pytest.raises(Refused, match=message):
        job(**options)
