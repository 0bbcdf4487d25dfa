import json
import math
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits.cli import main
from samebits.inference import splitting
from samebits.inference.opening import open_model
from samebits.inference.scratch import Results
from samebits.inference.weights import load_weights
from samebits.store import open_store
from samebits.transport.addresses import LOOPBACK, Address
from tests.inference.hosts import Hosts, output, resume, wait_until_paused
from tests.inference.runs import SEQ, classifier_run, config, points
from tests.store.servers import minio, s3_url  # noqa: F401

SAMPLED = "--max-tokens", 14, "--temperature", 0.9, "--seed", 3, "--threads", 1


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("across")
    samebits.train_reference(config(folder, precision="int8"), folder / "run")
    return folder / "run"


@pytest.fixture(scope="module")
def texts(tmp_path_factory):
    """Most are short, and a few are a hundred times as long."""
    rng, path = np.random.default_rng(0), tmp_path_factory.mktemp("texts") / "texts.jsonl"
    lengths = [400 if number % 9 == 0 else 4 for number in range(150)]
    lines = [{"text": "".join(rng.choice(list("abc de"), length))} for length in lengths]
    path.write_text("\n".join(map(json.dumps, lines)))
    return path


@pytest.fixture
def hosts():
    yield (hosts := Hosts())
    hosts.close()


def alone(*command):
    done = CliRunner().invoke(main, [*map(str, command), "--ranks", "1"], catch_exceptions=False)
    assert done.exit_code == 0, done.output
    return done.stdout


def parts_in(scratch):
    return sorted(scratch.glob("results/*/done/[0-9]*"))


@pytest.mark.slow
@pytest.mark.parametrize("command", ["eval", "score"])
def test_rows_outlive_a_killed_and_a_paused_host(model, texts, hosts, tmp_path, command):
    line = command, model, texts, "--json", "--threads", 1
    shared = *line, "--scratch", tmp_path
    output(hosts.start(*shared, "--ranks", 1, fault="KILL"), -signal.SIGKILL)
    wait_until_paused(paused := hosts.start(*shared, "--ranks", 1, fault="STOP"))
    assert len(list(tmp_path.glob("results/*/taken/*"))) == 2
    assert not parts_in(tmp_path)
    others = [hosts.start(*shared, "--ranks", ranks) for ranks in (1, 2)]
    expected = alone(*line)
    assert [output(host) for host in others] == [expected] * 2
    assert len(parts_in(tmp_path)) > 3
    resume(paused)
    assert output(paused) == expected


@pytest.mark.slow
@pytest.mark.parametrize("command", ["eval", "generate"])
def test_hosts_meet_in_a_bucket(model, hosts, s3_url, command):  # noqa: F811
    line, own = (command, model), ()
    if command == "generate":
        line, own = (*line, "The", *SAMPLED), ("--tp", 3, "--address", "127.0.0.1")
    started = [hosts.start(*line, *own, "--scratch", s3_url) for _ in range(3)]
    assert [output(host) for host in started] == [alone(*line)] * 3


@pytest.mark.slow
def test_a_late_host_computes_only_what_is_missing_or_damaged(model, tmp_path):
    rows = {
        name: np.arange(70 * SEQ).reshape(70, SEQ) % n
        for name, n in [("inputs", 7), ("targets", 9)]
    }
    expected, reads = samebits.score(model, rows, greedy=True), []

    def again():
        return samebits.score(
            model, rows, greedy=True, scratch=tmp_path, on_read=lambda *read: reads.append(read)
        )

    assert again() == expected
    assert reads[-1][0] == reads[-1][1]
    reads.clear()
    assert again() == expected
    assert not reads
    first, second, third, *rest = parts_in(tmp_path)
    first.write_bytes(second.read_bytes())
    second.write_bytes(second.read_bytes()[:-1])
    third.unlink()
    kept = [path.stat().st_mtime_ns for path in rest]
    assert again() == expected
    assert [path.stat().st_mtime_ns for path in rest] == kept


@pytest.mark.slow
def test_a_users_own_model_is_evaluated_in_a_scratch_store(tmp_path):
    run, data = classifier_run(tmp_path), points(203, 1)
    assert samebits.evaluate(run, data, scratch=tmp_path / "s") == samebits.evaluate(run, data)


class Stated:
    fingerprint = "the same for all rows"

    def __init__(self, fields):
        self.fields = fields

    def __len__(self):
        return len(self.fields["x"])

    def __getitem__(self, row):
        return {name: values[row] for name, values in self.fields.items()}


