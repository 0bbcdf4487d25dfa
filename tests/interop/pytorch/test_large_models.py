"""Published models that a host can't hold. The limits are lowered, so that tiny ones count."""

import copy
import os
import pickle
import shutil
import warnings
import weakref

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.job import comparison
from samebits.models import lazy_arrays
from samebits.reference.imports import require_as_in_pytorch
from samebits.reference.short_rows import cut_to
from tests.interop.pytorch.hybrids import FAMILIES, VOCAB, made, torch, transformers
from tests.interop.pytorch.modules import small, tokens
from tests.interop.pytorch.peers import agrees

LENGTH, SHORT = 40, 12
SHORTENED = f"compared with PyTorch on {SHORT} of a row's {LENGTH} tokens"
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 16}

pytestmark = pytest.mark.filterwarnings("ignore:.*tensors are not used")


def with_a_vision_tower():
    text = made(*FAMILIES["qwen3_5"]).config.to_dict()
    vision = {"depth": 1, "hidden_size": 16, "intermediate_size": 16, "num_heads": 2}
    vision |= {"out_hidden_size": 32, "num_position_embeddings": 4, "patch_size": 2}
    config = transformers.Qwen3_5Config(text_config=text, vision_config=vision)
    return transformers.Qwen3_5ForConditionalGeneration(config)


MODULES = {
    "multimodal": with_a_vision_tower,
    # Its files have a tensor for each expert, which transformers stacks and joins.
    "experts": lambda: made("qwen3_5_moe_text", FAMILIES["qwen3_5"][1] | EXPERTS),
    "tied": lambda: small("granite", tie_word_embeddings=True),
    "saved buffers": lambda: small("glm4_moe", num_key_value_heads=2, moe_intermediate_size=4),
}


@pytest.fixture
def large(monkeypatch):
    def lower_the_limits():
        monkeypatch.setattr("samebits.models.lazy_arrays.MOST_HELD_BYTES", 0)
        monkeypatch.setattr("samebits.models.lazy_arrays._PIECE", 1000)
        monkeypatch.setattr("samebits.job.segment_passes.SEGMENT_BYTES", 20_000)
        monkeypatch.setattr("samebits.store.starting._FEW_PIECES", 0)

    return lower_the_limits


@pytest.fixture
def costly_rows(monkeypatch):
    monkeypatch.setattr("samebits.reference.short_rows.MOST_FLOPS", 0)
    monkeypatch.setattr("samebits.reference.short_rows.LEAST_TOKENS", SHORT)


@pytest.fixture
def held(monkeypatch):
    """The bytes from the files that were alive at each read of a tensor."""
    read, alive, sizes = lazy_arrays._read, [], []

    def watched(*arguments):
        array = read(*arguments)
        alive.append((weakref.ref(array.base), array.nbytes))
        sizes.append(sum(size for each, size in alive if each() is not None))
        return array

    monkeypatch.setattr(lazy_arrays, "_read", watched)
    return sizes


def published(module, folder):
    module.bfloat16().save_pretrained(folder, max_shard_size="20KB")
    return folder


def job_of(model, weights, **options):
    data = samebits.data.Zipf(seq=LENGTH, vocab=VOCAB)
    return samebits.Job(model, data, samebits.Train(2, 2), weights=weights, **options)


@pytest.mark.slow
@pytest.mark.parametrize("kind", MODULES)
def test_a_model_that_stays_in_its_files_is_the_same_job_and_passes_the_check(
    kind, large, held, tmp_path
):
    folder = published(MODULES[kind](), tmp_path)
    expected = job_of(*samebits.pretrained(folder)).spec
    assert not held
    large()
    job = job_of(*samebits.pretrained(folder))
    assert len(held) == (kind == "saved buffers")  # A job, and so `plan`, reads no parameter.
    assert job.spec == expected
    require_as_in_pytorch(job)


@pytest.mark.slow
def test_tp_may_exceed_the_key_heads_that_are_normalized():
    """Else a host has several replicas, and has no room for a gradient for each."""
    module = MODULES["experts"]()
    _, job = agrees(module, {"input_ids": tokens(), "labels": tokens()})
    assert max(job.graph.degrees) == 2 * module.config.num_key_value_heads


