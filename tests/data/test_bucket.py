import io
import pickle
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Job, Refused, Tokens, Train
from samebits.arithmetic.tree import Span
from samebits.cli import prepare, replay
from samebits.data import bucket, chunks
from samebits.data import memo as memos
from samebits.data.formats import find_anywhere
from samebits.errors import Rejected, Unavailable
from samebits.job import load
from samebits.models.llama import Llama, LlamaConfig
from samebits.store import open_store
from samebits.store.memo import StoreMemo
from tests import needs
from tests.store.backends.mock_s3 import s3  # noqa: F401
from tests.store.servers import BUCKET, Minio, minio  # noqa: F401

TOKENS = np.random.default_rng(0).integers(256, size=3_000_000).astype("<u4")


@pytest.fixture
def upload(minio, monkeypatch, tmp_path):  # noqa: F811
    """Copies the files of `tmp_path` to the bucket, and gives their folder's address."""
    minio.use(monkeypatch)
    prefix = uuid.uuid4().hex
    client = needs.module("obstore.store").S3Store(
        BUCKET, prefix=prefix, client_options={"allow_http": True}
    )

    def copy():
        for path in filter(lambda path: path.is_file(), tmp_path.rglob("*")):
            client.put(str(path.relative_to(tmp_path)), path.read_bytes())
        return f"s3://{BUCKET}/{prefix}"

    copy.client = client
    return copy


@pytest.fixture
def fetched(monkeypatch):
    """The size of each range that this process fetches, and whether it waited for the request."""
    seen, read = [], bucket.Remote.read

    def noted(remote, start, stop, *patience):
        seen.append((stop - start, threading.current_thread() is threading.main_thread()))
        return read(remote, start, stop, *patience)

    monkeypatch.setattr(bucket.Remote, "read", noted)
    return seen


def test_a_bucket_gives_the_rows_and_fingerprint_of_a_disk(tmp_path, upload):
    (tmp_path / "b c/d").mkdir(parents=True)
    for name, part in zip(
        ["a", "b c/b", "b c/d/\u00e9"], np.split(TOKENS[:90_000], 3), strict=True
    ):
        np.save(tmp_path / f"{name}-t.npy", part)
        np.save(tmp_path / f"{name}-m.npy", part > 99)
    url = upload()
    here, there = (
        Tokens(f"{root}/**/*-t.npy", mask=f"{root}/**/*-m.npy", seq=77, vocab=256)
        for root in (tmp_path, url)
    )
    assert there.seal() == here.seal()
    rows = np.random.default_rng(1).permutation(len(here))
    found = pickle.loads(pickle.dumps(there)).read(rows)
    assert all(found[name].tobytes() == own.tobytes() for name, own in here.read(rows).items())
    assert [path.name for path in Tokens(f"{url}/b*/*-t.npy", seq=7, vocab=256).paths] == [
        "b-t.npy"
    ]


def test_a_later_start_fetches_only_its_rows_chunks_and_a_step_ahead(tmp_path, upload, fetched):
    np.save(tmp_path / "t.npy", TOKENS)
    url, memo, model = (
        upload(),
        StoreMemo(open_store(tmp_path / "run")),
        Llama(LlamaConfig(16, 1, 2, 32, 256)),
    )
    Tokens(f"{url}/t.npy", seq=16, vocab=256).seal(memo)
    fetched.clear()
    job = Job(model, Tokens(f"{url}/t.npy", seq=16, vocab=256), Train(2, 8))
    job.seal(memo)
    assert sum(size for size, _ in fetched) < chunks.CHUNK
    fetched.clear()
    job.batch(1, Span(2, 6))
    job.data._tokens.files._ahead._pool.shutdown()
    assert fetched == [(chunks.CHUNK, False)] * 8
    job.batch(2, Span(2, 6))
    assert len(fetched) == 8


@pytest.fixture
def corpus(tmp_path, upload, monkeypatch):
    """Opens a corpus of 23 parts, which is in the bucket and in `tmp_path`."""
    monkeypatch.setattr(chunks, "_PIECE", 2 * chunks.CHUNK)
    monkeypatch.setattr(chunks, "_LEAST_PART", 4)
    for name, part in zip("ab", np.split(TOKENS, [1_000_001]), strict=True):
        np.save(tmp_path / name, part)
    url = upload()
    return lambda root=url, vocab=256: Tokens(f"{root}/*.npy", seq=16, vocab=vocab)