@pytest.mark.slow
@pytest.mark.parametrize("mixed", [False, True])
def test_a_scratch_store_never_answers_for_a_row_that_has_changed(tmp_path, mixed):
    def evaluate():
        data = samebits.Mixture(a=(Stated(fields), 1)) if mixed else Stated(fields)
        return samebits.evaluate(run, data, ranks=1, scratch=tmp_path / "s")

    run, fields = classifier_run(tmp_path), points(203, 1)
    assert evaluate() == evaluate()
    fields["x"][101] += 1
    with pytest.raises(samebits.Refused, match="differs in its evaluated data"):
        evaluate()


@pytest.mark.slow
def test_other_work_is_refused_by_what_differs(model, tmp_path):
    samebits.score(model, ["one", "two"], scratch=tmp_path)
    files = sorted(tmp_path.rglob("*"))
    for what, items, options in [
        ("items", ["one", "too"], {}),
        ("step", ["one", "two"], {"step": 10}),
        ("precision", ["one", "two"], {"precision": "fp32"}),
        ("greedy", ["one", "two"], {"greedy": True}),
    ]:
        with pytest.raises(samebits.Refused, match=f"differs in its {what}"):
            samebits.score(model, items, scratch=tmp_path, **options)
    with pytest.raises(samebits.Refused, match="differs in its command"):
        samebits.evaluate(model, scratch=tmp_path)
    assert sorted(tmp_path.rglob("*")) == files


@pytest.mark.slow
def test_published_weights_are_known_by_their_bytes(published, tmp_path):
    folders = [tmp_path / name for name in ("first", "copy", "edited")]
    for folder in folders:
        shutil.copytree(published, folder)
    with open(folders[2] / "model.safetensors", "r+b") as file:
        file.seek(-4, 2)
        file.write(bytes(4))
    found = [samebits.score(x, [[1, 2, 3]], scratch=tmp_path / "s") for x in folders[:2]]
    assert found == [samebits.score(folders[0], [[1, 2, 3]])] * 2
    with pytest.raises(samebits.Refused, match="differs in its weights"):
        samebits.score(folders[2], [[1, 2, 3]], scratch=tmp_path / "s")


def test_results_keep_every_bit_and_hosts_that_disagree_are_found_out(tmp_path):
    results = Results(open_store(tmp_path), "results/a")
    value = (1 << 200) + 1, -math.inf, -0.0, math.nan, 0.1
    for _ in range(2):
        results.put("part", value)
    assert repr(results.get("part", tuple[int, float, float, float, float])) == repr(value)
    with pytest.raises(samebits.Diverged, match="different results"):
        results.put("part", (0, *value[1:]))
    with pytest.raises(samebits.Diverged):
        results.require_no_dispute()


@pytest.mark.slow
def test_bad_input_is_refused_before_anything_is_written(model, tmp_path):
    for message, options in [
        ("2 or more, as --tp", {}),
        ("leave out --ranks", {"tp": 2, "ranks": 2}),
        ("can't split evenly", {"tp": 5}),
        ("not `logits`", {"tp": 3, "logits": True}),
        ("max_tokens must be at least 1", {"tp": 3, "max_tokens": 0}),
        ("the port must be", {"tp": 3, "address": "127.0.0.1:x"}),
        ("outside", {"tp": 3, "scratch": model / "scratch"}),
        ("--address is for", {"address": "127.0.0.1", "scratch": None}),
    ]:
        with pytest.raises(samebits.Refused, match=message):
            samebits.generate(model, "a", **{"scratch": tmp_path / "s"} | options)
    with pytest.raises(samebits.Refused, match="Leave out --tp"):
        samebits.evaluate(model, scratch=tmp_path / "s", tp=3)
    with pytest.raises(samebits.Refused, match="holds a run"):
        samebits.score(shutil.copytree(model, tmp_path / "copy"), [[1, 2]], scratch=model)
    assert not (tmp_path / "s").exists()
    assert not (model / "scratch").exists()


@pytest.mark.slow
def test_a_host_reads_and_holds_only_its_own_rows(model):
    trained, asked = open_model(model), []

    def read(name, start, stop):
        asked.append((name, stop - start))
        return trained.weights.read(name, start, stop)

    whole, source = load_weights(trained.graph, trained.weights, 1), SimpleNamespace(read=read)
    groups = [SimpleNamespace(size=3, index=index) for index in range(3)]
    parts = [load_weights(trained.graph, source, 1, hosts=group) for group in groups]
    for info in trained.graph.parameters:
        rows = sum(count for name, count in asked if name == info.name)
        assert rows == (info.rows if info.split else 3 * info.rows)
        held = b"".join(part[info.name].tobytes() for part in parts)
        assert held == whole[info.name].tobytes() * (1 if info.split else 3)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["KILL", "STOP"])
