"""Real hosts that differ in their ownership rule, release, held-out data or settings."""

import sys

import msgspec
import pytest

from samebits import job as jobs
from samebits.cluster.host.facts import terms_of
from samebits.cluster.protocol import messages as m
from samebits.store.log.entries import Generation
from samebits.zero.partition import Partition
from tests.cluster.real import CONFIG

PATCHED = """
import os, sys
os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the agent is a fork, and inherits the patch
import samebits.cli, samebits.zero.buckets
{}
samebits.cli.main(sys.argv[1:])
"""
OTHER_OWNERS = "samebits.zero.buckets.OWNER_ELEMENTS = 64"


def join_patched(run, patch, *arguments):
    line = ["join", str(CONFIG), "--run", run.url, "--ranks=2", "--address=127.0.0.1", *arguments]
    return run.adopt([sys.executable, "-c", PATCHED.format(patch), *line])


@pytest.mark.slow
def test_joiners_that_differ_are_each_refused_alone(run):
    run.join(2, "--tp=2", data__held_out=0)
    leader = run.goes_on().current.leader
    joiners = {
        "(OWNER_ELEMENTS): 65536 against 64": join_patched(run, OTHER_OWNERS),
        "samebits release": join_patched(run, "samebits.__version__ = '99'"),
        "layout.tp: 2 against 1": run.join(2, "--tp=1"),
        "cluster.timeout: 15 against 3": run.join(2, cluster__timeout=3),
        "checkpoint.every: 5 against 6": run.join(2, checkpoint__every=6),
    }
    for field, joiner in joiners.items():
        output = joiner.ends_with(2)
        assert field in output and leader in output and "Traceback" not in output
    assert run.goes_on().generation == 1
    run.stop()


def all_refused(run, hosts, field):
    for host in hosts:
        output = host.ends_with(2)
        assert field in output and "Between host" in output and "Traceback" not in output
    assert run.state.generation == 0


@pytest.mark.slow
@pytest.mark.parametrize(
    ("field", "first", "second"),
    [
        ("layout.tp", "--tp=1", "--tp=2"),
        ("eval.every", "--set=eval.every=100", "--set=eval.every=7"),  # one names the default
    ],
)
def test_starting_hosts_with_different_settings_are_all_refused(run, field, first, second):
    all_refused(run, [run.join(2, "--min-hosts=2", flag) for flag in (first, second)], field)


@pytest.mark.slow
def test_starting_hosts_with_different_ownership_are_all_refused(run):
    hosts = [run.join(2, "--min-hosts=2"), join_patched(run, OTHER_OWNERS, "--min-hosts=2")]
    all_refused(run, hosts, "shard ownership")


@pytest.mark.slow
@pytest.mark.parametrize("other", ["another set", "none"])
def test_starting_hosts_with_different_held_out_data_are_all_refused(run, tmp_path, other):
    for name in "abc":
        (tmp_path / f"{name}.txt").write_text(f"Some text about {name}. " * 200)
    data = {"data__kind": "text", "data__files": tmp_path / "a.txt"}
    second = {"data__held_out": tmp_path / "c.txt"} if other == "another set" else {}
    hosts = [
        run.join(1, "--min-hosts=2", **data, **held_out)
        for held_out in ({"data__held_out": tmp_path / "b.txt"}, second)
    ]
    all_refused(run, hosts, "held-out data")


@pytest.mark.slow
def test_a_degree_that_only_a_member_gave_is_the_jobs(run):
    leader = run.join(2, "--min-hosts=2", "--until=5")
    run.wait(lambda: "Waiting for more hosts" in leader.output, "the first host to lead")
    run.join(2, "--tp=1", "--until=5").ends_with(0)
    leader.ends_with(0)
    assert [generation.layout["tp"] for generation in run.entries(Generation)] == [1]  # 2 is faster
    run.check()


def test_a_time_out_counts_as_given_at_its_default_value_too():
    job, settings = jobs.load(CONFIG, ["cluster.timeout=15"])
    assert terms_of(job, settings, ["cluster.timeout"]).given["cluster.timeout"] == 15
    assert "cluster.timeout" not in terms_of(job, settings, ()).given


def test_another_rule_for_owners_shows_though_its_constants_are_the_same(monkeypatch):
    job, settings = jobs.load(CONFIG)
    before, cut = terms_of(job, settings, ()), Partition._cut
    monkeypatch.setattr(
        Partition, "_cut", lambda self, blocks, owners: cut(self, blocks, owners[::-1])
    )
    after = terms_of(job, settings, ())
    assert [key for key in before.facts if before.facts[key] != after.facts[key]] == [
        "shard ownership (fingerprint)"
    ]


def test_the_greeting_and_the_refusal_stay_readable_by_every_release():
    """These are as the first release sends them, and reads them."""
    header = {"sender": "a", "address": "10.0.0.1:1", "to": "b"}
    hello = msgspec.msgpack.encode({**header, "body": {"type": "Hello"}})
    assert msgspec.msgpack.decode(hello, type=m.Envelope).body.terms.protocol == "1"
    sent = msgspec.to_builtins(m.Envelope(**header, body=m.Dismiss.of(m.Failure("no", 2))))
    assert header.items() <= sent.items() and sent["body"]["type"] == "Dismiss"
    assert {"text": "no", "exit_code": 2}.items() <= sent["body"]["failure"].items()


@pytest.mark.slow
@pytest.mark.parametrize(("flags", "tp"), [(["--tp=1"], 1), ([], None)])
def test_a_host_without_a_config_follows_a_new_line(run, flags, tp):
    run.join(2, "--tp=2", "--until=2").ends_with(0)
    common = ["--min-hosts=2", "--until=4"]
    line = ["join", "--run", run.url, "--ranks=2", "--address=127.0.0.1", *common]
    alone = run.adopt([sys.executable, "-m", "samebits", *line])
    run.wait(lambda: "Waiting for more hosts" in alone.output, "the first host to lead")
    other = run.join(2, *common, *flags)
    run.wait(lambda: run.state.generation > 1 or "differ" in alone.output, "the hosts to meet")
    assert run.state.current.settings.get("layout.tp") == tp
    for host in alone, other:
        host.ends_with(0)
    run.check()
