"""An address works where a path does, and gives the same bytes."""

import json
import os
import shutil
import uuid
from pathlib import Path

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Refused
from samebits.cli import main
from samebits.data import bucket, downloads
from samebits.data.bucket import Remote
from samebits.errors import Rejected, Unavailable
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.store.servers import BUCKET, minio  # noqa: F401

pytestmark = pytest.mark.slow

TINY = """
[model]
kind = "llama"
dim = 16
layers = 1
heads = 2
kv_heads = 2
ffn = 32
vocab = 256
[data]
kind = "pydoc"
seq = 8
[train]
steps = 2
batch = 2
"""
TUNE = '[model]\n{}\n[data]\nfiles = "c.npy"\nseq = 8\n[train]\nsteps = 4\nbatch = 2\n'


class Folder:
    """A new folder of the bucket."""

    def __init__(self):
        prefix = uuid.uuid4().hex
        self.url = f"s3://{BUCKET}/{prefix}"
        options = {"allow_http": True}
        self.client = needs.module("obstore.store").S3Store(
            BUCKET, prefix=prefix, client_options=options
        )

    def put(self, *paths):
        for path in map(Path, paths):
            for file in filter(Path.is_file, [path, *path.rglob("*")]):
                self.client.put(str(file), file.read_bytes())

    def files(self, folder=""):
        names = [each["path"] for each in self.client.list(folder or None).collect()]
        return {x.removeprefix(folder): bytes(self.client.get(x).bytes()) for x in names}


@pytest.fixture
def there(minio, monkeypatch, tmp_path):  # noqa: F811
    minio.use(monkeypatch)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return Folder()


@pytest.fixture
def base(there):
    """A run, and its export in `base` both here and there."""
    Path("tiny.toml").write_text(TINY)
    samebits.train_reference("tiny.toml", "run")
    samebits.export("run", "base")
    np.save("c.npy", np.random.default_rng(0).integers(0, 256, 999, np.uint8))
    there.put("base", "c.npy")


def command(*words, code=0):
    result = CliRunner().invoke(main, list(map(str, words)), catch_exceptions=False)
    assert result.exit_code == code, result.output
    return result.output if code else result.stdout  # without the progress of a slow machine


def here(folder):
    return {path.name: path.read_bytes() for path in Path(folder).iterdir()}


def texts(count=5):
    Path("in").mkdir()
    for number in range(count):
        lines = (json.dumps({"text": f"Text {line} of {number}."}) for line in range(50))
        Path(f"in/{number}.jsonl").write_text("\n".join(lines))


def test_prepare_reads_and_writes_a_bucket(there, monkeypatch):
    monkeypatch.setattr(downloads, "_PIECE", 500)
    texts()
    table = needs.module("pyarrow").table({"text": ["A row.", "Another."]})
    needs.module("pyarrow.parquet").write_table(table, "in/more.parquet")
    there.put("in")
    samebits.prepare("in/*", "out/c.npy", seq=40, pack=True)
    said = command(
        "prepare", f"{there.url}/in/*", "-o", f"{there.url}/out/c.npy", "--seq=40", "--pack"
    )
    assert there.files("out/") == here("out") and len(here("out")) == 3
    assert f'files = "{there.url}/out/c.npy"' in said
    with pytest.raises(Refused, match="exists"):
        samebits.prepare("in/*", f"{there.url}/out/c.npy")
    with pytest.raises(Refused, match="is one of the inputs"):
        samebits.prepare(f"{there.url}/in/*", f"{there.url}/in/1.jsonl", overwrite=True)
    samebits.prepare("in/*", f"{there.url}/out/c.npy", overwrite=True)
    assert list(there.files("out/")) == ["c.npy"] and not Path("cache").exists()


def test_parts_add_up_to_the_whole(there):
    texts()
    there.put("in")
    samebits.prepare("in/*", "whole.npy")
    for number in (3, 1, 2):
        said = command("prepare", f"{there.url}/in/*", "-o", "c.npy", "--part", f"{number}/3")
    assert 'files = "c-?????-of-00003.npy"' in said and "mask" not in said
    parts = [np.load(path) for path in sorted(Path().glob("c-*-of-00003.npy"))]
    assert len(parts) == 3 and np.array_equal(np.concatenate(parts), np.load("whole.npy"))
    for part, problem in [("0/3", "1 <= I"), ("4/3", "1 <= I"), ("1/6", "5 files"), ("x", "I/N")]:
        assert problem in command("prepare", "in/*", "-o", "d.npy", "--part", part, code=2)
    assert not list(Path().glob("d*"))


