"""Each starting tensor reaches its own parameter, and comes back trained under all its names."""

import json
import shutil
import warnings

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Optimizer, Refused, Train, nn
from samebits.data import Zipf
from samebits.errors import Damaged
from samebits.models.files import read_arrays
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from tests.frozen.starting_weights import SQUARE, STORED, TwoLayers, data_of
from tests.jobs import without

pytestmark = pytest.mark.filterwarnings("error:.*not used")
TOKENS = Zipf(seq=5, vocab=11)
ROWS = {"inputs": np.arange(10).reshape(2, 5)}
POINTS = {"x": SQUARE[::-1]}
HEAD, EMBEDDING = "lm_head.weight", "model.embed_tokens.weight"


def llama(layers=1, tied=False, dim=8):
    return Llama(LlamaConfig(dim, layers, 2, 8, 11, tied=tied, init_std=0.5))


def trained(run, model, data=TOKENS, seed=0, **options):
    job = Job(model, data, Train(2, 2, seed=seed), Optimizer(lr=0.05), **options)
    samebits.train_reference(job, run)
    return run


def exported(folder, model, seed=0):
    samebits.export(trained(folder.with_suffix(".run"), model, seed=seed), folder)
    return folder


def logits(source, step=None):
    return samebits.predict(source, ROWS, step=step, ranks=1)


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_a_tied_head_comes_back_trained(tmp_path, kind):
    def model():
        return llama(tied=True) if kind == "llama" else GPT2(GPT2Config(8, 1, 2, 11, 5))

    arrays = read_arrays(exported(tmp_path / "base", model()))
    embedding = EMBEDDING if kind == "llama" else "transformer.wte.weight"
    run = trained(tmp_path / "run", model(), weights=arrays | {HEAD: arrays[embedding]})
    back = samebits.state_dict(run)
    assert np.array_equal(back[HEAD], back[embedding])
    assert not np.array_equal(back[HEAD], arrays[embedding])


def test_so_does_that_of_a_stored_run():
    back = samebits.state_dict(STORED / "tied")
    assert np.array_equal(back[HEAD], back[EMBEDDING])


class Twice(nn.Module):
    def __init__(self):
        self.up, self.copy = nn.Linear(8, 8, bias=False), nn.Linear(8, 8, bias=False)
        self.copy.weight = self.up.weight

    def forward(self, batch):
        return nn.mse_loss(self.copy(self.up(batch["x"])), batch["x"])


def test_and_an_own_models_in_a_run_that_recorded_no_ties(tmp_path):
    given = {"up.weight": SQUARE, "copy.weight": SQUARE}
    job = Job(Twice(), POINTS, Train(2, 2), weights=given)
    job.sources = without(job.sources, "tied", "mended")
    samebits.train_reference(job, tmp_path)
    back = samebits.state_dict(tmp_path)
    assert not np.array_equal(back["up.weight"], SQUARE)
    assert np.array_equal(back["copy.weight"], back["up.weight"])


@pytest.mark.slow
def test_tied_weights_may_have_any_of_their_names_but_only_one_value(tmp_path):
    base = exported(tmp_path / "base", llama(tied=True))
    arrays = read_arrays(base)
    arrays[HEAD] = arrays.pop(EMBEDDING)
    run = trained(tmp_path / "run", llama(tied=True), weights=arrays)
    assert np.array_equal(logits(run, 0), logits(base))
    with pytest.raises(Refused, match=f"{EMBEDDING} and {HEAD} differ"):
        trained(tmp_path / "no", llama(tied=True), weights=arrays | {EMBEDDING: arrays[HEAD] + 1})


@pytest.mark.slow
@pytest.mark.parametrize("names", [("up",), ("down",), ("up", "down")])
def test_a_shared_weight_is_laid_out_as_the_layer_that_names_it(tmp_path, names):
    given = {f"{name}.weight": SQUARE if name == "up" else SQUARE.T for name in names}
    run = trained(tmp_path / "run", TwoLayers(shared=True), POINTS, weights=given)
    back = samebits.state_dict(run)
    assert back.keys() == given.keys()
    for step, arrays in ((0, given), (2, back)):
        for name, array in arrays.items():
            up = array if name == "up.weight" else array.T
            found = samebits.predict(run, POINTS, step=step, ranks=1)
            np.testing.assert_allclose(found, np.tanh(POINTS["x"] @ up.T) @ up, atol=1e-5)


