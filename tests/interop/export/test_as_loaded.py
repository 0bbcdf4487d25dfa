"""What transformers, PEFT and other readers load from an import's export is the trained model."""

import numpy as np
import pytest

import samebits
from samebits import LoRA, export, from_torch, pretrained
from samebits.interop.export import contents
from samebits.interop.hf.tensors import read_header
from samebits.job.kept_rows import kept_rows
from tests import needs
from tests.data.tokenizers import byte_level
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import (
    BIAS,
    BOTH_KINDS,
    HEADS,
    IDS,
    WithLoss,
    assert_same_logits,
    config_in,
    deepseek,
    gemma3,
    job_of,
    saved,
    trained,
    transformers,
    with_experts,
)
from tests.models.folders import edit_config

load = transformers.AutoModelForCausalLM.from_pretrained


def uncompared(run, name, **options):
    """The export without its comparison, which takes a process. These tests make their own."""
    export(run, out := run.with_name("out"), as_class=f"transformers.{name}", **options)
    assert samebits.verify_export(out).ok
    return out


def with_adapter(run, base):
    out = uncompared(run, type(base).__name__, adapter=True)
    return needs.module("peft").PeftModel.from_pretrained(base, out)


@pytest.mark.slow
@pytest.mark.parametrize("rate", [0.0, 0.001])
def test_a_routers_bias_is_never_rounded(tmp_path, rate):
    module = deepseek()
    module.get_buffer(BIAS).add_(5 + torch.linspace(0, 0.01, 4))
    run = trained(tmp_path / "run", *from_torch(module, bias_rate=rate))
    export(run, tmp_path / "out", dtype="bfloat16")
    found = load(tmp_path / "out").get_buffer(BIAS)
    np.testing.assert_array_equal(found, samebits.state_dict(run)[BIAS])


@pytest.mark.slow
def test_a_fed_run_is_compared_on_its_own_rows(tmp_path):
    module = small("llama")
    module.model.layers[0].self_attn.scaling *= 4
    rows, example = (dict.fromkeys(("input_ids", "labels"), x) for x in (IDS, IDS * 0 + 3))
    feed = samebits.Feed(lambda *_: rows, example)
    with pytest.raises(samebits.Refused, match="doesn't compute the trained model"):
        export(trained(tmp_path / "run", *from_torch(module), data=feed), tmp_path / "out")


@pytest.mark.slow
def test_a_gemma_that_was_loaded_in_16_bits_is_no_edit(tmp_path):
    base = saved(small("gemma3_text", hidden_size=40, **HEADS).bfloat16(), tmp_path / "base")
    run = trained(tmp_path / "run", *from_torch(load(base)))
    assert "gives the run's outputs" in export(run, tmp_path / "out").notes[-1]


@pytest.mark.slow
def test_the_config_suits_every_reader(tmp_path):
    base = saved(small("olmo2", rope_theta=500.0, max_position_embeddings=4), tmp_path / "base")
    edit_config(base, auto_map={"AutoModelForCausalLM": "code.Model"}, tie_word_embeddings=True)
    config = config_in(uncompared(trained(tmp_path / "run", *pretrained(base)), "Olmo2ForCausalLM"))
    assert (config["rope_theta"], config["max_position_embeddings"]) == (500.0, 8)
    assert "auto_map" not in config and not config["tie_word_embeddings"]


@pytest.mark.slow
def test_fewer_layers_than_the_published_model_has(tmp_path):
    module = small("gemma3_text", num_hidden_layers=4, layer_types=BOTH_KINDS * 2, **HEADS)
    start = pretrained(saved(module, tmp_path / "base"), num_hidden_layers=2)
    run = trained(tmp_path / "run", *start)
    assert_same_logits(run, load(uncompared(run, "Gemma3ForCausalLM")))


