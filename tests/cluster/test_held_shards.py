"""A recovery reads from memory what its hosts still hold of the checkpoint, if they have room."""

import os
from pathlib import Path

import msgspec
import pytest

from samebits import job as jobs
from samebits.cluster.host import holding
from samebits.cluster.protocol.messages import GenerationPlan, Peer
from samebits.config import Checkpoints, Evaluation
from samebits.layout.costs import checkpoint_bytes
from samebits.layout.layout import Layout
from samebits.store import Checkpoint, Generation, open_store
from samebits.store.held import HeldFiles
from tests.cluster.real import CONFIG, kill, ranks_of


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


def test_restarted_ranks_need_no_shard_from_the_store(run):
    def delete_shards(checkpoint, _):
        for shard in Path(run.url, checkpoint.folder).glob("*.shard"):
            shard.unlink()

    restart_in_a_save(run, delete_shards)


def test_a_copy_that_changed_in_memory_is_read_from_the_store(run):
    def flip(checkpoint, rank):
        flipped = 0
        for link in Path(f"/proc/{rank}/fd").iterdir():
            if "memfd:" in os.readlink(link) and (data := link.read_bytes()).startswith(
                f"{checkpoint.folder}/rank".encode()
            ):
                with link.open("r+b") as file:
                    flipped += os.pwrite(file.fileno(), bytes([data[-1] ^ 1]), len(data) - 1)
        assert flipped

    restart_in_a_save(run, flip)


@pytest.mark.parametrize(("room", "held"), [(0.9, set()), (1.5, {3}), (2.5, {2, 3})])
def test_a_host_holds_only_the_saves_that_it_has_room_for(tmp_path, monkeypatch, room, held):
    spec, store = jobs.load(CONFIG)[0].spec, open_store(tmp_path)
    layout, part = Layout((1, 1), 1, (1, 1), 1), checkpoint_bytes(spec) // 2
    monkeypatch.setattr(holding, "_unused_memory", lambda *_: room * part)
    folders = {step: Checkpoint(step, 1, "", "").folder for step in (1, 2, 3)}
    peers = (Peer("a", "", (1,)), Peer("b", "", (1,)))
    saving = None, 9, Checkpoints(), Evaluation()
    plan = GenerationPlan(1, peers, (1, 1), msgspec.to_builtins(layout), *saving, "")
    slots = [HeldFiles(), HeldFiles()]
    ours = holding.Holding(slots, spec, plan, layout, 0)
    for folder in folders.values():
        ours.for_next_save(store).create(f"{folder}/shard", [bytes(part)])
    assert {slot.folder for slot in slots} - {""} == {folders[step] for step in held}
