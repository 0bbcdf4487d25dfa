"""A mask may take whole documents out of the targets."""

import numpy as np
import pytest

import samebits
from samebits.data.new_files import require_sound_files

TEXT, PAIR, NONE = "111111", "000111", "000000"


def check(folder, parts, documents=9):
    np.save(folder / "a.npy", np.tile([1, 2, 3, 4, 5, 9], len(parts)))
    np.save(folder / "a.mask.npy", np.array(list("".join(parts))) == "1")
    options = {"mask": folder / "a.mask.npy", "seq": 8, "vocab": 10, "documents": documents}
    require_sound_files([samebits.Tokens(folder / "a.npy", **options)])


@pytest.mark.parametrize("kept", [[TEXT], ["011111"], [TEXT, TEXT, TEXT, PAIR]])
@pytest.mark.parametrize("rate", [0.1, 0.4, 0.5, 0.7, 0.9])
def test_documents_without_targets_are_not_taken_for_chats(tmp_path, kept, rate):
    random = np.random.default_rng(0)
    check(tmp_path, np.where(random.random(1000) > rate, random.choice(kept, 1000), NONE))


def test_nor_is_a_stretch_of_them(tmp_path):
    check(tmp_path, [NONE] * 600 + [TEXT] * 400)


@pytest.mark.parametrize(
    "chat",
    [
        [NONE, TEXT],
        [NONE, NONE, PAIR, NONE, PAIR],
        [NONE, NONE, PAIR, TEXT],
        [*[NONE] * 9, PAIR],
        [NONE, NONE, PAIR, PAIR],
    ],
)
def test_turns_are_refused_with_advice_that_works(tmp_path, chat):
    with pytest.raises(samebits.Refused, match=r"saved as a\.documents\.npy"):
        check(tmp_path, chat * 50)
    np.save(tmp_path / "a.documents.npy", np.arange(300 * len(chat)) % (6 * len(chat)) == 0)
    check(tmp_path, chat * 50, documents=True)
