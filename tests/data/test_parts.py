"""New data that `prepare --part` made must be whole sets."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Refused, Tokens
from samebits.cli import main
from samebits.data.formats import find_anywhere
from samebits.data.new_files import require_sound_files
from tests.data import tokenizers


@pytest.fixture(autouse=True)
def texts(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for number in range(4):
        write(number)


def write(number, lines=9):
    rows = (json.dumps({"text": f"Text {x} of {number}.", "other": "Words"}) for x in range(lines))
    Path(f"{number}.jsonl").write_text("\n".join(rows))


def prepare(*numbers, of=4, out="web.npy", **options):
    for number in numbers:
        samebits.prepare("*.jsonl", out, part=(number, of), **options)


def opened(files="web*.npy"):
    return Tokens(files, seq=4, vocab=256)


def test_a_missing_part_is_refused_even_if_it_comes_while_the_others_are_hashed():
    prepare(1, 2, 4)
    early = opened()
    prepare(3)
    with pytest.raises(Refused, match="these are missing: 3"):
        require_sound_files([early])
    require_sound_files([opened()])


def test_a_run_does_not_start_on_three_parts_of_four():
    prepare(1, 2, 3)
    Path("job.toml").write_text(
        'model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 16, vocab = 256}\n'
        'data = {files = "web*.npy", seq = 4}\ntrain = {steps = 1, batch = 2}'
    )
    with pytest.raises(Refused, match="these are missing: 4"):
        samebits.train_reference("job.toml", "run")


def test_parts_may_be_left_out_on_purpose_or_lie_in_several_places():
    prepare(1, 2, 3, 4)
    require_sound_files([opened("web-0000[12]*"), opened("web-00004*")])
    Path("disk").mkdir()
    Path("web-00002-of-00004.npy").rename("disk/renamed.npy")
    require_sound_files([opened("**/*.npy")])


def test_a_run_keeps_the_parts_that_it_has():
    prepare(1, 2)
    had = opened()
    samebits.prepare("0.jsonl", "web2.npy")
    require_sound_files([had, opened()], but=[had])


@pytest.mark.parametrize("change", ["new text", "longer text", "field", "count", "undivided"])
def test_parts_of_two_wholes_are_refused(change):
    prepare(1, 2, 3, 4)
    if change == "count":
        prepare(1, 2, of=2)
    elif change == "undivided":
        samebits.prepare("*.jsonl", "web.npy")
    elif change == "field":
        prepare(3, field="other", overwrite=True)
    else:
        write(4 if change == "new text" else 0, 20)
        prepare(3, overwrite=True)
    with pytest.raises(Refused, match="not parts of one whole"):
        require_sound_files([opened()])


def test_parts_without_a_note_are_known_by_their_names():
    for number in 1, 3:
        np.save(f"web-{number:05}-of-00003.npy", np.arange(99))
    with pytest.raises(Refused, match="these are missing: 2"):
        require_sound_files([opened()])
    np.save("web-00002-of-00003.npy", np.arange(99))
    require_sound_files([opened()])
    Path("web-00003-of-00003.npy").rename("web-00000-of-00003.npy")
    require_sound_files([opened()])


@pytest.mark.parametrize("name", ["web", "web[1]"])
def test_the_printed_patterns_match_no_other_corpus(name):
    for each in f"{name}-edu", name:
        for part in "1/2", "2/2":
            line = ["prepare", "*.jsonl", f"--out={each}.npy", f"--part={part}", "--seq=4"]
            said = CliRunner().invoke(main, line).output
    for key, suffix in ("files", "npy"), ("mask", "mask.npy"):
        found = find_anywhere(json.loads(re.search(f"{key} = (.*)", said)[1]))
        assert [x.name for x in found] == [f"{name}-0000{n}-of-00002.{suffix}" for n in (1, 2)]


@pytest.mark.parametrize("noted", [True, False])
def test_a_part_counts_in_any_folder_and_any_dataset_of_the_job(noted):
    for number in 1, 2:
        prepare(number, of=2, out=f"{number}/web.npy")
    for path in () if noted else Path().glob("*/*.npy"):
        np.save(path, np.load(path))
    require_sound_files([opened("*/*.npy")])
    require_sound_files([opened("1/*"), opened("2/*")])
    require_sound_files([opened("1/*")], but=[opened("2/*")])
    with pytest.raises(Refused, match="these are missing: 2"):
        require_sound_files([opened("1/*")])


def test_a_namesake_without_a_note_lends_no_part():
    for name in "en/web-00001", "de/web-00001", "de/web-00002":
        Path(name).parent.mkdir(exist_ok=True)
        np.save(f"{name}-of-00002.npy", np.arange(99))
    with pytest.raises(Refused, match=r"en/web.*these are missing: 2"):
        require_sound_files([opened("*/*.npy")])


def test_links_may_choose_some_parts():
    prepare(1, 2, of=2)
    Path("chosen.npy").symlink_to("web-00001-of-00002.npy")
    require_sound_files([opened("chosen.npy")])


@pytest.mark.slow
def test_one_part_may_be_evaluated_by_itself():
    Path("job.toml").write_text(
        'model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 16, vocab = 256}\n'
        'data = {kind = "zipf", seq = 4}\ntrain = {steps = 1, batch = 2}'
    )
    samebits.train_reference("job.toml", "run")
    prepare(1, 2)
    assert samebits.evaluate("run", "web-00002-of-00004.npy", ranks=1).loss > 0
    with pytest.raises(Refused, match="these are missing: 3, 4"):
        samebits.evaluate("run", "web*.npy", ranks=1)


@pytest.mark.slow
def test_parts_of_two_chat_templates_are_refused():
    tokenizers.byte_level(Path("own"))
    for number in 1, 2:
        Path("own/chat_template.jinja").write_text(f"Template {number}")
        prepare(number, of=2, tokenizer="own")
    with pytest.raises(Refused, match="not parts of one whole"):
        require_sound_files([Tokens("web*.npy", seq=4, vocab=512)])


@pytest.mark.xfail(strict=True, raises=Refused, reason="A part can't be empty.")
def test_a_set_can_be_completed_although_one_part_has_no_text():
    write(3, lines=0)
    prepare(1, 2, 3, 4)
    require_sound_files([opened()])


@pytest.mark.xfail(strict=True, raises=Refused, reason="A file with no note is known by its name.")
def test_a_file_that_is_only_named_like_a_part_lacks_no_others():
    samebits.prepare("3.jsonl", "web-00003-of-00100.npy")
    require_sound_files([opened()])