@pytest.mark.slow
def test_layers_that_were_compiled_one_by_one(tmp_path):
    module = small("llama")
    module.model.layers[0] = torch.compile(module.model.layers[0], backend="eager")
    run = trained(tmp_path / "run", *from_torch(module))
    assert_same_logits(run, load(uncompared(run, "LlamaForCausalLM")))


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*tensors are not used")
def test_a_multimodal_model_keeps_its_processor(tmp_path):
    base = saved(gemma3(), tmp_path / "base")
    (base / "preprocessor_config.json").write_text('{"size": 16}')
    out = uncompared(trained(tmp_path / "run", *pretrained(base)), "Gemma3ForConditionalGeneration")
    assert config_in(out, "preprocessor_config.json") == {"size": 16}


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["qwen3_moe", "mixtral", "granitemoe"])
def test_experts_have_their_published_tensors(tmp_path, kind):
    base = saved(module := with_experts(kind), tmp_path / "base")
    run = trained(tmp_path / "run", *pretrained(base))
    out = uncompared(run, type(module).__name__)
    read = needs.module("safetensors.numpy").load_file
    assert read(out / "model.safetensors").keys() == read(base / "model.safetensors").keys()
    assert_same_logits(run, load(out))


@pytest.mark.slow
@pytest.mark.parametrize("tied", [False, True])
def test_an_adapter_has_the_rows_of_added_tokens(tmp_path, tied):
    base = saved(small("olmo2", tie_word_embeddings=tied), tmp_path / "base")
    ours, theirs = load(base), load(base)
    for module in (ours, theirs):
        module.resize_token_embeddings(VOCAB + 9, mean_resizing=False)
    run = trained(tmp_path / "run", *from_torch(ours), lora=LoRA(rank=2))
    assert_same_logits(run, with_adapter(run, theirs))


@pytest.mark.slow
def test_an_adapter_has_no_names_of_a_wrapper(tmp_path):
    run = trained(tmp_path / "run", *from_torch(WithLoss(small("llama"))), lora=LoRA(rank=2))
    assert_same_logits(run, with_adapter(run, small("llama")))


@pytest.mark.slow
def test_an_adapter_has_the_bias_of_a_router_that_trained(tmp_path):
    lora = LoRA(rank=2, layers=["o_proj"], train=["mlp.gate"])
    run = trained(tmp_path / "run", *from_torch(deepseek(), bias_rate=0.05), lora=lora)
    assert_same_logits(run, with_adapter(run, deepseek()))
    earlier = contents.contents_of([samebits.load(run).trained], True, None, [], edition=3)
    assert not any(name.endswith(BIAS) for name in earlier.named)  # So those exports still verify.


@pytest.mark.slow
@pytest.mark.parametrize("change", ["sliding_window", "ignore"])
def test_an_adapter_names_no_base_with_other_settings(tmp_path, change):
    base = saved(small("starcoder2", sliding_window=20, **HEADS), tmp_path / "base")
    model, weights = pretrained(base, ignore=["lm_head.weight"] * (change == "ignore"))
    model.module.config.use_cache = False
    if change == "sliding_window":
        model.module.config.sliding_window = 4
    run = trained(tmp_path / "run", model, weights, lora=LoRA(rank=2))
    out = uncompared(run, "Starcoder2ForCausalLM", adapter=True)
    assert config_in(out, "adapter_config.json")["base_model_name_or_path"] is None


@pytest.mark.slow
def test_a_branch_that_no_compared_row_takes_needs_the_users_word(tmp_path):
    module = small("llama")
    module.model.embed_tokens.register_forward_hook(
        lambda _, ids, x: torch.where(ids[0][..., None] == 2, -8 * x, x)
    )
    with pytest.raises(samebits.Refused, match=r"The run has where in model\.embed_tokens"):
        export(trained(tmp_path / "run", *from_torch(module)), tmp_path / "out")


