"""Hosts that start, join, leave and disagree, and strangers at their ports."""

import os
import signal
import socket
import stat
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits.store.log.entries import Generation
from samebits.transport import frames
from samebits.transport.addresses import Address
from tests import needs
from tests.cluster.real import CONFIG, agent_of, reference_digest, session
from tests.processes import alive, descendants, wait_for
from tests.store.servers import environment_for

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("whom", ["launcher", "every process"])
def test_a_signal_stops_at_a_steps_end_and_loses_nothing(run, number, whom):
    launcher = run.train(2, 4, checkpoint__every=100000)
    run.wait(lambda: run.state.step, "a step")
    (os.kill if whom == "launcher" else os.killpg)(launcher.pid, number)
    output, state = launcher.ends_with(75), run.state
    assert f"Stopped at step {state.step}. Step {state.step} is saved." in output
    assert "Traceback" not in output
    run.train(1, 3, "--until", state.step + 3).ends_with(0)
    run.check()
    assert run.redid_nothing()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("command", ["train", "join"])
def test_signals_that_go_on_until_the_exit_dont_change_its_code(run, command, number):
    launcher = run.train(1, 2) if command == "train" else run.join(2)
    run.wait(lambda: run.state.step, "a step")
    while launcher.poll() is None:
        launcher.send_signal(number)
        time.sleep(0.001)
    output = launcher.ends_with(75)
    assert "Stopped at step" in output and "Traceback" not in output


@pytest.mark.parametrize(
    ("number", "code"), [(signal.SIGTERM, -signal.SIGTERM), (signal.SIGINT, 1)]
)
def test_a_signal_doesnt_wait_for_a_silent_bucket_before_the_job(
    run, tmp_path, monkeypatch, number, code
):
    needs.module("obstore")
    tokens = tmp_path / "tokens.npy"  # so large that its hashes are looked up in the store
    np.lib.format.open_memmap(tokens, "w+", np.uint16, (1 << 28,))
    run.url = "s3://runs/a"
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(60)
        for name, value in environment_for(silent.getsockname()[1]).items():
            monkeypatch.setenv(name, value)
        launcher = run.join(1, data__kind="tokens", data__files=tokens)
        with silent.accept()[0]:
            launcher.send_signal(number)
            assert launcher.wait(30) == code


CALLER = """
import sys, threading, samebits
if sys.argv[3] == "with threads":  # Such a caller, a notebook for one, starts a new interpreter.
    threading.Thread(target=threading.Event().wait, daemon=True).start()
try:
    print("returned", samebits.train(sys.argv[1], sys.argv[2], ranks=2).saved)
except KeyboardInterrupt as interrupted:
    print("raised", interrupted.outcome.saved)
except samebits.Stopped as stopped:
    print("stopped", stopped.outcome.saved)
    raise
"""


@pytest.mark.parametrize("caller", ["alone", "with threads"])
@pytest.mark.parametrize(
    ("number", "end", "code"),
    [
        (signal.SIGINT, "raised", 0),
        (signal.SIGTERM, "stopped", 75),
        (signal.SIGHUP, "stopped", 75),
        (signal.SIGUSR2, "stopped", 75),
    ],
)
def test_the_api_saves_and_then_raises_after_a_signal(run, caller, number, end, code):
    script = run.adopt([sys.executable, "-c", CALLER, str(CONFIG), run.url, caller])
    run.wait(lambda: run.state.step, "a step")
    script.send_signal(number)
    assert script.ends_with(code) == f"{end} {run.state.step}\n"
    assert run.state.latest.step == run.state.step


def test_hosts_of_any_size_come_and_go_and_lose_no_step(run):
    first = run.join(2)
    run.goes_on(1)
    second, _ = run.join(1), run.join(4)
    run.goes_on(3)
    for leaving, left in ((second, 2), (first, 1)):  # the leader last
        leaving.terminate()
        leaving.ends_with(75)
        run.goes_on(left)
    run.join(3)
    run.goes_on(2)
    run.stop()
    assert run.redid_nothing()