@pytest.mark.slow
def test_hashing_checking_and_storing_hold_only_a_few_layers(large, held, tmp_path):
    module = small("granite", num_hidden_layers=6)
    large()
    job = job_of(*samebits.pretrained(published(module, tmp_path / "base")))
    samebits.train(job, tmp_path / "run", ranks=1)
    assert 0 < max(held) < 4 * module.num_parameters() / 4


@pytest.mark.slow
def test_a_run_in_stages_goes_on_without_the_folder_and_exports_the_whole_model(large, tmp_path):
    base, config = with_a_vision_tower(), tmp_path / "job.toml"
    published(base, tmp_path / "base")
    config.write_text(
        'model = {pretrained = "base"}\ndata = {kind = "zipf", seq = 12}\n'
        'train = {steps = 2, batch = 4, gradients = "integer"}\n'
    )
    samebits.train_reference(config, tmp_path / "reference")
    large()
    run, stages = tmp_path / "run", {"layout.stages": 2}
    samebits.train(config, run, hosts=2, ranks=2, until=1, overrides=stages)
    shutil.rmtree(tmp_path / "base")
    samebits.train(config, run, ranks=1)
    ours, theirs = (samebits.committed_steps(each) for each in (run, tmp_path / "reference"))
    assert [step.digest for step in ours] == [step.digest for step in theirs]
    samebits.export(run, tmp_path / "out")
    loaded = type(base).from_pretrained(tmp_path / "out", dtype=torch.float32).state_dict()
    for name, before in base.state_dict().items():
        assert torch.equal(loaded[name], before.float()) == (".visual." in name), name


@pytest.mark.slow
@pytest.mark.parametrize("is_large", [False, True])
def test_the_text_model_of_a_multimodal_folder_is_taken_by_its_class(is_large, large, tmp_path):
    published(base := with_a_vision_tower(), tmp_path)
    if is_large:
        large()
    model, weights = samebits.pretrained(tmp_path, architectures=["Qwen3_5ForCausalLM"])
    assert not job_of(model, weights).weights.unused
    assert model.module.config.model_type == "qwen3_5_text"
    ours = weights.arrays()["model.layers.1.mlp.up_proj.weight"]
    theirs = base.model.language_model.layers[1].mlp.up_proj.weight.detach().float()
    assert np.array_equal(ours, theirs)


@pytest.mark.slow
def test_lazy_weights_generate_and_pickle_as_others_do(large, tmp_path):
    folder = published(small("granite"), tmp_path)

    def results():
        (found,) = samebits.generate(folder, [[5, 6]], max_tokens=2, logits=True, ranks=1)
        job = pickle.loads(pickle.dumps(job_of(*samebits.pretrained(folder))))
        return found.logits.tobytes(), job.spec

    expected = results()
    large()
    assert results() == expected


@pytest.mark.slow
def test_a_file_that_changes_before_the_run_begins_is_refused(large, tmp_path):
    large()
    job = job_of(*samebits.pretrained(published(small("granite"), tmp_path / "base")))
    job.seal()
    os.truncate(shard := min(tmp_path.glob("base/*.safetensors")), 100)
    with pytest.raises(Refused, match=f"{shard} has changed since the model was loaded"):
        samebits.train(job, tmp_path / "run", ranks=1)


def _scale_a_row(module):
    module.lm_head.weight.data[3] *= 2


def _replace_the_data(module):
    module.lm_head.weight.data = torch.ones(VOCAB, 32)


def _load_a_state(module):
    module.load_state_dict({"lm_head.weight": torch.ones(VOCAB, 32)}, strict=False)


@pytest.mark.parametrize("edit", [_scale_a_row, _replace_the_data, _load_a_state])
def test_an_edit_of_the_module_is_never_lost(edit, large, tmp_path):
    folder = published(small("granite"), tmp_path)
    usual = samebits.pretrained(folder)[0].module
    large()
    model, weights = samebits.pretrained(folder)
    untouched = copy.deepcopy(model.module)
    edit(model.module)
    assert torch.equal(untouched.lm_head.weight, usual.lm_head.weight)
    with pytest.raises(Refused, match=r"lm_head\.weight has changed since from_torch"):
        job_of(model, weights)
    edit(usual)
    ours, theirs = (samebits.from_torch(each)[1].arrays() for each in (model.module, usual))
    assert all(np.array_equal(ours[name], theirs[name]) for name in theirs)