def test_a_large_output_is_uploaded_in_parts(there):
    Path("big.txt").write_bytes(os.urandom(18 << 20).hex().encode())
    samebits.prepare("big.txt", "big.npy")
    assert samebits.prepare("big.txt", f"{there.url}/big.npy").path == f"{there.url}/big.npy"
    assert there.files() == {"big.npy": Path("big.npy").read_bytes()}


def test_a_failure_leaves_no_output_that_a_reader_would_take(there, monkeypatch):
    texts(1)
    out, write = f"{there.url}/c.npy", Remote.write
    samebits.prepare("in/*", out, seq=40)
    before = there.files()
    Path("in/1.jsonl").write_text("{")
    with pytest.raises(Refused, match=r"1\.jsonl"):
        samebits.prepare("in/*", out, seq=30, overwrite=True)
    assert there.files() == before

    def all_but_the_tokens(remote, *arguments, **options):
        if remote.name == "c.npy":
            raise Unavailable("cut off")
        return write(remote, *arguments, **options)

    monkeypatch.setattr(Remote, "write", all_but_the_tokens)
    with pytest.raises(Unavailable):
        samebits.prepare("in/0.jsonl", out, seq=30, overwrite=True)
    assert there.files() == before


def test_an_output_that_came_meanwhile_stays(there):
    Path("a.txt").write_text("word " * 500_000)
    with pytest.raises(Refused, match="another command wrote it"):
        samebits.prepare(
            "a.txt",
            f"{there.url}/c.npy",
            on_progress=lambda *_: there.client.put("c.npy", b"theirs"),
        )
    assert there.files() == {"c.npy": b"theirs"}


def test_an_input_that_changes_while_it_is_read_is_not_taken(there, monkeypatch):
    monkeypatch.setattr(downloads, "_PIECE", 4)
    monkeypatch.setattr(downloads, "_THREADS", 1)
    there.client.put("a.txt", b"old text")
    read = Remote.read_patiently

    def replacing(remote, start, stop):
        data = read(remote, start, stop)
        there.client.put("a.txt", b"new word")
        return data

    monkeypatch.setattr(Remote, "read_patiently", replacing)
    with pytest.raises(Unavailable, match="changed while it was read"):
        samebits.prepare(f"{there.url}/a.txt", "c.npy")
    assert not Path("c.npy").exists()


@pytest.mark.parametrize("key", ["pretrained", "weights", "file"])
def test_a_config_and_its_model_train_from_a_bucket(there, base, key):
    own = TINY.partition("[model]")[2].partition("[data]")[0]
    start = {
        "pretrained": 'pretrained = "base"',
        "weights": f'{own}weights = "base"',
        "file": f'{own}weights = "base/model.safetensors"',
    }
    Path("tune.toml").write_text(TUNE.format(start[key]))
    there.put("tune.toml")
    samebits.train_reference("tune.toml", "local")
    shutil.rmtree("base")
    Path("c.npy").unlink()
    config = f"{there.url}/tune.toml"
    samebits.train(config, "tuned", ranks=2, hosts=2, until=2)
    recorded = RunLog.open("tuned").sources()
    assert str(Path.cwd()) not in str(recorded)
    assert samebits.replay("tuned", ranks=1).ok
    shutil.rmtree("cache")
    there.client.delete([f"base/{name}" for name in there.files("base/")])
    command("reference", config, "--run", "tuned")
    assert RunLog.open("tuned").digest_of(4) == RunLog.open("local").digest_of(4)


def test_a_cached_model_follows_the_bucket_and_is_fetched_once(there, base, monkeypatch):
    fetched, download = [], downloads._download
    monkeypatch.setattr(downloads, "_download", lambda *x: fetched.append(x[0]) or download(*x))
    folder, patterns = bucket.named(f"{there.url}/base"), ["*.json", "*.safetensors"]
    copy = downloads.folder_on_disk(folder, patterns)
    assert here(copy) == here("base")
    fetched.clear()
    there.client.put("base/config.json", b"{}")
    there.client.delete("base/tokenizer.json")
    (copy / "model.safetensors").write_bytes(b"spoilt")
    downloads.folder_on_disk(folder.afresh(), patterns)
    assert here(copy) == there.files("base/")
    assert sorted(each.name for each in fetched) == ["config.json", "model.safetensors"]