def test_hosts_wait_for_min_hosts_and_can_be_stopped_meanwhile(run):
    alone = run.join(1, "--min-hosts=2")
    run.wait(lambda: "Waiting for more hosts" in alone.output, "the notice")
    alone.send_signal(signal.SIGINT)
    alone.ends_with(75)
    for host in [run.join(1, "--min-hosts=2", "--until=7") for _ in range(2)]:
        host.ends_with(0)
    assert [len(generation.hosts) for generation in run.entries(Generation)] == [2]
    run.check()


def test_the_first_host_back_resumes_though_its_ranks_make_no_tp_group(run):
    for host in [run.join(1, "--tp=2", "--min-hosts=2", "--until=5") for _ in range(2)]:
        host.ends_with(0)
    assert "can't form groups of 2" in run.train(1, 1, "--tp=2", "--until=10").ends_with(2)
    run.join(1, "--tp=2", "--until=10").ends_with(0)
    run.check()


def test_the_same_job_started_twice_leaves_one_history(run):
    twins = [run.train(2, 2, "--until=150") for _ in range(2)]
    for twin in twins:
        assert "Step 150 is saved" in twin.ends_with(0)
    run.check()


def test_a_host_with_another_spec_is_refused_alone(run):
    run.join(2)
    run.goes_on()
    output = run.join(2, train__seed=5).ends_with(2)
    assert "train.seed" in output and "Traceback" not in output
    assert run.goes_on().generation == 1
    run.stop()


def test_hosts_that_start_with_different_specs_are_all_refused(run):
    hosts = [run.join(2, "--min-hosts=3", train__seed=seed) for seed in (0, 0, 5)]
    for host in hosts:
        output = host.ends_with(2)
        assert "train.seed" in output and "Traceback" not in output
    assert run.state.step == 0


def listening(pids):
    """The addresses that these processes listen on."""
    inodes = set()
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(OSError):
            inodes.add(os.readlink(path))
    tables = [Path(f"/proc/net/{name}") for name in ("tcp", "tcp6")]
    rows = [line.split() for t in tables if t.exists() for line in t.read_text().splitlines()]
    pairs = [row[1].split(":") for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in inodes]
    return [
        Address(".".join(map(str, bytes.fromhex(ip)[::-1])), int(port, 16)) for ip, port in pairs
    ]


def test_train_listens_on_loopback_and_strangers_there_get_and_disturb_nothing(run):
    launcher = run.train(2, 4)
    run.goes_on()
    addresses = listening(session(launcher.pid))
    assert [address.ip for address in addresses] == ["127.0.0.1"] * 6
    huge = bytes(frames.Cipher(frames.Keys().sending).encrypt_record([bytes(24) + b"\xff" * 8]))
    with ExitStack() as stack:
        noisy = []
        for address in addresses:
            for _ in range(20):
                stack.enter_context(socket.create_connection(address))
            for noise in (os.urandom(1 << 20), huge * 2, b"GET / HTTP/1.1\r\n\r\n" * 4):
                noisy.append(stack.enter_context(socket.create_connection(address, 60)))
                with suppress(ConnectionError):
                    noisy[-1].sendall(noise)
        for sock in noisy:  # Noise that is shorter than a proof is hung up on after a time-out.
            with suppress(ConnectionError):
                assert sock.recv(1) == b""
        assert run.goes_on().generation == 1
    run.stop()