@pytest.mark.parametrize("in_bucket", [False, True])
def test_hosts_that_start_together_divide_the_hashing(
    tmp_path,
    corpus,
    fetched,
    minio,  # noqa: F811
    monkeypatch,
    in_bucket,
):
    monkeypatch.setattr(memos, "_PATIENCE", 1e6)
    store = open_store(minio.use(monkeypatch) if in_bucket else tmp_path / "run")
    hosts, gate = [corpus() for _ in range(4)], threading.Barrier(4)

    def start(data):
        gate.wait()
        return data.seal(StoreMemo(store))

    fetched.clear()
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(start, hosts)) == {corpus(tmp_path).seal()}
    # A host may claim one part just as another clears the claims away.
    assert TOKENS.nbytes <= sum(size for size, _ in fetched) < 1.2 * TOKENS.nbytes
    assert len(store.list("hashes")) == 3  # by the objects' versions and ends, and their place
    assert hosts[0].read(np.array([70_000]))["inputs"][0, 0] == TOKENS[70_000 * 16]


def test_hashing_goes_on_from_where_a_lost_host_left_it(tmp_path, corpus, fetched, monkeypatch):
    monkeypatch.setattr(memos, "_PATIENCE", 0)
    memo, load = StoreMemo(open_store(tmp_path / "run")), chunks._load

    def lost(extent, start, size):
        if start == 40 * chunks._PIECE:
            raise SystemExit
        return load(extent, start, size)

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(chunks, "_load", lost)
        corpus().seal(memo)
    next((tmp_path / "run/hashes").glob("*/3")).write_bytes(bytes(144))
    fetched.clear()
    assert corpus().seal(memo) == corpus(tmp_path).seal()
    assert sum(size for size, _ in fetched) < 0.4 * TOKENS.nbytes


def test_hosts_do_not_take_the_hashes_of_an_object_that_was_since_replaced(
    tmp_path, corpus, upload
):
    memo = memos.afresh(StoreMemo(open_store(tmp_path / "run")))
    before = corpus().seal(memo)
    np.load(tmp_path / "b.npy", "r+")[500_000] ^= 1
    upload()
    assert corpus().seal(memo) == corpus(tmp_path).seal() != before


def test_nothing_is_kept_of_a_refused_corpus(tmp_path, corpus, upload):
    np.save(tmp_path / "b", np.append(TOKENS[1_000_002:], np.uint32(256)))
    upload()
    store = open_store(tmp_path / "run")
    with pytest.raises(Refused, match=r"b\.npy.*256"):
        corpus().seal(StoreMemo(store))
    assert store.list("hashes") == []


@pytest.mark.slow
def test_a_changed_cut_or_deleted_object_is_refused(tmp_path, upload, monkeypatch):
    monkeypatch.setattr("samebits.data.bucket._OUTAGE", 4)
    TOKENS[:100_000].tofile(tmp_path / "t.bin")
    data = Tokens(f"{upload()}/t.bin", seq=16, vocab=256, dtype="uint32")
    data.seal()
    TOKENS[1:50_001].tofile(tmp_path / "t.bin")
    upload()
    for row, cause in (0, "has changed"), (3100, "is shorter"), (6000, "is shorter"):
        with pytest.raises(Refused, match=f"t.bin {cause}"):
            data.read(np.array([row]))
    upload.client.delete("t.bin")
    with pytest.raises(Refused, match=r"Can't read s3://.*t\.bin"):
        data.read(np.array([2000]))


def test_an_outage_in_mid_run_costs_only_time(tmp_path, monkeypatch):
    """The server comes back once a rank has asked in vain, with all of its client's retries."""
    server = Minio(tmp_path).start()
    try:
        server.use(monkeypatch)
        np.save(tmp_path / "t.npy", TOKENS)
        client = needs.module("obstore.store").S3Store(BUCKET, client_options={"allow_http": True})
        client.put("t.npy", (tmp_path / "t.npy").read_bytes())
        model = Llama(LlamaConfig(16, 1, 2, 32, 256))
        job = Job(model, Tokens(f"s3://{BUCKET}/t.npy", seq=8, vocab=256), Train(6, 4))
        samebits.train_reference(job, tmp_path / "calm")
        pauses = []

        def pause(seconds):
            pauses.append(seconds)
            if len(pauses) == 2:
                server.start()

        monkeypatch.setattr(bucket, "sleep", pause)
        batch = Job.batch

        def cut_off(job, step, leaves):
            if step == 3 and not pauses and server.process.poll() is None:
                server.stop()
            return batch(job, step, leaves)

        monkeypatch.setattr(Job, "batch", cut_off)
        job = Job(model, Tokens(f"s3://{BUCKET}/t.npy", seq=8, vocab=256), Train(6, 4))
        samebits.train_reference(job, tmp_path / "run")
        assert len(pauses) >= 2
        calm, run = (samebits.committed_steps(tmp_path / name) for name in ("calm", "run"))
        assert [r.digest for r in run] == [r.digest for r in calm]
    finally:
        server.stop()
    monkeypatch.setattr(bucket, "_OUTAGE", 0)
    with pytest.raises(Unavailable, match=r"Can't read s3://runs/t\.npy"):
        job.data.read(np.array([200_000]))


