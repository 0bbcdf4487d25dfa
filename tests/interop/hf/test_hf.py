import json
import pickle
import shutil

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import samebits
from samebits import Job, Train, models, nn
from samebits.data import chunks
from samebits.errors import Refused
from samebits.interop.hf import tensors
from tests import needs
from tests.data.test_chunks import Memo
from tests.data.writers import patch
from tests.inference.runs import Classifier, points
from tests.models.folders import edit_config, loaded, saved


@pytest.fixture(scope="module")
def originals(tmp_path_factory):
    return {name: saved(tmp_path_factory.mktemp(name), name) for name in ("llama3", "gpt2")}


@pytest.fixture
def llama(originals, tmp_path):
    return shutil.copytree(originals["llama3"], tmp_path / "llama")


@pytest.fixture
def gpt2(originals, tmp_path):
    return shutil.copytree(originals["gpt2"], tmp_path / "gpt2")


def resave(folder, change):
    library, path = needs.module("safetensors.numpy"), folder / "model.safetensors"
    library.save_file(change(library.load_file(path)), path)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
def test_any_rows_of_sharded_weights_are_exactly_those_of_transformers(tmp_path, dtype):
    saved(tmp_path, "gpt2", dtype, shard="40KB")
    assert len(list(tmp_path.glob("*.safetensors"))) > 2
    theirs = {name: value.numpy() for name, value in loaded(tmp_path).state_dict().items()}
    weights = pickle.loads(pickle.dumps(models.pretrained(tmp_path)[1]))
    expected = {
        "embed.weight": theirs["transformer.wte.weight"],
        "blocks.1.attention.key.weight": theirs["transformer.h.1.attn.c_attn.weight"].T[48:],
        "blocks.0.attention.value.bias": theirs["transformer.h.0.attn.c_attn.bias"][96:],
        "blocks.1.mlp.down.weight": theirs["transformer.h.1.mlp.c_proj.weight"],
    }
    for name, rows in expected.items():
        assert weights.read(name, 7, 31).tobytes() == rows[7:31].tobytes()


@pytest.mark.parametrize(
    ("keys", "named"),
    [
        ({"hidden_act": "gelu"}, "hidden_act = 'gelu'"),
        ({"mlp_bias": True}, "mlp_bias = True"),
        ({"attention_bias": True}, r"have no model\.layers\.0\.self_attn\.q_proj\.bias"),
        ({"sliding_window": 64}, "sliding_window = 64"),
        ({"layer_types": ["sliding_attention"]}, "layer_types = 'sliding_attention'"),
        ({"rope_scaling": {"type": "longrope", "factor": 4}}, "type = 'longrope'"),
        ({"rope_scaling": {"type": "yarn", "factor": 4}}, "has no original_max_position_emb"),
        ({"model_type": "smollm3", "no_rope_layers": [1]}, "a value for each of 2 layers"),
        ({"model_type": "mistral", "layer_types": ["full_attention"]}, "layer_types = 'full_"),
        ({"rope_parameters": {"rope_type": "default", "factor": 2}}, "factor = 2"),
        ({"quantization_config": {"bits": 4}}, "quantization_config = "),
        ({"logit_cap": 30}, r"logit_cap = 30.*model\.ignore"),
        ({"hidden_size": None}, "has no hidden_size"),
        ({"intermediate_size": 36}, r"gate_proj\.weight .* shape \(72, 48\), .* \(36, 48\)"),
        ({"num_hidden_layers": 3}, r"have no model\.layers\.2\."),
        ({"num_hidden_layers": 1}, r"have model\.layers\.1\..* no place"),
        ({"tie_word_embeddings": True}, "lm_head.weight .* differs"),
    ],
)
def test_a_setting_that_is_not_supported_is_refused_by_name(llama, keys, named):
    edit_config(llama, **keys)
    with pytest.raises(Refused, match=named):
        models.pretrained(llama)


@pytest.mark.parametrize(
    "keys",
    [{"scale_attn_by_inverse_layer_idx": True}, {"activation_function": "relu"}, {"embd_pdrop": 0}],
)
def test_so_is_one_of_gpt2(gpt2, keys):
    edit_config(gpt2, **keys)
    with pytest.raises(Refused, match=f"sets {next(iter(keys))} = "):
        models.pretrained(gpt2)