def test_a_secret_file_stays_out_of_the_store_and_keeps_other_hosts_out(run, tmp_path):
    secret = "correct horse battery staple"
    files = {
        "unix": f"{secret}\n",
        "windows": f"\ufeff{secret}\r\n",
        "wrong": secret * 2,
        "short": "x",
    }
    for name, text in files.items():
        (tmp_path / name).write_bytes(text.encode())
    run.join(1, "--secret-file", tmp_path / "unix")
    run.join(1, "--secret-file", tmp_path / "windows")
    generation = run.goes_on(2).generation
    assert "another secret file" in run.join(1, "--secret-file", tmp_path / "wrong").ends_with(2)
    assert "must hold 16 to" in run.join(1, "--secret-file", tmp_path / "short").ends_with(2)
    assert "give it with --secret-file" in run.join(1).ends_with(2)
    assert run.goes_on(2).generation == generation
    run.stop()
    stored = [path for path in Path(run.url).rglob("*") if path.is_file()]
    assert not any(secret.encode() in path.read_bytes() for path in stored)


def test_a_secret_made_in_the_store_is_for_its_owner_alone(run):
    run.train(1, 1, "--until=1").ends_with(0)
    assert stat.S_IMODE(Path(run.url, "cluster/secret").stat().st_mode) == 0o600


def test_a_damaged_checkpoint_is_named_and_all_fall_back_together(run):
    run.train(1, 3, "--until=10").ends_with(0)
    shard = max(Path(run.url, run.state.latest.folder).glob("*.shard"))
    shard.write_bytes(shard.read_bytes()[:-1])
    assert shard.name in run.train(2, 4, "--until=15").ends_with(0)
    assert run.entries(Generation)[-1].checkpoint.step == 5
    run.check()


def test_hosts_find_each_other_and_recover_through_a_bucket(run, s3_url):
    run.url = s3_url
    run.train(3, 3)
    os.kill(agent_of(run.goes_on(3).current.leader), signal.SIGKILL)
    run.goes_on(2)
    run.stop()


SCRIPT = """
import os, sys
{preamble}
import samebits

print("the script runs once")
caller = os.getpid()

def on_step(record):
    print("step", record.step, record.digest, os.getpid() == caller)

for until, hosts in ((3, 1), (6, 2)):
    outcome = samebits.train(*sys.argv[1:], ranks=2, hosts=hosts, until=until, on_step=on_step)
    print(outcome.saved, outcome.reason)
"""


@pytest.mark.parametrize("library", ["torch", "obstore"])
def test_a_script_needs_no_main_guard_whatever_it_has_used(run, tmp_path, library):
    needs.module(library)
    use = {
        "torch": "import torch; torch.set_flush_denormal(True); torch.eye(999).exp()",
        "obstore": "import obstore.store; obstore.store.MemoryStore().put('a', b'')",
    }
    script = tmp_path / "script.py"
    script.write_text(SCRIPT.format(preamble=use[library]))
    lines = run.adopt([sys.executable, script, CONFIG, run.url]).ends_with(0).splitlines()
    steps = [f"step {step} {reference_digest(step)} True" for step in range(1, 7)]
    assert lines == ["the script runs once", *steps[:3], "3 until", *steps[3:], "6 until"]


def test_a_callback_that_raises_ends_the_job_and_leaves_no_process(run):
    def on_step(record):
        family.update(descendants(os.getpid()).keys() - before)
        raise KeyError(record.step)

    before, family = descendants(os.getpid()).keys(), set()
    with pytest.raises(KeyError, match="1"):
        samebits.train(CONFIG, run.url, ranks=2, hosts=2, on_step=on_step)
    assert len(family) >= 6
    wait_for(lambda: not any(map(alive, family)), "every process to end", 5)


def test_a_named_port_is_the_agents_and_the_next_are_its_ranks(run):
    ip = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"  # so that these ports are free
    host = run.start("join", "--ranks=2", f"--address={ip}:7000")
    run.goes_on()
    assert sorted(listening(session(host.pid))) == [(ip, port) for port in (7000, 7001, 7002)]
    output = run.start("join", "--ranks=2", f"--address={ip}:7000").ends_with(2)
    assert f"Can't listen on {ip}:700" in output and "Traceback" not in output
    run.stop()