@pytest.mark.slow
def test_a_wrong_name_or_key_is_refused(upload, monkeypatch):
    url = upload()
    with pytest.raises(Refused, match=f"No file matches {url}/t"):
        Tokens(f"{url}/t*.npy", seq=8, vocab=256)
    with pytest.raises(Refused, match="doesn't exist"):
        Tokens("s3://absent/t.npy", seq=8, vocab=256)
    with pytest.raises(Refused, match=f"No file matches {url}/a.jsonl"):
        samebits.prepare(f"{url}/a.jsonl", "unused.npy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another-dummy")
    with pytest.raises(Refused, match="denied access"):
        Tokens(f"{url}/t.npy", seq=8, vocab=256)


@pytest.mark.slow
def test_a_folder_in_a_bucket_is_neither_read_nor_written_as_a_file(tmp_path, upload):
    (tmp_path / "a.txt").write_text("Some text.")
    url = upload()
    with pytest.raises(Refused, match=f"{url} is a folder. Name the files"):
        samebits.prepare(f"{url}/", tmp_path / "a.npy")
    with pytest.raises(Refused, match=f"{url} is a folder. Name a file"):
        samebits.prepare(f"{url}/a.txt", url, overwrite=True)
    for folder in url, tmp_path:
        result = CliRunner().invoke(prepare.command, [f"{url}/a.txt", "--out", f"{folder}/new/"])
        assert "new/ is the name of a folder" in result.output
    assert list(map(str, find_anywhere(f"{url}/**"))) == [f"{url}/a.txt"]


@pytest.mark.slow
def test_a_run_trains_resumes_evaluates_and_replays_from_a_bucket(tmp_path, upload):
    np.save(tmp_path / "a.npy", TOKENS)
    np.save(tmp_path / "b.npy", 255 - TOKENS[:999])
    url, config = upload(), tmp_path / "job.toml"
    config.write_text(
        'model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 32, vocab = 256}\n'
        "train = {steps = 8, batch = 4}\neval = {every = 4, batches = 1}\n[data]\nseq = 8\n"
        f'held_out = 2\nsources.a = {{files = "{url}/a.npy", weight = 2}}\n'
        f'sources.b = {{files = "{url}/b.npy", weight = 1}}'
    )
    one, run = tmp_path / "one", tmp_path / "run"
    on_disk = {f"data.sources.{name}.files": f"{name}.npy" for name in "ab"}
    samebits.train_reference(config, one, overrides=on_disk)
    samebits.train(config, run, ranks=4, tp=2, hosts=2, until=3)
    samebits.train(config, run, ranks=3)
    ours, theirs = (list(samebits.committed_steps(name)) for name in (run, one))
    assert [(r.digest, r.eval_loss) for r in ours] == [(r.digest, r.eval_loss) for r in theirs]
    assert samebits.replay(run, ranks=2).ok
    assert samebits.evaluate(run, ranks=2).loss == ours[-1].eval_loss
    named = samebits.evaluate(run, f"{url}/b.npy", ranks=2)
    assert named == samebits.evaluate(run, tmp_path / "b.npy", ranks=2)
    config.write_text(config.read_text().partition("held_out")[0] + 'files = "b.npy"')
    samebits.train_reference(config, tmp_path / "plain")
    (tmp_path / "b.npy").rename(tmp_path / "moved.npy")
    line = [str(tmp_path / "plain"), "--ranks", "1", "--data", f"{url}/b.npy"]
    assert CliRunner().invoke(replay.command, line).exit_code == 0


ODD = "web[1]/t", "web1/t"  # As a pattern, the first name would match the second.


def test_patterns_match_in_a_bucket_as_on_a_disk(upload, tmp_path):
    for name in ("a", "b", ".old", "more/c", "more/.d", "more/deep/e", ".hidden/f", "[x]", *ODD):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        np.save(tmp_path / f"{name}.npy", TOKENS[:100])
    url = upload()
    patterns = "*.npy ** **/*.npy */*.npy .*.npy .*/* **/.*.npy [ab].npy ?.npy more//c.npy ./a.npy"
    for pattern in (*patterns.split(), "[x].npy", "more/**", "*/**/?.npy", f"{ODD[0]}.npy"):
        here = [str(path.relative_to(tmp_path)) for path in find_anywhere(pattern, tmp_path)]
        there = [str(path).removeprefix(f"{url}/") for path in find_anywhere(f"{url}/{pattern}")]
        assert there == here, pattern