def test_a_table_finds_a_folder_beside_the_config_and_may_change_settings(gpt2, tmp_path):
    edit_config(gpt2, lab_note="ours")
    table = {"pretrained": "gpt2", "ignore": ["lab_note"], "dropout": 0.0}
    model, weights = models.from_table(table, tmp_path)
    assert (model.config.dropout, model.config.attention_dropout) == (0.0, 0.1)
    assert weights.origin == table | {"pretrained": str(gpt2)}
    assert models.from_table(models.to_table(model), tmp_path)[0].config == model.config


def test_the_rotary_settings_of_transformers_4_mean_the_same(llama):
    expected = models.pretrained(llama)[0].config
    rope = json.loads((llama / "config.json").read_text())["rope_parameters"]
    edit_config(llama, rope_parameters=None, rope_theta=rope.pop("rope_theta"), rope_scaling=rope)
    assert models.pretrained(llama)[0].config == expected


def test_names_without_their_prefix_and_saved_masks_are_understood(gpt2):
    expected = models.pretrained(gpt2)[1].read("norm.bias", 0, 48)
    extra = {"h.0.attn.bias": np.ones((4, 4), bool)}
    resave(gpt2, lambda old: extra | {k.removeprefix("transformer."): v for k, v in old.items()})
    assert models.pretrained(gpt2)[1].read("norm.bias", 0, 48).tolist() == expected.tolist()


def test_a_resume_hashes_nothing_and_a_changed_weight_is_still_caught(llama, monkeypatch):
    monkeypatch.setattr(chunks, "ALWAYS_READ", 0)
    memo, path = Memo(), llama / "model.safetensors"
    first = models.pretrained(llama)[1].seal(memo)
    patch(path, tensors.read_header(path)[1]["lm_head.weight"].data_offsets[0] + 40_000, b"\1\2")
    assert models.pretrained(llama)[1].seal() != first
    weights = models.pretrained(llama)[1]
    assert weights.seal(memo) == first
    assert weights.read("embed.weight", 0, 409).any()
    with pytest.raises(Refused, match="has changed"):
        weights.read("head.weight", 0, 409)


def test_what_is_missing_from_a_folder_is_named(llama, tmp_path):
    with pytest.raises(Refused, match="no folder"):
        models.pretrained(tmp_path / "absent")
    (llama / "model.safetensors").write_text("version https://git-lfs.github.com/spec/v1")
    with pytest.raises(Refused, match="git lfs pull"):
        models.pretrained(llama)
    (llama / "model.safetensors").rename(llama / "pytorch_model.bin")
    with pytest.raises(Refused, match="Pickled weights"):
        models.pretrained(llama)


@pytest.mark.slow
@given(at=st.integers(0, 150), data=st.binary(max_size=6), keep=st.none() | st.integers(0, 200))
def test_a_damaged_header_is_refused_or_stays_inside_the_file(tmp_path, at, data, keep):
    path = tmp_path / "model.safetensors"
    path.write_bytes(
        tensors.header({"a": (2, 3), "b": (4,)}, dict.fromkeys("ab", tensors.TYPES["F32"]))
        + bytes(40)
    )
    patch(path, at, data)
    path.write_bytes(path.read_bytes()[:keep])
    try:
        extent, entries = tensors.read_header(path)
    except Refused as error:
        assert path.name in str(error)
    else:
        assert all(entry.data_offsets[1] <= extent.size for entry in entries.values())


class Rater(nn.Module):
    def __init__(self, base):
        self.base = base
        self.score = nn.Linear(48, 2)

    def forward(self, batch):
        hidden = self.base.norm(self.base.blocks[0](self.base.embed(batch["inputs"])))
        return nn.cross_entropy(self.score(hidden), batch["targets"])


def test_weights_reach_a_model_that_is_inside_another_and_never_one_that_they_do_not_fit(llama):
    model, weights = models.pretrained(llama)
    rows = {name: np.ones((2, 4), int) for name in ("inputs", "targets")}
    job = Job(Rater(model), rows, Train(1, 2), weights=weights)
    first = {info.name: job.initial_rows(info, 0, 2) for info in job.spec.graph.parameters}
    assert first["base.norm.weight"].tolist() == weights.read("norm.weight", 0, 2).tolist()
    assert "score.weight" in first and "score.weight" not in job.weights

    model = type(model)(model.config)
    model.head = nn.Linear(48, 2, bias=False)
    with pytest.raises(Refused, match=r"head\.weight has the shape \(2, 48\)"):
        Job(model, rows, Train(1, 2), weights=weights)
    with pytest.raises(Refused, match="None of the model's parameters"):
        Job(Classifier(), points(2, 0), Train(1, 2), weights=weights)


