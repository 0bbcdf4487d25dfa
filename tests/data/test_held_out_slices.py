"""Held-out data may be no slice of a training file, wherever it was cut."""

import numpy as np
import pytest

import samebits
from samebits.data.held_out_leaks import require_other_tokens

ALL = np.random.default_rng(0).integers(1, 500, 90_000)
OTHER = np.random.default_rng(1).integers(1, 500, 3000)
PADDED = ALL.reshape(-1, 300) * (np.arange(300) < 40)
PROMPTED = np.where(np.arange(300) < 285, OTHER[:300], ALL.reshape(-1, 300))


def check(folder, shards, held_out, seq=299):
    for number, shard in enumerate(shards):
        np.save(folder / f"train{number}.npy", shard.astype(np.uint16))
    np.save(folder / "valid.npy", held_out)
    training, valid = (
        samebits.Tokens(folder / x, seq=seq, vocab=500) for x in ("t*.npy", "v*.npy")
    )
    require_other_tokens(training, [valid])


LEAKS = {
    "the middle": ([ALL], ALL[40_001:43_000]),
    "a short slice": ([OTHER, ALL], ALL[777:1100]),
    "other tokens at its cuts": ([ALL], np.r_[7, 7, ALL[5000:9000], 7]),
    "across two shards": ([ALL[:50_000], ALL[50_000:]], ALL[49_000:53_000]),
    "two slices": ([ALL], np.r_[ALL[60_000:65_000], ALL[5000:9000]]),
    "padding after it": ([ALL], np.r_[ALL[5000:9000], [0] * 100]),
    "padded rows": ([PADDED], PADDED[100:120]),
    "a training file is its middle": ([ALL[1000:80_000]], ALL),
}
SOUND = {
    "cut out": ([np.r_[ALL[:40_000], ALL[43_000:]]], ALL[40_000:43_000]),
    "a licence in both": ([ALL], np.r_[OTHER[:500], ALL[9000:12_000], OTHER[500:]]),
    "shards that overlap by a row": ([ALL[:80_300]], ALL[80_000:]),
    "the same padding": ([PADDED[:200]], PADDED[200:]),
    "one prompt, and one row in both": ([PROMPTED[:200]], PROMPTED[np.r_[200:250, 70, 250:300]]),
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


@pytest.mark.xfail(strict=True, reason="Only 16 places in the training data are compared.")
def test_scattered_rows_are_refused(tmp_path):
    with pytest.raises(samebits.Refused, match="would be trained on"):
        check(tmp_path, [ALL], ALL.reshape(-1, 300)[::5].ravel())