@pytest.mark.slow
@pytest.mark.parametrize("source", ["shared", "shared.export"])
def test_a_shared_weight_that_an_earlier_release_wrote_is_not_transposed(tmp_path, source):
    weights = shutil.copytree(STORED / source, tmp_path / source)
    run = trained(tmp_path / "run", TwoLayers(shared=True), POINTS, weights=weights)
    wanted = samebits.predict(STORED / "shared", POINTS, ranks=1)
    assert np.array_equal(samebits.predict(run, POINTS, step=0, ranks=1), wanted)


@pytest.mark.slow
def test_a_run_that_added_a_layer_gives_all_its_weights_to_the_next(tmp_path):
    base = exported(tmp_path / "base", llama())
    with pytest.warns(UserWarning, match="parameters are missing"):
        first = trained(tmp_path / "first", llama(2), weights=base)
    assert all(name.startswith(("model.", "lm_head.")) for name in samebits.state_dict(first))
    second = trained(tmp_path / "second", llama(2), weights=first)
    assert np.array_equal(logits(second, 0), logits(first))


class Holder(nn.Module):
    def __init__(self, model):
        self.model = model  # so that its `model.norm.weight` is transformers' name too

    def forward(self, batch):
        return self.model(batch)


@pytest.mark.slow
def test_each_parameter_is_found_under_either_of_its_names(tmp_path):
    base = exported(tmp_path / "base", llama())
    arrays = read_arrays(base)
    arrays["model.head.weight"] = arrays.pop(HEAD)
    run = trained(tmp_path / "run", Holder(llama()), weights=arrays)
    assert np.array_equal(logits(run, 0), logits(base))


def test_quantized_weights_are_refused(tmp_path):
    base = exported(tmp_path / "base", llama())
    arrays = read_arrays(base)
    with pytest.raises(Refused, match=f"quantized: {HEAD}"):
        trained(tmp_path / "run", llama(), weights=arrays | {HEAD: arrays[HEAD].astype(np.int8)})
    (base / "config.json").write_text(json.dumps({"quantization_config": {"bits": 4}}))
    with pytest.raises(Refused, match="quantization_config"):
        trained(tmp_path / "run", llama(), weights=base)


class Distillation(nn.Module):
    def __init__(self, first, **parts):
        vars(self).update({first: parts[first]} | parts)
        self.teacher.requires_grad_(False)

    def forward(self, batch):
        wanted = self.teacher.logits(batch["inputs"])
        return ((self.student.logits(batch["inputs"]) - wanted) ** 2).mean()


@pytest.mark.slow
@pytest.mark.parametrize("first", ["student", "teacher"])
@pytest.mark.parametrize("dim", [8, 16])
def test_a_teacher_has_its_own_weights_and_the_export_holds_the_student(tmp_path, first, dim):
    small = exported(tmp_path / "small", llama())
    large = exported(tmp_path / "large", llama(2, dim=dim), seed=1)
    (student, weights), (teacher, _) = map(samebits.pretrained, (small, large))
    model = Distillation(first, student=student, teacher=teacher)
    run = trained(tmp_path / "run", model, ROWS, weights=weights)
    wanted = ((logits(small) - logits(large)) ** 2).mean()
    assert samebits.committed_steps(run)[0].loss == pytest.approx(wanted, rel=1e-5)
    samebits.export(run, tmp_path / "start", step=0)
    assert np.array_equal(logits(tmp_path / "start"), logits(small))
    samebits.export(run, tmp_path / "out")
    out = read_arrays(tmp_path / "out")
    assert np.array_equal(out[HEAD], samebits.state_dict(run)[HEAD])
    assert samebits.verify_export(tmp_path / "out").ok
    assert samebits.replay(run, data=ROWS, ranks=1).ok


class Detached(nn.Module):
    def __init__(self, teacher, student):
        self.teacher, self.student = teacher, student

    def forward(self, batch):
        wanted = self.teacher.logits(batch["inputs"]).detach()
        return ((self.student.logits(batch["inputs"]) - wanted) ** 2).mean()


def test_an_export_takes_after_the_student_and_spares_the_teachers_folder(tmp_path):
    (teacher, weights), (student, _) = map(samebits.pretrained, (STORED / "other", STORED / "base"))
    run = trained(tmp_path / "run", Detached(teacher, student), ROWS, weights=weights, lora=LoRA(2))
    samebits.export(run, tmp_path / "out", adapter=True)
    keys = json.loads((tmp_path / "out/adapter_config.json").read_text())
    assert keys["base_model_name_or_path"] == str(STORED / "base")
    teacher, weights = samebits.pretrained(folder := exported(tmp_path / "teacher", llama()))
    run = trained(tmp_path / "second", Detached(teacher, student), ROWS, weights=weights)
    with pytest.raises(Refused, match="holds the run's starting weights"):
        samebits.export(run, folder, overwrite=True)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["published", "arrays"])
