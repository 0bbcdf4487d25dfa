"""lm-evaluation-harness scores a checkpoint as it scores that checkpoint's export."""

import json
import shutil
import subprocess
import sys

import pytest

import samebits
from tests import needs
from tests.data.tokenizers import byte_level
from tests.inference.test_loaded import TEMPLATE
from tests.models.folders import saved

lm_eval = needs.module("lm_eval")
SamebitsLM = needs.module("samebits.harness").SamebitsLM

WORDS = ["cat", "dog", "bird", "fish"]
TASKS = {
    "choices": {"output_type": "multiple_choice", "doc_to_choice": WORDS, "doc_to_target": "label"},
    "last_word": {"output_type": "loglikelihood", "doc_to_target": " {{answer}}"},
    "documents": {"output_type": "loglikelihood_rolling", "doc_to_target": "{{question * 9}}"},
    "answers": {"generation_kwargs": {"until": ["."], "max_gen_toks": 9}},
    "begun": {"generation_kwargs": {"until": ["?"], "max_gen_toks": 5}, "gen_prefix": "Number"},
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """A run that half knows the answers, its export at step 30, and the tasks."""
    folder = tmp_path_factory.mktemp("harness")
    byte_level(saved(folder / "start", "qwen2"))
    (folder / "start" / "chat_template.jinja").write_text(TEMPLATE)
    rows = [
        {"question": f"Number {n} is a", "label": n % 4, "answer": WORDS[n % 4]} for n in range(8)
    ]
    (folder / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (folder / "notes.txt").write_text(
        "".join(f"{x['question']} {x['answer']}. " for x in rows[:4]) * 99
    )
    (folder / "tune.toml").write_text(
        '[model]\npretrained = "start"\n[data]\nkind = "text"\nfiles = "notes.txt"\nseq = 32\n'
        "[train]\nsteps = 60\nbatch = 8\n[optimizer]\nlr = 0.01\n[checkpoint]\nevery = 30\n"
    )
    samebits.train_reference(folder / "tune.toml", folder / "run")
    samebits.export(folder / "run", folder / "export", step=30)
    files = {"data_files": {"test": str(folder / "rows.jsonl")}, "cache_dir": str(folder / "cache")}
    common = {"dataset_path": "json", "dataset_kwargs": files, "test_split": "test"}
    common |= {"doc_to_text": "question", "doc_to_target": "answer"}
    for name, keys in TASKS.items():
        (folder / f"{name}.yaml").write_text(json.dumps({"task": name} | common | keys))
    return folder


@pytest.fixture(autouse=True)
def offline(monkeypatch):
    """`datasets` would otherwise report each use of its JSON reader."""
    monkeypatch.setenv("HF_DATASETS_OFFLINE", "1")
    monkeypatch.setattr("datasets.config.HF_UPDATE_DOWNLOAD_COUNTS", False)


def about(value):
    return pytest.approx(value, rel=1e-4, abs=1e-4) if isinstance(value, float) else value


def leaves(value):
    return (
        [x for each in value for x in leaves(each)] if isinstance(value, list | tuple) else [value]
    )


@pytest.mark.parametrize(
    ("length", "options"),
    [(None, {}), (24, {"num_fewshot": 3}), (None, {"num_fewshot": 1, "apply_chat_template": True})],
)
def test_every_answer_and_score_is_that_of_transformers(folder, length, options):
    tasks = needs.module("lm_eval.tasks").TaskManager(include_path=folder, include_defaults=False)
    peer = needs.module("lm_eval.models.huggingface").HFLM
    ours, theirs = (
        lm_eval.simple_evaluate(
            model, tasks=list(TASKS), task_manager=tasks, bootstrap_iters=0, **options
        )
        for model in (
            SamebitsLM(folder / "run", step=30, threads=1, max_length=length),
            peer(str(folder / "export"), device="cpu", dtype="float32", max_length=length),
        )
    )
    for name in TASKS:
        found, expected = (leaves([x["resps"] for x in r["samples"][name]]) for r in (ours, theirs))
        assert found == list(map(about, expected))
        assert ours["results"][name] == {k: about(x) for k, x in theirs["results"][name].items()}
    if not options:
        assert 0 < ours["results"]["last_word"]["acc,none"] < 1


@pytest.mark.slow
def test_the_command_names_the_checkpoint_in_its_results(folder, tmp_path):
    line = [sys.executable, "-m", "samebits.harness", "--model", "samebits", "--output_path", "out"]
    line += ["--model_args", f"pretrained={folder / 'run'},step=30,threads=1"]
    subprocess.run([*line, "--tasks", folder / "choices.yaml"], cwd=tmp_path, check=True)
    (written,) = tmp_path.rglob("results*.json")
    config = json.loads(written.read_text())["config"]
    assert config["digest"] == samebits.load(folder / "run", step=30).trained.digest != ""


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"num_beams": 2}, "with num_beams"),
        ({}, "256 tokens leaves no room"),
        ({"do_sample": True, "max_gen_toks": 2}, "no temperature"),
    ],
)
def test_what_it_cannot_do_is_refused(folder, options, error):
    request = needs.module("lm_eval.api.instance").Instance("generate_until", {}, ("a", options), 0)
    with pytest.raises(samebits.Refused, match=error):
        SamebitsLM(folder / "run").generate_until([request])