def test_a_split_model_outlives_a_host_and_streams_each_token_once(model, hosts, tmp_path, fault):
    line = "generate", model, "The module", *SAMPLED
    shared = *line, "--scratch", tmp_path, "--tp", 3, "--address", "127.0.0.1"
    lost = hosts.start(*shared, fault=fault)
    others = [hosts.start(*shared, fault="hasty" if fault == "STOP" else "none") for _ in range(2)]
    if fault == "KILL":
        output(lost, -signal.SIGKILL)
    else:
        wait_until_paused(lost)
    assert not list(tmp_path.glob("results/*/result"))
    others.append(hosts.start(*shared))
    expected = alone(*line)
    assert [output(host) for host in others] == [expected] * 3
    assert list(tmp_path.glob("results/*/at-work"))
    if fault == "STOP":
        resume(lost)
        assert output(lost) == expected


@pytest.mark.slow
def test_hosts_get_past_one_that_gave_up_waiting(model, hosts, tmp_path):
    prompts = ["a", "a much longer prompt", "a"]
    options = {"max_tokens": 14, "temperature": 0.9, "seed": 3, "threads": 1}
    line = "generate", model, *prompts, *SAMPLED, "--scratch", tmp_path, "--tp", 3
    line = *line, "--address", "127.0.0.1"
    assert "Only 1 of 3 hosts came" in output(hosts.start(*line, fault="lonely"), 75)
    for host in [hosts.start(*line) for _ in range(3)]:
        output(host)
    late, expected = [], []
    completions = samebits.generate(
        model,
        prompts,
        scratch=tmp_path,
        tp=3,
        address="127.0.0.1",
        on_token=lambda *told: late.append(told),
        **options,
    )
    assert completions == samebits.generate(
        model, prompts, ranks=1, on_token=lambda *told: expected.append(told), **options
    )
    assert late == expected


def test_a_spare_leaves_only_ten_minutes_after_the_last_group_has_died(tmp_path, monkeypatch):
    results = Results(open_store(tmp_path), "results")
    split = splitting.Split(results, None, None, 2, 1, None, splitting.PATIENCE)
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)

    def sleep(seconds):
        """A minute passes between the spare's looks. For an hour, the group beats once in each."""
        if seconds > 1:
            raise InterruptedError
        clock.now += 60
        if clock.now <= 3600:
            with suppress(InterruptedError):
                splitting._keep_spares(split)

    clock.sleep = sleep
    monkeypatch.setattr(splitting, "time", clock)
    with pytest.raises(samebits.Unavailable, match="hosts came"):
        splitting._hosts(split, 2, lambda _: None)
    assert clock.now == 3600 + 660


def test_each_host_of_a_split_model_has_a_key_that_no_store_holds(tmp_path, monkeypatch):
    def keys_of_a_host(_):
        results = Results(open_store(tmp_path), "results")
        split = splitting.Split(results, None, None, 2, 1, Address(LOOPBACK, 0), splitting.PATIENCE)
        return splitting._join(split, lambda _: None).keys

    def mesh(loop, rank, listener, *_, keys=None, **options):
        loop.close()
        listener.close()
        return SimpleNamespace(keys=keys, fail=None)

    monkeypatch.setattr(splitting, "Mesh", mesh)
    monkeypatch.setattr(splitting.processes, "in_background", lambda *_: None)
    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(keys_of_a_host, range(2))
    assert first.public == second.public and len(set(first.public)) == 2
    assert {first.pair.public, second.pair.public} == set(first.public)
    stored = b"".join(file.read_bytes() for file in tmp_path.rglob("*") if file.is_file())
    for private in first.pair._private, second.pair._private:
        assert private not in stored and private.hex().encode() not in stored


@pytest.mark.parametrize("first_try", [[1, 2], [1, 9]])
def test_tokens_that_a_lost_group_showed_must_be_those_of_the_result(
    tmp_path, monkeypatch, first_try
):
    results, shown = Results(open_store(tmp_path), "results"), []
    split = splitting.Split(results, None, None, 2, 1, None, splitting.PATIENCE)

    def lose_a_peer(*_, on_message, **options):
        for message in enumerate(first_try):
            on_message(message)
        results.put("result", ([1, 2, 3], "done"))
        raise splitting.PeerLost(1, "it was killed")

    monkeypatch.setattr(splitting, "run_ranks", lose_a_peer)
    run = partial(splitting.run_split, split, None, tuple[list[int], str], shown.append, None)
    if first_try == [1, 2]:
        assert (run(), shown) == ("done", [1, 2, 3])
    else:
        with pytest.raises(samebits.Diverged, match="different tokens"):
            run()