def test_the_next_stage_starts_from_the_part_that_trained(tmp_path, kind):
    base = exported(tmp_path / "base", llama(tied=True))
    (teacher, weights), student = samebits.pretrained(base), llama(tied=True)
    if kind == "arrays":
        teacher, weights = llama(tied=True), read_arrays(base)
        weights[HEAD] = weights[EMBEDDING]
    with warnings.catch_warnings(action="ignore"):
        model = Distillation("teacher", student=student, teacher=teacher)
        run = trained(tmp_path / "run", model, ROWS, weights=weights)
        plain = trained(tmp_path / "plain", llama(tied=True), weights=run)
    samebits.export(run, tmp_path / "out")
    assert np.array_equal(logits(plain, 0), logits(tmp_path / "out"))
    again = trained(tmp_path / "again", model, ROWS, weights=run)
    losses = [samebits.evaluate(x, ROWS, step=at, ranks=1).loss for x, at in ((run, 2), (again, 0))]
    assert losses[0] == losses[1]


def test_a_part_with_more_tokens_may_come_from_the_same_folder(tmp_path):
    class Policy(Distillation):
        def forward(self, batch):
            wanted = self.teacher.logits(batch["inputs"]).mean(-1)
            return ((self.student.logits(batch["inputs"]).mean(-1) - wanted) ** 2).mean()

    student, weights = samebits.pretrained(STORED / "base", vocab=12)
    model = Policy("student", student=student, teacher=samebits.pretrained(STORED / "base")[0])
    run = trained(tmp_path / "run", model, ROWS, weights=weights)
    assert samebits.committed_steps(run)[0].loss < 1e-12  # The new logit is the others' mean.


def test_an_export_spares_the_folder_that_a_script_began_from(tmp_path):
    base = exported(tmp_path / "base", llama())
    with pytest.raises(Refused, match="holds the run's starting weights"):
        samebits.export(trained(tmp_path / "run", llama(), weights=base), base, overwrite=True)


@pytest.mark.slow
def test_a_run_that_lost_its_copy_of_the_weights_is_damaged_but_still_predicts(tmp_path):
    run = shutil.copytree(STORED / "buffers", tmp_path / "run")
    shutil.rmtree(run / "weights")
    data = data_of("buffers")
    for use in (
        lambda: samebits.export(run, tmp_path / "out"),
        lambda: samebits.state_dict(run),
        lambda: samebits.predict(run, data, step=0, ranks=1),
        lambda: samebits.stored_job(run, data),
    ):
        with pytest.raises(Damaged, match=r"weights/[0-9a-f]{64}, .* is missing"):
            use()
    assert samebits.predict(run, data, ranks=1).shape == (8, 8)


@pytest.mark.parametrize("kind", ["published", "arrays"])
def test_weights_that_may_be_a_new_students_never_replace_its_teachers(tmp_path, kind):
    base = exported(tmp_path / "base", llama())
    teacher, _ = samebits.pretrained(exported(tmp_path / "other", llama(), seed=1))
    weights = samebits.pretrained(base)[1] if kind == "published" else base
    model = Distillation("teacher", student=llama(), teacher=teacher)
    with warnings.catch_warnings(action="ignore"), pytest.raises(Refused, match="fit both"):
        trained(tmp_path / "run", model, ROWS, weights=weights)


def test_two_models_that_both_train_are_both_exported(tmp_path):
    model = Distillation("teacher", student=llama(), teacher=llama())
    samebits.export(trained(tmp_path / "run", model.requires_grad_(), ROWS), tmp_path / "out")
    assert {"student.head.weight", "teacher.head.weight"} <= read_arrays(tmp_path / "out").keys()


def test_an_own_models_export_has_one_layout_whatever_it_began_from(tmp_path):
    first = trained(tmp_path / "first", TwoLayers(shared=False), POINTS)
    second = trained(tmp_path / "second", TwoLayers(shared=False), POINTS, weights=first)
    samebits.export(first, tmp_path / "a")
    samebits.export(second, tmp_path / "b", step=0)
    files = [(tmp_path / name / "model.safetensors").read_bytes() for name in "ab"]
    assert files[0] == files[1]


@pytest.mark.slow
def test_a_published_model_that_repeats_a_block_starts_from_its_own_run(tmp_path):
    base = exported(tmp_path / "base", llama(layers=2))

    def looped():
        model, weights = samebits.pretrained(base)
        model.blocks.insert(0, model.blocks[0])
        return model, weights

    model, weights = looped()
    first = trained(tmp_path / "first", model, weights=weights)
    second = trained(tmp_path / "second", looped()[0], weights=first)
    assert logits(second, step=0).tobytes() == logits(first).tobytes()