def requests(kind, *arguments):
    return [needs.module("lm_eval.api.instance").Instance(kind, {}, x, 0) for x in arguments]


def cached(model, path):
    return needs.module("lm_eval.api.model").CachingLM(model, str(path))


def test_a_cache_gives_no_other_checkpoints_scores(folder, tmp_path):
    asked = requests("loglikelihood", ("Number 1 is a", " dog"))
    for step in (30, 60):
        model = SamebitsLM(folder / "run", step=step, threads=1)
        expected = model.loglikelihood(asked)
        assert cached(model, tmp_path / "db").loglikelihood(asked) == expected
    model = SamebitsLM(folder / "run", threads=1)
    model.loaded.close()  # So the answer can only come from the cache.
    assert cached(model, tmp_path / "db").loglikelihood(asked) == expected


def test_a_cache_keeps_the_answers_of_an_evaluation_that_fails(folder, tmp_path):
    asked = requests("generate_until", ("Number", {"max_gen_toks": 2}), ("a", {"num_beams": 2}))
    cache = cached(SamebitsLM(folder / "run", threads=1), tmp_path / "db")
    with pytest.raises(samebits.Refused, match="num_beams"):
        cache.generate_until(asked)
    cache.lm.loglikelihood(requests("loglikelihood", ("Number 1 is a", " dog")))
    assert len(cache.dbdict) == 2


def test_an_answer_without_a_token_is_refused(folder):
    with pytest.raises(samebits.Refused, match="no token of its own"):
        SamebitsLM(folder / "run").loglikelihood(requests("loglikelihood", ("Number 1", "")))


def test_the_usual_arguments_are_taken_or_refused_in_words(folder):
    model = SamebitsLM(folder / "run", dtype="bfloat16", trust_remote_code=True)
    assert model.get_model_info()["precision"] == "bf16"
    with pytest.raises(samebits.Refused, match="takes no peft"):
        SamebitsLM(folder / "run", peft="adapter")


def test_a_template_gets_its_variable_and_a_fixed_date(folder, tmp_path):
    copy = shutil.copytree(folder / "export", tmp_path / "copy")
    (copy / "chat_template.jinja").write_text(
        "{{ strftime_now('%F') }} {{ enable_thinking }}" + TEMPLATE
    )
    text = SamebitsLM(copy, enable_thinking=False).apply_chat_template(
        [{"role": "user", "content": "a"}]
    )
    assert text.startswith("2024-07-26 False")


def test_the_models_repetition_penalty_counts(folder, tmp_path):
    copy = shutil.copytree(folder / "export", tmp_path / "copy")
    (copy / "generation_config.json").write_text('{"eos_token_id": 0, "repetition_penalty": 3.0}')
    asked = requests("generate_until", ("Number 1 is a", {"max_gen_toks": 20, "until": ["?"]}))
    peer = needs.module("lm_eval.models.huggingface").HFLM(str(copy), device="cpu", dtype="float32")
    plain, found = (SamebitsLM(x).generate_until(asked) for x in (folder / "export", copy))
    assert plain != found == peer.generate_until(asked)


def test_a_models_temperature_makes_no_greedy_task_sample(folder, tmp_path):
    copy = shutil.copytree(folder / "export", tmp_path / "copy")
    keys = '{"eos_token_id": 0, "do_sample": true, "temperature": 5.0, "top_p": 0.9}'
    (copy / "generation_config.json").write_text(keys)
    asked = requests("generate_until", ("Number 1 is a", {"max_gen_toks": 20, "until": ["?"]}))
    plain, found = (SamebitsLM(x).generate_until(asked) for x in (folder / "export", copy))
    assert plain == found


