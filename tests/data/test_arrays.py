import numpy as np
import pytest

from samebits.data import Arrays, as_dataset
from samebits.errors import Refused
from samebits.graph.nodes import Field
from tests import needs
from tests.data.writers import everything, npy, patch


class Squares:
    def __init__(self, shift=0):
        self.shift = shift
        self.reads = 0

    def __len__(self):
        return 20

    def __getitem__(self, index):
        self.reads += 1
        return {"x": [index + self.shift, 0.5], "y": index * index}


@pytest.mark.parametrize("mapped", [False, True])
def test_arrays_take_the_types_that_models_use(tmp_path, mapped):
    arrays = {"x": np.arange(24.0).reshape(4, 2, 3), "y": np.arange(4), "keep": np.arange(4) > 1}
    data = Arrays(**{n: npy(tmp_path, a, n) if mapped else a for n, a in arrays.items()})
    assert data.fields == {
        "x": Field((2, 3), "float32"),
        "y": Field((), "int32"),
        "keep": Field((), "bool"),
    }
    for name, rows in data.read(np.array([3, 1])).items():
        assert rows.dtype == data.fields[name].dtype
        assert rows.tolist() == arrays[name][[3, 1]].tolist()


def test_the_fingerprint_covers_values_names_and_shapes():
    x = np.arange(12.0).reshape(2, 6)
    others = [{"x": x}, {"x": x + (x == 7)}, {"y": x}, {"x": x.reshape(2, 2, 3)}]
    assert len({as_dataset(arrays).seal() for arrays in others}) == 4
    assert Arrays(a=x, b=x + 1).seal() == Arrays(b=x + 1, a=np.asfortranarray(x)).seal()


def test_later_changes_do_not_reach_training(tmp_path):
    x = np.zeros(4, np.float32)
    held, mapped = Arrays(x=x), Arrays(x=npy(tmp_path, x))
    mapped.seal()
    x += 1
    patch(tmp_path / "tokens.npy", 130, b"\1")
    assert everything(held)["x"].tolist() == [0] * 4
    with pytest.raises(Refused, match="has changed"):
        everything(mapped)


@pytest.mark.parametrize(
    ("source", "cause"),
    [
        ({"x": np.ones(3), "y": np.ones(4)}, "same number of rows"),
        ({}, "same number of rows"),
        ({"x": [[1], [1, 2]]}, "ragged"),
        ({"x": np.array([1, 2**40])}, "1099511627776"),
        ({"x": np.array(["cat"])}, "Only numbers"),
        ("train.bin", "not a dataset"),
        ([], "no rows"),
        ([1, 2, 3], r"list\[0\] is a int"),
        ([{"x": [1]}, {"x": [1, 2]}], r"list\[1\] has x int32\[2\], but row 0 has x int32\[1\]"),
    ],
)
def test_what_can_not_be_trained_on_is_refused(source, cause):
    with pytest.raises(Refused, match=cause):
        as_dataset(source).seal()


def test_a_users_class_is_fingerprinted_and_checked():
    squares = Squares()
    data = as_dataset(squares)
    assert data.seal() == as_dataset(Squares()).seal()
    assert data.seal() != as_dataset(Squares(1)).seal()
    assert data.read(np.array([3, 5]))["y"].tolist() == [9, 25]
    squares.shift = 1
    with pytest.raises(Refused, match=r"Squares\[3\] has changed"):
        data.read(np.array([3]))


class ManySquares(Squares):
    def __len__(self):
        return 40_000


def test_a_large_class_that_states_its_fingerprint_is_not_read_through():
    first, second = ManySquares(), ManySquares()
    first.fingerprint, second.fingerprint = "v1", "v2"
    assert as_dataset(first).seal() != as_dataset(second).seal()
    assert first.reads == 1 + 16


def test_a_pytorch_dataset_of_pairs_works_as_it_is():
    torch = needs.module("torch")
    pairs = torch.utils.data.TensorDataset(torch.arange(6.0).view(3, 2), torch.arange(3))
    rows = everything(as_dataset(pairs))
    assert rows["inputs"].tolist() == [[0, 1], [2, 3], [4, 5]]
    assert rows["targets"].tolist() == [0, 1, 2]


def test_a_tensor_that_numpy_cannot_read_is_refused():
    torch = needs.module("torch")
    for tensor in (torch.ones(2).bfloat16(), torch.ones(2, requires_grad=True)):
        with pytest.raises(Refused, match="array x can't be read"):
            Arrays(x=tensor)