@pytest.mark.slow
@pytest.mark.parametrize("first", ["disk", "bucket"])
def test_a_fork_knows_a_copy_in_or_from_a_bucket(tmp_path, upload, first):
    def job(folder, seq):
        model = Llama(LlamaConfig(vocab=256, dim=16, ffn=32, layers=1, heads=2))
        return Job(model, Tokens(f"{folder}/t.npy", seq=seq, vocab=256), Train(2, 2))

    np.save(tmp_path / "t.npy", TOKENS)
    old, new = (tmp_path, upload()) if first == "disk" else (upload(), tmp_path)
    samebits.train(job(old, 4), tmp_path / "run", ranks=1, until=1)
    with pytest.raises(Refused, match="rows would repeat"):
        samebits.fork(tmp_path / "run", job(new, 8), tmp_path / "fork")
    assert samebits.fork(tmp_path / "run", job(new, 4), tmp_path / "fork")[1] == []


@pytest.mark.parametrize("failure", [Rejected("403"), OSError("503")])
def test_an_outage_at_an_amendment_costs_only_time(tmp_path, upload, monkeypatch, failure):
    for name, part in zip("ab", np.split(TOKENS[:2000], 2), strict=True):
        np.save(tmp_path / name, part)
    (config := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", vocab = 256, dim = 8, ffn = 8, layers = 1, heads = 2}\n'
        'data = {files = "a.npy", seq = 4}\ntrain = {steps = 3, batch = 2}\n'
    )
    url = upload()
    samebits.train_reference(config, run := tmp_path / "run", until=1)
    samebits.amend(run, {"data.files": f"{url}/b.npy"}, step=3)
    client_class = needs.module("samebits.store.backends.bucket").Bucket
    pauses, listing = [], client_class.listing

    def out_for_ten_seconds(client, *place):
        if sum(pauses) < 10:
            raise failure
        return listing(client, *place)

    monkeypatch.setattr(bucket, "sleep", pauses.append)
    monkeypatch.setattr(bucket, "monotonic", lambda: sum(pauses))
    monkeypatch.setattr(client_class, "listing", out_for_ten_seconds)
    assert samebits.train_reference(config, run).reason == "finished"


@pytest.mark.parametrize("key", ["data.held_out", "held_out.v.files"])
def test_an_amendment_does_not_train_on_files_that_a_restart_held_out(tmp_path, upload, key):
    for name, part in zip(["a", "b", "b-val"], np.split(TOKENS[:3000], 3), strict=True):
        np.save(tmp_path / f"{name}.npy", part)
    url, config, run = upload(), tmp_path / "job.toml", tmp_path / "run"
    config.write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 256}\n'
        "train = {steps = 8, batch = 2}\n"
        'data = {seq = 8, sources.a = {files = "a.npy", weight = 1}}\n'
    )
    samebits.train_reference(config, run, until=1)
    samebits.train_reference(config, run, until=2, overrides={key: f"{url}/b-val.npy"})
    source = {"data.sources.b.files": f"{url}/b*.npy", "data.sources.b.weight": 1}
    with pytest.raises(Refused, match="among the training files"):
        samebits.amend(run, source)
    upload.client.delete("b-val.npy")
    samebits.amend(run, source)


@pytest.fixture
def shards(s3):  # noqa: F811
    """Eight token files. Gives a function that returns the prefixes that have been listed."""
    for number in range(8):
        np.save(file := io.BytesIO(), TOKENS[100 * number :][:100])
        s3.put(f"web/{number}.npy", file.getvalue())
    return lambda: [name for _, name in s3.requests if not name.endswith(".npy")]


def test_a_mixtures_sources_share_one_listing_with_each_other_and_with_ranks(tmp_path, shards):
    source = 'sources.s{0} = {{files = "s3://runs/web/{0}.npy", weight = 1}}\n'
    sources = "".join(map(source.format, range(8)))
    (config := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 256}\n'
        f"train = {{steps = 1, batch = 2}}\n[data]\nseq = 8\n{sources}"
    )
    for source in pickle.loads(pickle.dumps(load(config)[0].data)).sources.values():
        source.read(np.array([0]))
    assert shards() == ["web/0", "web/"]


def test_a_script_lists_no_whole_folder_for_each_of_its_files(shards):
    for number in range(8):
        Tokens(f"s3://runs/web/{number}.npy", seq=8, vocab=256)
    assert shards() == [f"web/{number}" for number in range(8)]