def test_a_models_min_p_is_refused_only_for_a_task_that_samples(folder, tmp_path):
    copy = shutil.copytree(folder / "export", tmp_path / "copy")
    (copy / "generation_config.json").write_text('{"eos_token_id": 0, "min_p": 0.5}')
    model, sampling = SamebitsLM(copy), {"do_sample": True, "temperature": 1.0}

    def answer(options):
        return model.generate_until(
            requests("generate_until", ("A", {"max_gen_toks": 2} | options))
        )

    assert answer({}) and answer(sampling | {"min_p": 0})
    with pytest.raises(samebits.Refused, match="min_p=0"):
        answer(sampling)


def test_a_task_samples_from_the_50_likeliest_unless_told_otherwise(folder, tmp_path):
    def answers(model, **more):
        options = {"do_sample": True, "temperature": 9.0, "max_gen_toks": 8} | more
        return model.generate_until(requests("generate_until", ("A", options)))

    model = SamebitsLM(copy := shutil.copytree(folder / "export", tmp_path / "copy"))
    assert answers(model) == answers(model, top_k=50) != (free := answers(model, top_k=0))
    (copy / "generation_config.json").write_text('{"eos_token_id": 0, "top_k": 0}')
    assert answers(SamebitsLM(copy)) == free
    (copy / "generation_config.json").write_text('{"exponential_decay_length_penalty": [1, 2]}')
    with pytest.raises(samebits.Refused, match="exponential_decay"):
        answers(SamebitsLM(copy))


def test_rendered_chats_are_cached_by_their_template(folder, tmp_path):
    copy, names = shutil.copytree(folder / "export", tmp_path / "copy"), set()
    for opening in "ab":
        (copy / "chat_template.jinja").write_text(opening + TEMPLATE)
        names.add(SamebitsLM(copy).tokenizer_name)
    assert len(names) == 2


def test_a_question_is_as_long_as_the_export_says(folder, tmp_path):
    yarn = ["model.yarn={factor=4.0, original_positions=128}", "train.steps=1"]
    samebits.train_reference(folder / "tune.toml", tmp_path, overrides=yarn)
    assert SamebitsLM(tmp_path).max_length == 512


def test_an_export_with_bytes_says_how_to_evaluate_it(folder, tmp_path):
    notes = samebits.export(folder / "run", tmp_path, tokenizer="bytes").notes
    assert any("prefix_token_id=10" in note for note in notes)
    peer = needs.module("lm_eval.models.huggingface").HFLM
    asked = requests("loglikelihood", ("", "Number"))
    ((ours, _),) = SamebitsLM(folder / "run", tokenizer="bytes").loglikelihood(asked)
    ((theirs, _),) = peer(str(tmp_path), device="cpu", prefix_token_id=10).loglikelihood(asked)
    assert ours == about(theirs)


def test_hf_fails_without_that_option_and_the_export_names_it(folder, tmp_path):
    notes = samebits.export(folder / "run", tmp_path, tokenizer="bytes").notes
    assert any("prefix_token_id=10" in note for note in notes)
    peer = needs.module("lm_eval.models.huggingface").HFLM(str(tmp_path), device="cpu")
    with pytest.raises(TypeError):
        peer.loglikelihood(requests("loglikelihood", ("", "Number")))


def test_a_cache_gives_no_other_imported_folders_scores(tmp_path):
    from tests.interop.pytorch.modules import small

    asked = requests("loglikelihood", ("Number 1 is a", " dog"))
    module = small("olmo2", vocab_size=512)
    for _ in range(2):
        module.lm_head.weight.data *= 2
        module.save_pretrained(tmp_path / "model")
        byte_level(tmp_path / "model")
        model = SamebitsLM(tmp_path / "model", threads=1)
        expected = model.loglikelihood(asked)
        assert cached(model, tmp_path / "db").loglikelihood(asked) == expected


@pytest.mark.slow
def test_a_cache_gives_no_answer_of_a_run_with_other_end_tokens(tmp_path):
    from tests.interop.pytorch import published

    byte_level(base := published.saved(published.small("olmo2", vocab_size=409), tmp_path / "base"))
    asked = requests("generate_until", ("Number", {"max_gen_toks": 4}))
    for ends in ([0], list(range(409))):
        start = samebits.pretrained(base, eos_token_id=ends)
        model = SamebitsLM(published.trained(tmp_path / str(len(ends)), *start), threads=1)
        expected = model.generate_until(asked)
        assert cached(model, tmp_path / "db").generate_until(asked) == expected
