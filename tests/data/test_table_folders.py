"""A pattern never leaves out a table that is a folder."""

from pathlib import Path

import pytest

from samebits import Refused
from samebits.data.formats import find_anywhere
from samebits.job.pinned_files import with_the_runs_files
from tests.api.test_buckets_for_paths import there  # noqa: F401
from tests.store.servers import minio  # noqa: F401


@pytest.fixture(params=["disk", pytest.param("bucket", marks=pytest.mark.slow)])
def make(request, tmp_path):
    bucket = request.getfixturevalue("there") if request.param == "bucket" else None

    def make(*names):
        for name in names:
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text("1")
            if bucket:
                bucket.put(name)
        return bucket.url if bucket else tmp_path

    return make


@pytest.mark.parametrize(
    ("names", "pattern"),
    [
        (["a.parquet", "web.parquet/0.parquet"], "*.parquet"),
        (["web.parquet/0.parquet"], "*.parquet"),
        (["a.json", "web.json/part-0.json"], "*"),
        (["a.parquet", "web/0.parquet"], "*"),
    ],
)
def test_a_table_that_is_a_folder_is_refused_unless_its_files_are_named(make, names, pattern):
    place = make(*names)
    with pytest.raises(Refused, match=r"web\S* is a folder, whose rows would be left out"):
        find_anywhere(f"{place}/{pattern}")
    assert len(find_anywhere(f"{place}/**/{pattern}")) == len(names)


def test_another_folder_is_passed_over(make):
    assert len(find_anywhere(f"{make('a.txt', 'old/a.txt')}/*")) == 1


def test_a_run_that_began_without_the_table_keeps_its_files(make):
    place = make("a.parquet", "web.parquet/0.parquet")
    record = {"data": {"files": [f"{place}/a.parquet"]}}
    with pytest.warns(UserWarning, match=r"Left out: \S*web\.parquet"):
        found = with_the_runs_files({"data": {"files": f"{place}/*"}}, [record], set(), Path())
    assert found == record
