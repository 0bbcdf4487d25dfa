"""`prepare` takes documents that are tokens already."""

import json

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.data import from_record
from samebits.data.new_files import require_sound_files
from samebits.data.text.encoding import pieces
from samebits.data.text.tokenizer import Bytes
from tests import needs

IDS = [[5, 6, 7], [], [8], None, [255, 0, 9, 10]]
FLAT = [5, 6, 7, 8, 255, 0, 9, 10]


def saved(folder, suffix, kind=None, **columns):
    path = folder / f"in{suffix}"
    if suffix == ".jsonl":
        rows = (dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True))
        path.write_text("\n".join(map(json.dumps, rows)))
        return path
    arrow = needs.module("pyarrow")
    table = arrow.table({name: arrow.array(x, kind and kind(arrow)) for name, x in columns.items()})
    if suffix == ".parquet":
        needs.module("pyarrow.parquet").write_table(table, path)
    else:
        needs.module("pyarrow.feather").write_feather(table, path)
    return path


def prepared(path, **options):
    out = path.with_name("out.npy")
    done = samebits.prepare(path, out, field="input_ids", **options)
    return np.load(out).tolist(), done.mask and np.load(done.mask).astype(int).tolist()


@pytest.mark.parametrize(
    ("suffix", "kind"),
    [
        (".jsonl", None),
        (".feather", None),
        (".parquet", lambda arrow: arrow.list_(arrow.int32())),
        (".parquet", lambda arrow: arrow.large_list(arrow.uint16())),
    ],
)
def test_the_tokens_are_kept_as_they_are_with_their_boundaries(tmp_path, suffix, kind):
    assert prepared(saved(tmp_path, suffix, kind, input_ids=IDS), pack=True) == (FLAT, None)
    assert np.flatnonzero(np.load(tmp_path / "out.documents.npy")).tolist() == [0, 3, 4]


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
@pytest.mark.parametrize(
    "targets",
    [
        {"labels": [[-100, 2, 3, -100], [0, -100, -100, 6]]},
        {"completion_mask": [[0, 1, 1, 0], [0, 0, 0, 1]]},
        {"assistant_masks": [[False, True, True, True], [True, True, False, True]]},
    ],
    ids=lambda each: next(iter(each)),
)
def test_padding_goes_and_labels_become_the_mask(tmp_path, suffix, targets):
    ids, kept = [[1, 2, 3, 0], [0, 0, 5, 6]], [[1, 1, 1, 0], [0, 0, 1, 1]]
    path = saved(tmp_path, suffix, input_ids=ids, attention_mask=kept, **targets)
    assert prepared(path, seq=2) == ([[1, 2, 3], [5, 6, 0]], [[0, 1, 1], [0, 1, 0]])


@pytest.mark.parametrize("label", [1, "1", "positive"])
def test_a_class_label_is_no_mask(tmp_path, label):
    path = saved(tmp_path, ".parquet", input_ids=[[1, 2]], labels=[label])
    assert prepared(path) == ([1, 2], None)


def test_labels_are_read_beside_tokens_of_the_json_type(tmp_path):
    if not hasattr(needs.module("pyarrow"), "json_"):
        pytest.skip("pyarrow has the JSON type from release 19 on")
    columns = {"input_ids": ["[1, 2]"], "labels": ["[-100, 2]"]}
    path = saved(tmp_path, ".parquet", lambda arrow: arrow.json_(), **columns)
    assert prepared(path) == ([1, 2], [0, 1])


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
def test_each_of_several_fields_of_tokens_has_its_own_masks(tmp_path, suffix):
    columns = {"input_ids": [[1, 2]], "labels": [[1, -100]], "special_tokens_mask": [[1, 0]]}
    columns |= {"chosen_input_ids": [[3, 4, 0]], "chosen_attention_mask": [[1, 1, 0]]}
    path = saved(tmp_path, suffix, chosen_labels=[[-100, 4, -100]], **columns)
    assert prepared(path) == ([1, 2], [1, 0])
    done = samebits.prepare(path, tmp_path / "chosen.npy", field="chosen_input_ids")
    assert np.load(done.path).tolist() == [3, 4] and np.load(done.mask).tolist() == [False, True]


def test_a_stored_run_still_passes_over_other_masks(tmp_path):
    path = saved(tmp_path, ".jsonl", input_ids=[[1, 2]], label_mask=[[0, 1]])
    (piece,) = pieces([path], Bytes(), "input_ids", new=False)
    assert piece.targets.all()


def test_datatroves_mask_is_not_ignored(tmp_path):
    np.arange(99, dtype=np.uint16).tofile(tmp_path / "a.ds")
    np.ones(99, bool).tofile(tmp_path / "a.ds.loss")
    options = {"seq": 4, "vocab": 256, "dtype": "uint16"}
    with pytest.raises(Refused, match=r"has the mask \S*a\.ds\.loss"):
        require_sound_files([samebits.Tokens(tmp_path / "a.ds", **options)])
    masked = samebits.Tokens(tmp_path / "a.ds", mask=tmp_path / "a.ds.loss", **options)
    require_sound_files([masked])


