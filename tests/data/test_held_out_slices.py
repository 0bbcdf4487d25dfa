"""Held-out data may be no slice of a training file, wherever it was cut."""

from contextlib import nullcontext

import numpy as np
import pytest

import samebits
from samebits.data import shared_tokens
from samebits.data.passages import PassageIndex, Passages
from samebits.data.shared_tokens import require_other_tokens
from samebits.store import open_store
from samebits.store.memo import StoreMemo

ALL = np.random.default_rng(0).integers(1, 500, 90_000)
OTHER = np.random.default_rng(1).integers(1, 500, 3000)
PADDED = ALL.reshape(-1, 300) * (np.arange(300) < 40)
PROMPTED = np.where(np.arange(300) < 285, OTHER[:300], ALL.reshape(-1, 300))
WORDS = ALL * 4
PAIRS = np.stack(np.divmod(np.random.default_rng(2).permutation(3600), 60), 1)
SUMS = np.c_[np.tile(OTHER[:63], (3600, 1)), PAIRS, PAIRS.sum(1), np.zeros((3600, 234), int)]


def check(folder, shards, held_out, seq=299, memo=None):
    for number, shard in enumerate(shards):
        np.save(folder / f"train{number}.npy", shard.astype(np.uint16))
    np.save(folder / "valid.npy", held_out)
    training, valid = (
        samebits.Tokens(folder / x, seq=seq, vocab=2000) for x in ("t*.npy", "v*.npy")
    )
    require_other_tokens(training, [valid], memo)


LEAKS = {
    "the middle": ([ALL], ALL[40_001:43_000]),
    "a short slice": ([OTHER, ALL], ALL[777:1100]),
    "other tokens at its cuts": ([ALL], np.r_[7, 7, ALL[5000:9000], 7]),
    "across two shards": ([ALL[:50_000], ALL[50_000:]], ALL[49_000:53_000]),
    "two slices": ([ALL], np.r_[ALL[60_000:65_000], ALL[5000:9000]]),
    "padding after it": ([ALL], np.r_[ALL[5000:9000], [0] * 100]),
    "padded rows": ([PADDED], PADDED[100:120]),
    "scattered rows": ([ALL], ALL.reshape(-1, 300)[::5].ravel()),
    "scattered documents": ([ALL[:50_000], ALL[50_000:]], ALL.reshape(-1, 200)[::-7].ravel()),
    "scattered padded rows": ([PADDED], PADDED[::7]),
    "scattered short answers": ([PROMPTED], PROMPTED[::7]),
    "rows that were drawn twice": ([ALL], ALL.reshape(-1, 300)[2 * [*range(0, 300, 30)]]),
    "a slice twice": ([ALL], np.tile(ALL[5000:9001], 2)),
    "a long slice, and then other text": ([ALL], np.r_[ALL[5000:75_000], ALL[:20_000][::-1]]),
    "short texts of words": ([WORDS], WORDS.reshape(-1, 80)[::7].ravel()),
    "a training file is its middle": ([ALL[1000:80_000]], ALL),
}
SOUND = {
    "cut out": ([np.r_[ALL[:40_000], ALL[43_000:]]], ALL[40_000:43_000]),
    "a licence in both": ([ALL], np.r_[OTHER[:500], ALL[9000:12_000], OTHER[500:]]),
    "shards that overlap by a row": ([ALL[:80_300]], ALL[80_000:]),
    "the same padding": ([PADDED[:200]], PADDED[200:]),
    "one prompt, and one row in both": ([PROMPTED[:200]], PROMPTED[np.r_[200:250, 70, 250:300]]),
    "other sums of the same numbers": ([SUMS[:3500]], SUMS[3500:]),
    "the same in words": ([4 * SUMS[:3500]], 4 * SUMS[3500:]),
    "a cycle": ([np.arange(9000) % 97], np.arange(5, 2000) % 97),
}


@pytest.mark.parametrize("name", LEAKS)
def test_a_slice_is_refused(tmp_path, name):
    with pytest.raises(
        samebits.Refused, match=r"valid\.npy would be trained on.*train\d\.npy holds"
    ):
        check(tmp_path, *LEAKS[name])


@pytest.mark.parametrize("name", SOUND)
def test_other_data_is_not(tmp_path, name):
    check(tmp_path, *SOUND[name])


def test_one_short_row_of_a_large_file_is_refused(tmp_path):
    tokens = np.random.default_rng(3).integers(1, 500, 40_000_000, np.uint16)
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [tokens], tokens[(20 << 20) - 40 :][:81], seq=80)


def test_scattered_short_rows_of_a_table_are_refused(tmp_path):
    rows = ALL.reshape(-1, 20)
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [rows], rows[::7], seq=19)


def test_scattered_short_texts_in_a_stream_are_refused(tmp_path):
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [ALL], ALL.reshape(-1, 40)[::7].ravel())


@pytest.mark.parametrize("seq", [64, 300])
def test_other_answers_about_the_same_texts_pass(tmp_path, seq):
    rows = np.c_[ALL.reshape(-1, 300)[::3, :270], OTHER.reshape(100, 30)]
    np.save(tmp_path / "train.npy", ALL)
    np.save(tmp_path / "valid.npy", rows.ravel())
    np.save(tmp_path / "mask.npy", np.tile(np.arange(300) >= 270, 100))
    valid = samebits.Tokens(tmp_path / "valid.npy", seq=seq, vocab=500, mask=tmp_path / "mask.npy")
    require_other_tokens(samebits.Tokens(tmp_path / "train.npy", seq=seq, vocab=500), [valid])