@pytest.mark.parametrize("anew", [False, True])
def test_a_layer_in_place_of_a_published_one_starts_afresh_and_replays(llama, tmp_path, anew):
    model, weights = models.pretrained(llama)
    model = type(model)(model.config) if anew else model
    name = "blocks.0.mlp.down.weight"
    model.blocks[0].mlp.down = nn.Linear(72, 48, bias=False, init=0.0)
    if not anew:
        model.head = nn.ColumnLinear(48, 409, bias=False, padded=True, init=0.0)
    np.save(tmp_path / "a.npy", np.arange(100))
    rows = samebits.Tokens(tmp_path / "a.npy", seq=4, vocab=409)
    with pytest.warns(UserWarning, match=r"not used.*layers\.0\.mlp\.down_proj\.weight"):
        job = Job(model, rows, Train(2, 2), weights=weights)
    first = {info.name: job.initial_rows(info, 0, 2) for info in job.graph.parameters}
    assert not first[name].any() and first["head.weight"].any() == anew
    assert first["norm.weight"].tolist() == weights.read("norm.weight", 0, 2).tolist()
    samebits.train_reference(job, tmp_path / "run")
    assert samebits.replay(tmp_path / "run", data=rows, ranks=1).difference is None


def test_a_tied_output_layer_is_compared_to_its_last_value(llama):
    library, path = needs.module("safetensors.numpy"), llama / "model.safetensors"
    edit_config(llama, tie_word_embeddings=True)
    weights = library.load_file(path)
    weights["lm_head.weight"] = weights["model.embed_tokens.weight"].copy()
    library.save_file(weights, path)
    assert models.pretrained(llama)[0].config.tied
    weights["lm_head.weight"][-1, -1] += 1
    library.save_file(weights, path)
    with pytest.raises(Refused, match=r"lm_head\.weight .* differs"):
        models.pretrained(llama)


def test_the_unread_keys_of_gpt2_medium_are_accepted(gpt2):
    before = models.pretrained(gpt2)[0].config
    edit_config(gpt2, n_special=0, predict_special_tokens=True)
    assert models.pretrained(gpt2)[0].config == before


class LoRA(nn.Module):
    def __init__(self, layer):
        self.layer, (outputs, inputs) = layer, layer.weight.shape
        self.down, self.up = nn.Linear(inputs, 2), nn.Linear(2, outputs, init=0)

    def forward(self, x):
        return self.layer(x) + self.up(self.down(x))


@pytest.mark.parametrize("prefix", ["", "base."])
def test_weights_follow_a_layer_that_is_wrapped_or_moved(llama, prefix):
    model, weights = models.pretrained(llama)
    model.requires_grad_(False).blocks.reverse()
    model.blocks[0].mlp.up = LoRA(model.blocks[0].mlp.up)
    rows = {name: np.ones((2, 4), int) for name in ("inputs", "targets")}
    job = Job(Rater(model) if prefix else model, rows, Train(1, 2), weights=weights)
    first = {info.name: job.initial_rows(info, 0, 2) for info in job.graph.parameters}
    moved = f"blocks.{len(model.blocks) - 1}.mlp.up.weight"
    assert first[prefix + moved].tolist() == weights.read(moved, 0, 2).tolist()
    assert all(info.trainable != (info.name in job.weights) for info in job.graph.parameters)


def test_a_published_parameter_never_starts_from_random_values(llama):
    model, weights = models.pretrained(llama)
    rows = {name: np.ones((2, 4), int) for name in ("inputs", "targets")}
    with pytest.raises(Refused, match="would start from random values"):
        Job(model, rows, Train(1, 2))
    with pytest.raises(Refused, match="no parameter that can be trained"):
        Job(model.requires_grad_(False), rows, Train(1, 2), weights=weights)
    model.blocks.insert(0, type(model.blocks[0])(model.config))
    with pytest.raises(Refused, match=r"Two parameters are named blocks\.0\."):
        Job(model, rows, Train(1, 2), weights=weights)


def test_export_rounds_to_bfloat16_as_pytorch_does():
    torch = needs.module("torch")
    bits = np.random.default_rng(0).integers(0, 0x7F000000, 100_000, np.uint32)
    values = np.concatenate([bits, bits & 0xFFFF8000, bits | 1 << 31]).view(np.float32)
    expected = torch.from_numpy(values).bfloat16().view(torch.uint16).numpy()
    assert tensors.downcast(values, "bfloat16").tobytes() == expected.tobytes()