def test_nor_one_that_has_only_some_of_its_frozen_weights(tmp_path):
    model, weights = pretrained(saved(small("llama"), tmp_path / "base"))
    other = saved(small("llama", initializer_range=0.1), tmp_path / "other")
    model.blocks[1] = pretrained(other)[0].blocks[1]
    export(trained(tmp_path / "run", model, weights, lora=LoRA()), tmp_path / "out", adapter=True)
    assert config_in(tmp_path / "out", "adapter_config.json")["base_model_name_or_path"] is None


@pytest.mark.slow
def test_end_tokens_that_were_given_end_generation(tmp_path):
    byte_level(base := saved(small("olmo2"), tmp_path / "base"))
    run = trained(tmp_path / "run", *pretrained(base, eos_token_id=list(range(VOCAB))))
    ends = load(uncompared(run, "Olmo2ForCausalLM")).generation_config.eos_token_id
    assert ends == list(range(VOCAB))
    assert samebits.load(run).generate([[5]])[0].tokens == ()


def test_a_built_in_llama_keeps_its_padding_token(tmp_path):
    start = pretrained(saved(small("llama"), tmp_path / "base"), pad_token=7)
    export(trained(tmp_path / "run", *start), tmp_path / "out")
    assert config_in(tmp_path / "out")["pad_token_id"] == 7


def test_the_rows_for_the_comparison_have_only_the_padding_of_real_ones():
    ids = np.where(mask := np.tri(4, 9, 5, dtype=int), IDS, 0)
    data = {"input_ids": ids, "attention_mask": mask, "labels": np.where(mask, ids, -100)}
    job = job_of(*from_torch(small("llama")), data)
    job.seal()
    kept = {name: values[::-1] for name, values in kept_rows(job.sources).items()}
    np.testing.assert_array_equal(kept["attention_mask"], mask)
    for name in ("input_ids", "labels"):
        same = kept[name] == data[name]
        assert same[mask == 0].all() and same[mask == 1].mean() < 0.2


@pytest.mark.slow
def test_an_adapter_that_lacks_a_trained_tensor_is_not_written(tmp_path, monkeypatch):
    needs.module("peft")
    whole = contents.for_peft

    def without_a_factor(*given):
        tensors, config = whole(*given)
        del tensors[max(name for name in tensors if "lora_B" in name)]
        return tensors, config

    monkeypatch.setattr(contents, "for_peft", without_a_factor)
    run = trained(tmp_path / "run", *from_torch(small("llama")), lora=LoRA(rank=2))
    with pytest.raises(samebits.Refused, match="doesn't compute the trained model"):
        export(run, tmp_path / "out", adapter=True)


@pytest.mark.slow
def test_a_longer_context_keeps_a_yarn_factor_that_followed_from_the_shorter(tmp_path):
    rope = {"rope_type": "yarn", "factor": None, "original_max_position_embeddings": 2}
    module = small("olmo2", max_position_embeddings=4, rope_parameters=rope | {"rope_theta": 1e4})
    run = trained(tmp_path / "run", *from_torch(module))
    assert_same_logits(run, load(out := uncompared(run, "Olmo2ForCausalLM")))
    assert config_in(out)["max_position_embeddings"] == 8


@pytest.mark.slow
@pytest.mark.parametrize(("keys", "wanted"), [({}, 8), ({"max_position_embeddings": 5}, 5)])
def test_a_second_stage_keeps_the_context_of_the_first(tmp_path, keys, wanted):
    base = saved(small("olmo2", max_position_embeddings=6), tmp_path / "base")
    first = trained(tmp_path / "first", *pretrained(base))
    short = {"inputs": IDS[:, :4], "targets": IDS[:, 1:5]}
    run = trained(tmp_path / "run", pretrained(base, **keys)[0], first, data=short)
    assert config_in(uncompared(run, "Olmo2ForCausalLM"))["max_position_embeddings"] == wanted