def test_a_stored_run_still_reads_quoted_tokens_as_text(tmp_path):
    path = saved(tmp_path, ".jsonl", input_ids=["1 2"])
    (piece,) = pieces([path], Bytes(), "input_ids", new=False)
    assert piece.tokens.tolist() == list(b"1 2\n")


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
@pytest.mark.parametrize(
    ("columns", "problem"),
    [
        ({"input_ids": [[1, 256]]}, "token 256, outside .* --tokenizer"),
        ({"input_ids": [[1, -1]]}, "token -1"),
        ({"input_ids": [[1, None]]}, "None in its field"),
        ({"input_ids": [[1.0, 2.0]]}, "1.0 in its field"),
        ({"input_ids": [[[1], [2]]]}, "an array in its field"),
        ({"input_ids": ["[1, 2]"]}, "in its field 'input_ids'. Save that as a list"),
        ({"input_ids": ["1 2"]}, "in its field 'input_ids'. Save that as a list"),
        ({"labels": ["[-100, 2]"]}, "in its field 'labels'. Save that as a list"),
        ({"attention_mask": ["10"]}, "in its field 'attention_mask'. Save that as a list"),
        ({"labels": [[2, -100]]}, "Don't shift"),
        ({"labels": [[1]]}, "2 tokens, but 1 values"),
        ({"attention_mask": [[1, 2]]}, "other values than 0 and 1"),
        ({"position_ids": [[0, 0]]}, "several documents"),
        ({"loss_mask": [[0, 1]]}, "'loss_mask', which samebits doesn't read"),
        ({"label_mask": [[0, 1]]}, "'label_mask', which samebits doesn't read"),
        ({"mask": [[0, 1]]}, "'mask', which samebits doesn't read"),
        ({"response_mask": ["[0, 1]"]}, "in its field 'response_mask'. Save that as a list"),
        ({"labels": ["\1\0\2\0"]}, "in its field 'labels'. Save that as a list"),
        ({"input_ids": ["tensor([1, 2])"]}, "in its field 'input_ids'. Save that as a list"),
    ],
)
def test_what_could_be_misread_is_refused(tmp_path, suffix, columns, problem):
    with pytest.raises(Refused, match=problem):
        prepared(saved(tmp_path, suffix, **{"input_ids": [[1, 2]]} | columns))
    assert not (tmp_path / "out.npy").exists()


@pytest.mark.parametrize("length", [2, 600_000])
def test_labels_of_later_documents_are_never_dropped(tmp_path, length):
    path = saved(tmp_path, ".jsonl", input_ids=[[1] * length, [2, 3]], labels=[None, [-100, 3]])
    try:
        assert prepared(path)[1][-3:] == [1, 0, 1]
    except Refused as refusal:
        assert length > 2 and "Only later documents" in str(refusal)


def test_a_table_is_not_taken_for_a_token_file(tmp_path):
    with pytest.raises(Refused, match=r"prepare on it, with the --field .* its tokens"):
        samebits.Tokens(saved(tmp_path, ".parquet", input_ids=IDS), seq=2, vocab=256)


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
def test_a_plain_mask_is_not_taken_for_that_of_a_field_that_begins_alike(tmp_path, suffix):
    columns = {"input_ids": [[1, 2]], "completion_mask": [[0, 1]], "completion_input_ids": [[2]]}
    assert prepared(saved(tmp_path, suffix, **columns)) == ([1, 2], [0, 1])


@pytest.mark.parametrize("suffix", [".jsonl", ".parquet"])
def test_a_field_that_only_has_the_name_of_a_mask_is_passed_over(tmp_path, suffix):
    columns = {"input_ids": [[1, 2]], "topic_labels": [["law", "tax"]], "has_mask": [False]}
    assert prepared(saved(tmp_path, suffix, **columns)) == ([1, 2], None)


@pytest.mark.parametrize("kind", ["prefix", "dictionary", "another's mask"])
def test_a_new_run_never_reads_text_otherwise_than_its_replay_would(tmp_path, kind):
    ids, mask, field = [[1, 2, 3, 4, 0]], [[1, 1, 1, 1, 0]], "chosen_input_ids"
    if kind == "dictionary":
        arrow, path = needs.module("pyarrow"), tmp_path / "in.arrow"
        coded = arrow.ListArray.from_arrays([0, 5], arrow.array(ids[0]).dictionary_encode())
        table = arrow.table({field: coded, "attention_mask": mask})
        needs.module("pyarrow.feather").write_feather(table, path)
    elif kind == "prefix":
        path = saved(tmp_path, ".jsonl", chosen_input_ids=ids, chosen_attention_mask=mask)
    else:
        path = saved(tmp_path, ".jsonl", chosen_input_ids=ids, input_ids=ids, attention_mask=mask)
    keys = {"kind": "text", "files": str(path), "field": field, "seq": 2}
    with pytest.raises(Refused, match="Run samebits prepare"):
        samebits.data.from_table(keys, tmp_path, 256)
    plain = saved(tmp_path, ".jsonl", input_ids=ids, attention_mask=mask)
    keys |= {"files": str(plain), "field": "input_ids"}
    new, stored = samebits.data.from_table(keys, tmp_path, 256), from_record(keys, 256)
    assert new[0].seal() == stored[0].seal()
