"""Mistakes in data that pass, as docs/reference/known-issues.md says, and their remedies."""

import numpy as np
import pytest

from samebits import Refused, Tokens
from samebits.data.new_files import require_sound_files
from samebits.data.shared_tokens import require_other_tokens
from samebits.sources import Sources

END = 1
TEXTS = np.random.default_rng(0).integers(2, 500, (3000, 20))


def saved(path, values, **options):
    np.save(path, values.ravel())
    return Tokens(path, seq=64, vocab=500, **options)


def check_as_new(tokens):
    require_sound_files([tokens], sources=Sources())


def test_short_held_out_texts_are_found_in_the_training_data_only_as_documents(tmp_path):
    def check(texts, **options):
        training = saved(tmp_path / "train.npy", texts, **options)
        require_other_tokens(training, [saved(tmp_path / "valid.npy", texts[::7], **options)])

    check(TEXTS)
    with pytest.raises(Refused, match="would be trained on"):
        check(np.c_[TEXTS, np.full(len(TEXTS), END)], documents=END)


def test_a_header_with_no_name_and_no_length_is_read_as_tokens(tmp_path):
    np.r_[7, 0, 3, 0, TEXTS.ravel()].astype("<u2").tofile(tmp_path / "a.bin")
    tokens = Tokens(tmp_path / "a.bin", seq=8, vocab=500, dtype="uint16")
    check_as_new(tokens)
    assert tokens.read(np.arange(1))["inputs"][0, :5].tolist() == [7, 0, 3, 0, TEXTS[0, 0]]


def test_a_start_token_passes_for_an_end_token_in_a_shard_that_begins_in_mid_text(tmp_path):
    opened = np.c_[np.full(len(TEXTS), END), TEXTS].ravel()
    with pytest.raises(Refused, match="cut each start off"):
        check_as_new(saved(tmp_path / "whole.npy", opened, documents=END))
    check_as_new(tokens := saved(tmp_path / "cut.npy", opened[3:], documents=END))
    row = {name: values[0] for name, values in tokens.read(np.arange(1)).items()}
    at = row["inputs"].tolist().index(END)
    assert row["documents"][at - 1] == row["documents"][at] != row["documents"][at + 1]


def test_chats_among_plain_texts_are_cut_at_each_turn_unless_boundaries_are_saved(tmp_path):
    """Of every four texts, the first is a prompt and the second its answer."""
    texts = np.c_[TEXTS, np.full(len(TEXTS), END)]
    number, place = np.indices(texts.shape)
    np.save(tmp_path / "a.mask.npy", (number % 4 != 0).ravel())

    def answer_sees_its_prompt(documents):
        tokens = saved(tmp_path / "a.npy", texts, mask=tmp_path / "a.mask.npy", documents=documents)
        check_as_new(tokens)
        (found,) = tokens.read(np.arange(1))["documents"]
        return found[0] == found[texts.shape[1]]

    assert not answer_sees_its_prompt(END)
    np.save(tmp_path / "a.documents.npy", ((place == 0) & (number % 4 != 1)).ravel())
    assert answer_sees_its_prompt(True)