@pytest.mark.slow
def test_an_images_patches_are_no_learned_positions_of_the_text(tmp_path):
    sizes = {"hidden_size": 8, "intermediate_size": 8}
    sizes |= {"num_hidden_layers": 1, "num_attention_heads": 2}
    text = sizes | {"vocab_size": VOCAB, "max_position_embeddings": 16}
    vision = sizes | {"image_size": 16, "patch_size": 4}
    kind = transformers.BlipForConditionalGeneration
    module = kind(transformers.BlipConfig(text_config=text, vision_config=vision))
    for parameter in module.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter)
    pixels = np.random.default_rng(0).random((4, 3, 16, 16))
    data = {"pixel_values": pixels, "input_ids": IDS, "labels": IDS}
    run = trained(tmp_path / "run", *from_torch(module), data=data)
    loaded = kind.from_pretrained(uncompared(run, kind.__name__))
    assert loaded.config.text_config.max_position_embeddings == 16


@pytest.mark.slow
def test_the_made_up_boxes_of_a_documents_words_can_be_compared(tmp_path):
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2}
    config = transformers.LayoutLMConfig(vocab_size=VOCAB, num_hidden_layers=1, **sizes)
    data = {"input_ids": IDS, "bbox": np.stack([IDS, IDS, IDS + 9, IDS + 5], -1), "labels": IDS % 2}
    start = from_torch(transformers.LayoutLMForTokenClassification(config))
    export(trained(tmp_path / "run", *start, data=data), tmp_path / "out")
    assert config_in(tmp_path / "out")["architectures"] == ["LayoutLMForTokenClassification"]


class WithArguments(WithLoss):
    def __init__(self, policy, arguments):
        super().__init__(policy)
        self.arguments = arguments

    def forward(self, inputs, targets):
        logits = self.policy(**{"input_ids": inputs} | self.arguments(inputs)).logits
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def from_padding(ids):
    positions = ((ids != 1).long().cumsum(1) - 1).clamp(min=0)
    return {"attention_mask": ids != 1, "position_ids": positions}


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["olmo2", "gpt2", "lfm2"])
def test_a_wrapper_that_makes_a_mask_and_positions_needs_the_users_word(tmp_path, kind):
    keys = {"layer_types": ["conv", "full_attention"], **HEADS} if kind == "lfm2" else {}
    run = trained(tmp_path / "run", *from_torch(WithArguments(small(kind, **keys), from_padding)))
    with pytest.raises(samebits.Refused, match="has another graph"):
        export(run, tmp_path / "out")
    assert_same_logits(run, load(uncompared(run, type(small(kind, **keys)).__name__)))


@pytest.mark.slow
@pytest.mark.parametrize("way", ["equal", "range", "table"])
def test_a_separator_that_sets_positions_is_not_hidden_by_made_up_rows(tmp_path, way):
    def positions(ids):
        is_separator = {
            "equal": lambda: ids == 4000,
            "range": lambda: (ids > 3999) & (ids < 4001),
            "table": lambda: module.table[ids],
        }[way]().long()
        before = is_separator.cumsum(1) - is_separator
        return {"position_ids": before + torch.arange(ids.shape[1])}

    class Renamed(WithArguments):
        def forward(self, masked_ids, targets):  # The tokens are no mask, whatever their name.
            return super().forward(masked_ids, targets)

    module = Renamed(small("gpt2", vocab_size=5000), positions)
    module.register_buffer("table", (torch.arange(5000) == 4000).long())
    ids = np.tile(IDS + 4100, (8, 1))
    ids[:, -1] = ids[2, 3] = 4000  # The rows that are chosen by their padding only end with it.
    job = job_of(*from_torch(module), data := {"masked_ids": ids, "targets": ids})
    samebits.train_reference(job, run := tmp_path / "run")
    with pytest.raises(samebits.Refused, match="has another graph"):
        export(run, tmp_path / "out")
    if way == "table":
        with pytest.raises(samebits.Refused, match="has another graph"):
            export(run, tmp_path / "out", data=data)