def test_a_model_its_tokenizer_and_texts_are_read_from_a_bucket(there, base):
    texts(1)
    there.put("in")
    url = there.url

    def numbers(*words):
        return [line.split("\t")[:2] for line in command("score", *words).splitlines()]

    assert numbers(f"{url}/base", f"{url}/in/0.jsonl") == numbers("base", "in/0.jsonl")
    losses = [samebits.evaluate(f"{x}/base", f"{x}/in/0.jsonl", seq=8).loss for x in (url, ".")]
    assert losses[0] == losses[1]
    for tokenizer in ("base", f"{url}/base", f"{url}/base/tokenizer.json"):
        samebits.prepare("in/*", "t.npy", tokenizer=tokenizer, overwrite=True)
        losses.append(Path("t.npy").read_bytes())
    assert losses[2] == losses[3] == losses[4]


def test_an_export_goes_to_a_bucket_and_replaces_only_its_own(there, base):
    out = f"{there.url}/out"
    assert f"to {out}: model.safetensors" in command("export", "run", out)
    assert there.files("out/") == here("base")
    assert samebits.verify_export(out, "run").ok
    command("verify", "run", "--export", out)
    assert "is not empty" in command("export", "run", out, code=2)
    samebits.export("run", out, dtype="bfloat16", overwrite=True)
    assert there.files("out/") != here("base") and samebits.verify_export(out, "run").ok
    Path("tune.toml").write_text(TUNE.format(f'pretrained = "{there.url}/base"'))
    samebits.train_reference("tune.toml", "tuned")
    before = there.files()
    for place in (out, f"{there.url}/base"):
        with pytest.raises(Refused, match="only an export of the same run"):
            samebits.export("tuned", place, overwrite=True)
    assert there.files() == before


def test_a_report_and_its_receipts_are_in_a_bucket(there, base):
    there.client.put("receipt.json", msgspec.json.encode(samebits.replay("run", ranks=1)))
    page = f"{there.url}/audit/r.html"
    for _ in range(2):
        said = command("report", "run", f"{there.url}/receipt.json", "-o", page)
    assert f"Wrote {page} and {there.url}/audit/r.json" in said and "covers: none" in said
    assert set(there.files("audit/")) == {"r.html", "r.json"}
    there.client.put("audit/r.json", b"mine")
    assert "not an earlier report" in command("report", "run", "-o", page, code=2)


@pytest.mark.parametrize(
    "line",
    [
        "train URL/job.toml --run r",
        "train tiny.toml --run r --secret-file URL/secret",
        "train tiny.toml --run r --set data.kind=text --set data.files=URL/a.txt",
        "train tune.toml --run r",
        "score run URL/a.jsonl",
        "replay run --script URL/job.py",
        "report run URL/receipt.json",
        "verify run --export URL/out",
        "init URL/job.toml",
        "prepare tiny.toml -o c2.npy --tokenizer URL/tokenizer",
    ],
)
@pytest.mark.parametrize("scheme", ["s3", "gs"])
def test_a_refusal_has_the_whole_address(there, base, line, scheme):
    url = there.url.replace("s3", scheme, 1)
    Path("tune.toml").write_text(TUNE.format(f'pretrained = "{url}/absent"'))
    assert url in command(*line.replace("URL", url).split(), code=2)


def test_a_bucket_that_denies_writing_is_found_before_the_work(there, monkeypatch):
    Path("a.txt").write_text("word " * 500_000)
    with pytest.raises(Refused, match="s3://absent"):
        samebits.prepare("a.txt", "s3://absent/c.npy", on_progress=pytest.fail)
    monkeypatch.setattr(bucket, "_FIRST_PATIENCE", 0)
    backend = needs.module("samebits.store.backends.s3_uploads").Uploads

    def denied(*_):
        raise Rejected("It denied access")

    monkeypatch.setattr(backend, "put", denied)
    with pytest.raises(Refused, match=f"Can't write {there.url}"):
        samebits.prepare("a.txt", f"{there.url}/c.npy", on_progress=pytest.fail)