def test_the_module_still_saves_its_weights(large, tmp_path):
    base = small("granite", tie_word_embeddings=True)
    large()
    module = samebits.pretrained(published(base, tmp_path / "base"))[0].module
    module.save_pretrained(tmp_path / "again")
    torch.save(module.state_dict(), tmp_path / "state.pt")
    again = type(base).from_pretrained(tmp_path / "again").state_dict()
    for state in (again, torch.load(tmp_path / "state.pt")):
        assert all(torch.equal(state[name], x.float()) for name, x in base.state_dict().items())


@pytest.mark.parametrize("keys", [{"vocab": VOCAB + 3}, {"num_labels": 3}])
def test_new_rows_and_heads_are_as_in_a_small_model(keys, large, tmp_path):
    folder = published(small("qwen2_moe", num_key_value_heads=2, **EXPERTS), tmp_path)
    expected = samebits.pretrained(folder, **keys)[1].arrays()
    large()
    found = samebits.pretrained(folder, **keys)[1].arrays()
    assert found.keys() == expected.keys()
    assert all(np.array_equal(found[name], expected[name]) for name in expected)


@pytest.mark.slow
def test_a_folder_that_is_named_as_the_weights_stays_unread_too(large, held, tmp_path):
    model, weights = samebits.pretrained(published(small("granite"), tmp_path))
    expected = job_of(model, weights).spec
    large()
    job = job_of(model, tmp_path)
    assert not held
    assert job.spec == expected


@pytest.mark.parametrize("kind", ["experts", "tied"])
def test_segments_change_no_result_of_the_comparison(kind, large):
    job = job_of(*samebits.from_torch(MODULES[kind]()))
    batch = job.data.read(np.arange(2))

    def results():
        found = comparison.results_of(
            job.graph, lambda info: job.initial_rows(info, 0, info.rows), batch, with_output=True
        )
        return {name: x.tobytes() for name, x in found.items()}

    whole = results()
    large()
    assert results() == whole


@pytest.mark.slow
def test_costly_rows_are_shortened_with_a_warning_and_still_show_a_wrong_import(
    costly_rows, monkeypatch
):
    module = made(*FAMILIES["qwen3_5"])
    with pytest.warns(UserWarning, match=SHORTENED):
        require_as_in_pytorch(job_of(*samebits.from_torch(module)))
    rule = samebits.nn.gated_delta_rule
    monkeypatch.setattr(
        "samebits.nn.gated_delta_rule", lambda q, k, *rest, **keys: rule(k, q, *rest, **keys)
    )
    with pytest.warns(UserWarning, match=SHORTENED), pytest.raises(Refused, match="differs from"):
        require_as_in_pytorch(job_of(*samebits.from_torch(module)))


@pytest.mark.slow
def test_shortened_rows_outgrow_a_window(costly_rows):
    module = small("mistral", num_key_value_heads=2, sliding_window=15)
    with pytest.warns(UserWarning, match="on 30 of a row's 40 tokens"):
        require_as_in_pytorch(job_of(*samebits.from_torch(module)))


def _with_a_hook_for_long_rows():
    module = small("granite")
    module.model.norm.register_forward_hook(lambda _, __, x: x * (2 if x.shape[1] > 20 else 3))
    return module


@pytest.mark.parametrize("make", [_with_a_hook_for_long_rows, lambda: small("phi")])
def test_rows_stay_whole_if_shorter_ones_give_other_constants(make, costly_rows):
    job = job_of(*samebits.from_torch(make()))
    with warnings.catch_warnings(action="error", category=UserWarning):
        require_as_in_pytorch(job)


def test_a_shortened_row_keeps_its_first_target():
    tokens = np.tile(np.arange(10), (3, 1))
    rows = cut_to(4, {"targets": tokens, "mask": tokens >= np.array([[0], [5], [9]])})
    assert rows["targets"].tolist() == [[0, 1, 2, 3], [3, 4, 5, 6], [6, 7, 8, 9]]
