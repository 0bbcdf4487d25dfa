"""A recovery reads from its hosts what they still hold of the checkpoint."""

import os
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

import samebits
from samebits import job as jobs
from samebits.cli import status
from samebits.cluster.host import holding
from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Checkpoints, Evaluation
from samebits.layout.layout import Layout
from samebits.planning.choose import choose_layout
from samebits.planning.costs import checkpoint_bytes
from samebits.store import open_store
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Checkpoint
from samebits.system import local_disk, processes
from tests.cluster.real import CONFIG, ROOT, kill, ranks_of
from tests.processes import wait_for


def restart_in_a_save(run, meanwhile):
    """The next save has begun, so the committed checkpoint must be in the other slot."""
    launcher = run.train(2, 4, checkpoint__every=100)
    run.goes_on(2)
    run.arm("shard")
    caught = run.caught("shard")
    checkpoint = run.state.latest
    meanwhile(checkpoint, caught)
    kill(*ranks_of(launcher.pid)[:1], caught)
    run.release("shard")
    assert run.goes_on(2, after=1).generation == 2
    assert run.entries(Generation)[1].checkpoint == checkpoint
    run.stop()
    (loading,) = [entry.loading for entry in run.entries(Steps) if entry.loading]
    read = (loading.own + loading.peers + loading.store).nbytes
    assert read == checkpoint_bytes(jobs.load(CONFIG)[0].spec)
    assert f"Loaded step {checkpoint.step}: {loading.describe()}." in launcher.output
    assert samebits.status(run.url).loading == loading
    assert f"last load   {loading.describe()}" in CliRunner().invoke(status.command, run.url).output
    return loading


@pytest.mark.slow
def test_restarted_ranks_need_no_shard_from_the_store(run):
    def delete_shards(checkpoint, _):
        for shard in Path(run.url, checkpoint.folder).glob("*.shard"):
            shard.unlink()

    assert restart_in_a_save(run, delete_shards).store.nbytes == 0


@pytest.mark.slow
def test_nor_when_two_later_saves_wait_for_their_commits(run):
    def wait_for_the_second(checkpoint, _):
        shards = f"checkpoints/step-{checkpoint.step + 200:09d}*/*.shard"
        run.wait(lambda: len(list(Path(run.url).glob(shards))) == 3, "the other ranks' shards")

    assert restart_in_a_save(run, wait_for_the_second).store.nbytes == 0


@pytest.mark.slow
def test_a_copy_that_changed_in_memory_is_read_from_the_store(run):
    def flip(checkpoint, rank):
        flipped = 0
        for link in Path(f"/proc/{rank}/fd").iterdir():
            if os.readlink(link).endswith("(deleted)") and (data := link.read_bytes()).startswith(
                f"{checkpoint.folder}/rank".encode()
            ):
                with link.open("r+b") as file:
                    flipped += os.pwrite(file.fileno(), bytes([data[-1] ^ 1]), len(data) - 1)
        assert flipped

    assert restart_in_a_save(run, flip).store.nbytes > 0


class Host:
    """One of two, whose layout leaves `memory` and whose disk has `disk`, both in its parts."""

    def __init__(self, folder, monkeypatch, memory, disk=None):
        self.spec, self.store = jobs.load(CONFIG)[0].spec, open_store(folder)
        self.part, self.memory = checkpoint_bytes(self.spec) // 2, memory
        monkeypatch.setattr(holding, "_unused_memory", lambda *_: self.memory * self.part)
        monkeypatch.setattr(local_disk, "free_bytes", lambda _: disk * self.part)
        monkeypatch.setattr(local_disk, "unnamed_file", lambda: disk and processes.memory_file())
        self.slots = holding.new_slots()

    def start(self, step=None):
        layout, peers = Layout((1, 1), 1, (1, 1), 1), (Peer("a", "", (1,)), Peer("b", "", (1,)))
        saving = step and Checkpoint(step, 1, "", ""), 9, Checkpoints(), Evaluation()
        plan = GenerationPlan(1, peers, (1, 1), msgspec.to_builtins(layout), *saving, "")
        self.holding = holding.Holding(self.slots, self.spec, plan, layout, 0)

    def save(self, *steps):
        for step in steps:
            name = f"{Checkpoint(step, 1, '', '').folder}/shard"
            self.holding.for_next_save(self.store).create(name, [bytes(self.part)])
            wait_for(lambda: not any(slot._writer for slot in self.slots), "the copy")

    @property
    def steps(self):
        return {int(slot.folder.split("-")[1]) for slot in self.slots if slot.folder}


@pytest.mark.parametrize(
    ("memory", "disk", "held"),
    [
        (0.9, None, set()),
        (1.5, None, {3}),
        (2.5, None, {2, 3}),
        (0, 5, {2, 3}),
        (0, 3, {3}),
        (0, 1.8, set()),
    ],
)
def test_a_host_holds_only_the_saves_that_it_has_room_for(
    tmp_path, monkeypatch, memory, disk, held
):
    host = Host(tmp_path, monkeypatch, memory, disk)
    host.start()
    host.save(1, 2, 3)
    assert host.steps == held


def test_copies_serve_the_load_of_a_layout_that_has_no_room_for_them(tmp_path, monkeypatch):
    host = Host(tmp_path, monkeypatch, memory=1.5)
    host.start()
    host.save(1)
    host.memory = 0
    host.start(1)
    assert host.steps == {1}
    host.holding.after_load()
    assert not host.steps


def test_the_loaded_checkpoint_outlasts_the_next_save(tmp_path, monkeypatch):
    host = Host(tmp_path, monkeypatch, memory=0, disk=5)
    host.start()
    host.save(1, 2)
    host.start(1)
    host.holding.after_load()
    host.save(3)
    assert host.steps == {1, 3}


@pytest.mark.slow
@pytest.mark.parametrize("diskless", [False, True])
def test_only_a_host_without_a_disk_sets_memory_aside_for_its_shards(diskless):
    job, settings = jobs.load(ROOT / "benchmarks/target.toml", ["train.batch=30"])

    def unused(memory, diskless):
        peer = {"address": "", "ports": (1,) * 8, "cores": 8, "diskless": diskless}
        peers = [Peer(str(host), computer=str(host), memory=memory, **peer) for host in range(16)]
        layout = choose_layout(job.spec, host_shapes(peers), settings.layout)
        return holding._unused_memory(job.spec, layout, 0, memory)

    # Memory for moving rows comes in whole gradients. Hosts get just enough for the last one.
    memory = (48 << 30) - unused(48 << 30, diskless=False)
    room = unused(memory, diskless)
    assert (room >= checkpoint_bytes(job.spec) // 16) == diskless
    if diskless:
        rooms = [unused(gib << 30, diskless) for gib in range(32, 49, 2)]
        assert min(rooms) >= checkpoint_bytes(job.spec) // 16