@pytest.mark.slow
def test_nor_is_one_that_no_sampled_row_has(tmp_path):
    def positions(ids):
        return {"position_ids": (ids == 4000).long().cumsum(1) + torch.arange(ids.shape[1])}

    ids = np.tile(IDS + 4100, (256, 1))
    ids[2, 3] = 4000
    module = WithArguments(small("gpt2", vocab_size=5000), positions)
    job = job_of(*from_torch(module), {"inputs": ids, "targets": ids})
    samebits.train_reference(job, tmp_path / "run")
    with pytest.raises(samebits.Refused, match="has another graph"):
        export(tmp_path / "run", tmp_path / "out")


@pytest.mark.slow
def test_a_look_up_that_made_up_rows_would_miss_does_not_keep_a_job_from_training(tmp_path):
    def positions(ids):
        return {"position_ids": module.table[ids[:, :1] - 4000] + torch.arange(ids.shape[1])}

    module = WithArguments(small("gpt2", vocab_size=5000), positions)
    module.register_buffer("table", torch.arange(VOCAB) % 2)
    job = job_of(*from_torch(module), {"inputs": IDS + 4000, "targets": IDS})
    samebits.train_reference(job, tmp_path / "run")
    with pytest.raises(samebits.Refused, match="--as-class"):
        export(tmp_path / "run", tmp_path / "out")


@pytest.mark.slow
def test_a_wrapper_that_shifts_its_labels_for_a_decoder_needs_the_users_word(tmp_path):
    class Shifting(WithLoss):
        def forward(self, input_ids, labels):
            shifted = torch.nn.functional.pad(labels[:, :-1], (1, 0))
            shifted = shifted.masked_fill(shifted == -100, 0)
            logits = self.policy(input_ids=input_ids, decoder_input_ids=shifted).logits
            return torch.nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())

    keys = {"d_model": 16, "d_kv": 8, "d_ff": 16, "num_layers": 1, "num_heads": 2}
    config = transformers.T5Config(vocab_size=VOCAB, decoder_start_token_id=0, **keys)
    config.use_cache = False
    module = Shifting(transformers.T5ForConditionalGeneration(config))
    data = {"input_ids": IDS, "labels": np.where(np.tri(4, 9, 5), IDS, -100)}
    samebits.train_reference(job_of(*from_torch(module), data), tmp_path / "run")
    with pytest.raises(samebits.Refused, match=r"has another graph.*outputs are close"):
        export(tmp_path / "run", tmp_path / "out")


@pytest.mark.slow
def test_so_does_one_that_changes_a_token(tmp_path):
    module = WithArguments(small("olmo2"), lambda ids: {"input_ids": ids.masked_fill(ids == 2, 5)})
    with pytest.raises(samebits.Refused, match="makes or changes its input_ids"):
        export(trained(tmp_path / "run", *from_torch(module)), tmp_path / "out")


@pytest.mark.slow
def test_a_model_for_speech_keeps_its_processor(tmp_path):
    sizes = {"layers": 1, "attention_heads": 2, "ffn_dim": 8}
    keys = {f"{part}_{key}": x for part in ("encoder", "decoder") for key, x in sizes.items()}
    keys |= {f"{token}_token_id": 1 for token in ("pad", "bos", "eos", "decoder_start")}
    config = transformers.WhisperConfig(vocab_size=VOCAB, d_model=8, max_source_positions=4, **keys)
    base = saved(transformers.WhisperForConditionalGeneration(config), tmp_path / "base")
    (base / "preprocessor_config.json").write_text("{}")
    sound = np.random.default_rng(0).random((4, 80, 8))
    data = {"input_features": sound, "decoder_input_ids": IDS, "labels": IDS}
    run = trained(tmp_path / "run", *pretrained(base), data=data)
    out = uncompared(run, "WhisperForConditionalGeneration")
    assert (out / "preprocessor_config.json").exists()