@pytest.mark.parametrize("seed", range(20))
def test_the_index_finds_just_what_a_plain_search_does(seed):
    random = np.random.default_rng(seed)
    trained = ALL[:9000].astype(np.int32)
    files, window, expected = [], 8 << seed % 3, []
    for _ in range(3):
        tokens = trained[random.integers(8000) :][: random.integers(64, 3000)].copy()
        tokens[cuts := random.integers(len(tokens), size=30)] = 0
        targets = random.random(len(tokens)) < 0.9
        files.append(Passages(tokens, targets, 10**6, window, np.empty(0, int)))
        parts = np.isin(np.arange(len(tokens)), cuts).cumsum()
        is_shared = targets & (tokens > 0)
        is_long = np.bincount(parts, is_shared)[parts] >= 2 * window
        expected += (is_long & is_shared)[targets].tolist()
    index = PassageIndex(files)
    matches = index.find(trained)
    assert index.covered(matches).tolist() == expected
    for start, stop, shift in zip(*matches, strict=True):
        assert np.array_equal(index.tokens[start:stop], trained[start + shift : stop + shift])


def test_another_host_takes_the_results_from_the_store(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_tokens, "_SEARCHED", 1000)
    monkeypatch.setattr(shared_tokens, "_LEAST_PART", 20_000)
    memo = StoreMemo(open_store(tmp_path / "run"))
    for _ in range(2):
        check(tmp_path, [ALL[::-1]], LEAKS["scattered rows"][1], memo=memo)
        check(tmp_path, [ALL], OTHER, memo=memo)
        with pytest.raises(samebits.Refused, match=r"train0\.npy holds"):
            check(tmp_path, *LEAKS["scattered rows"], memo=memo)
        monkeypatch.setattr(PassageIndex, "find", None)


def texts(count, shortest, longest, vocab=2000):
    random = np.random.default_rng(4)
    sizes = random.integers(shortest, longest, count)
    return [np.append(random.integers(11, vocab, size), 10) for size in sizes]


@pytest.mark.parametrize(
    "every", [texts(3000, 4, 12), texts(3000, 8, 60, vocab=256), texts(900, 4, 90)]
)
def test_short_documents_are_compared_whole(tmp_path, every):
    trained = np.concatenate(every[:-100])
    check(tmp_path, [trained], np.concatenate(every[-100:] + every[:60:2]))
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [trained], np.concatenate(every[-30:] + every[700:0:-7]))


def test_an_end_token_marks_them_in_files_that_are_cut_anywhere(tmp_path):
    every = texts(3000, 4, 12)
    np.save(tmp_path / "t.npy", np.concatenate(every)[:-2])
    np.save(tmp_path / "v.npy", np.concatenate(every[::-7])[:-2])
    keys = {"seq": 64, "vocab": 2000, "documents": 10}
    training, valid = (samebits.Tokens(tmp_path / x, **keys) for x in ("t.npy", "v.npy"))
    with pytest.raises(samebits.Refused, match="allow_overlap"):
        require_other_tokens(training, [valid])
    require_other_tokens(training, [samebits.Tokens(valid.paths[0], allow_overlap=True, **keys)])


@pytest.mark.parametrize("asked_before", [False, True])
def test_a_packed_answer_counts_only_with_its_own_question(tmp_path, asked_before):
    questions = texts(2000, 30, 40)
    chats = [np.r_[each, 5, 6, 7, 20 + at % 50, 10] for at, each in enumerate(questions)]
    sets = []
    for name, own in {
        "t": chats[:1900],
        "v": chats[::19] if asked_before else chats[1900:],
    }.items():
        places = np.concatenate([np.arange(len(each)) for each in own])
        np.save(tmp_path / f"{name}.npy", np.concatenate(own))
        np.save(tmp_path / f"{name}.documents.npy", places == 0)
        np.save(mask := tmp_path / f"{name}.mask.npy", np.roll(places, -2) < 2)
        keys = {"seq": 256, "vocab": 2000, "documents": True, "mask": mask}
        sets.append(samebits.Tokens(tmp_path / f"{name}.npy", **keys))
    with pytest.raises(samebits.Refused) if asked_before else nullcontext():
        require_other_tokens(sets[0], sets[1:])


def sliding(tokens, stride=1):
    return np.lib.stride_tricks.sliding_window_view(tokens, 300)[::stride]


@pytest.mark.parametrize("stride", [1, 7, 40])
def test_sliding_windows_of_a_trained_text_are_refused(tmp_path, stride):
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [ALL], sliding(ALL[5000:9000], stride))
    check(tmp_path, [ALL], sliding(OTHER, stride))


def test_so_are_those_that_were_split_at_random(tmp_path):
    rows = np.random.default_rng(0).permutation(sliding(ALL[:4000]))
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [rows[400:]], rows[:400])
    check(tmp_path, [rows], sliding(ALL[4000:5000]))