@pytest.mark.slow
def test_a_module_keeps_a_shorter_context_that_its_script_chose(tmp_path):
    model, _ = from_torch(small("olmo2", max_position_embeddings=32))
    run = trained(tmp_path / "run", model, saved(small("olmo2"), tmp_path / "base"))
    assert config_in(uncompared(run, "Olmo2ForCausalLM"))["max_position_embeddings"] == 32


@pytest.mark.slow
def test_tensors_have_the_names_that_transformers_saves(tmp_path):
    base = saved(small("gpt_neox"), tmp_path / "base")
    run = trained(tmp_path / "run", *pretrained(base))
    export(run, out := tmp_path / "out")
    ours, theirs = (read_header(x / "model.safetensors")[1].keys() for x in (out, base))
    assert ours == theirs and "embed_out.weight" in ours
    again = trained(tmp_path / "again", pretrained(base)[0], out)
    assert_same_logits(again, load(out), step=0)


@pytest.mark.slow
@pytest.mark.parametrize("by_transformers", [False, True])
def test_a_scripts_end_token_stays_beside_other_weights(tmp_path, by_transformers):
    base = saved(small("olmo2", eos_token_id=0), tmp_path / "base")
    model, _ = pretrained(base, eos_token_id=list(range(VOCAB)))
    run = trained(tmp_path / "run", from_torch(model.module)[0] if by_transformers else model, base)
    (completion,) = samebits.load(run, threads=1).generate([[5]], max_tokens=4)
    assert len(completion.sampled) == 1


@pytest.mark.slow
def test_a_second_adapter_names_its_base_only_with_the_same_settings(tmp_path):
    def base_of(name, model, weights):
        run = trained(tmp_path / f"{name}.run", model, weights, lora=samebits.LoRA())
        export(run, tmp_path / name, adapter=True, as_class="transformers.Olmo2ForCausalLM")
        return config_in(tmp_path / name, "adapter_config.json")["base_model_name_or_path"]

    base, first = saved(small("olmo2"), tmp_path / "base"), tmp_path / "first"
    assert base_of("first", *pretrained(base))
    assert base_of("same", pretrained(base, rope_theta=1e4)[0], first)
    assert not base_of("key", pretrained(base, rope_theta=1e6)[0], first)
    scaled = pretrained(base, rope_parameters={"rope_type": "linear", "factor": 2.0})[0]
    assert not base_of("module", from_torch(scaled.module)[0], first)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "keys", "wanted"),
    [
        ("qwen3_moe", {"num_experts": 4, "num_experts_per_tok": 2}, {"num_experts": 4}),
        ("olmo3", {"rope_theta": 321.0}, {"rope_theta": None}),  # Its sliding layers keep theirs.
    ],
)
def test_transformers_4_takes_no_default_for_a_setting(tmp_path, kind, keys, wanted):
    module = small(kind, **keys)
    run = trained(tmp_path / "run", *from_torch(module))
    out = uncompared(run, type(module).__name__)
    assert wanted.items() <= config_in(out).items()
    assert_same_logits(run, load(out))
    again = trained(tmp_path / "again", *pretrained(out))
    assert_same_logits(again, load(out), step=0)


@pytest.mark.slow
def test_a_student_leaves_out_the_layers_that_only_its_teachers_folder_has(tmp_path):
    student = small("olmo2", num_hidden_layers=1)
    run = trained(
        tmp_path / "run", from_torch(student)[0], saved(small("olmo2"), tmp_path / "base")
    )
    out = uncompared(run, "Olmo2ForCausalLM")
    assert read_header(out / "model.safetensors")[1].keys() == student.state_dict().keys()
    assert samebits.state_dict(run).keys() == student.state_dict().keys()
    assert_same_logits(run, load(out))
