"""What owners do about flipped bits, wrong hosts, slow saves, and files that are gone."""

import threading
from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.errors import Diverged
from samebits.fleet import transfers as t
from samebits.fleet.host import acquire, update
from samebits.fleet.host.acquire import ChainDamaged, MissedHash
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.totals import Total
from samebits.fleet.weight_coding import Rows
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import manifest_name, read_manifest
from samebits.store.checkpoints.shards import Draft, check_shard
from tests.fleet.host.owners import Fleet, Recorded
from tests.fleet.host.test_owner import JOBS, STEPS, check_every_checkpoint
from tests.store.writer import flip

pytestmark = pytest.mark.slow
MATRIX = "blocks.0.mlp.up.weight"


@cache
def recorded(name="tied"):
    return Recorded(JOBS[name](), STEPS)


def matrix():
    return next(shard for shard in recorded().shards if shard.info.name == MATRIX)


def is_of_a_full_save(name):
    return name.endswith(".shard") and "-sums/" not in name and "step-000000000" not in name


class HeldSaves:
    """No file of a full save reaches the store until they are `let_go`. It notes reads of sums."""

    def __init__(self, fleet):
        self._gate, self.read = threading.Event(), []
        self.let_go, fleet.around = self._gate.set, self._around

    def _around(self, method, name, call):
        if method == "create" and is_of_a_full_save(name):
            self._gate.wait()
        if method == "read_into" and "-sums/" in name:
            self.read.append(name)
        return call()


@pytest.mark.parametrize("slot", range(5))
def test_a_bit_that_flips_in_any_array_of_the_state_is_never_committed(slot, tmp_path):
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        fleet.held(matrix().number)._state.arrays[slot].view(np.uint32)[-1, -1] ^= 1
        with pytest.raises(Diverged, match=f"{MATRIX} changed in memory"):
            fleet.go_on()
        assert fleet.log.state.step == 2


def test_a_flip_in_a_frozen_shard_is_found_in_the_next_step(tmp_path):
    with Fleet(reference := recorded("lora"), tmp_path) as fleet:
        fleet.stop_at(1)
        frozen = next(shard for shard in reference.shards if not shard.info.trainable)
        fleet.held(frozen.number)._state.data[0] ^= 1
        with pytest.raises(Diverged, match="changed in memory"):
            fleet.go_on()
        assert fleet.log.state.step == 1


@pytest.mark.parametrize("use", ["save", "hand over", "serve"])
def test_a_flipped_state_is_not_saved_handed_over_or_served(use, tmp_path):
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        shard = matrix()
        fleet.held(shard.number)._state.arrays[2].view(np.uint32)[0, 0] ^= 1 << 30
        with pytest.raises(Diverged, match="changed in memory"):
            if use == "save":
                fleet.table.begin_save()
                fleet.finish_saves()
            elif use == "hand over":
                fleet.owner_of(shard.number).leaves_at = fleet.now
                fleet.loop.run(lambda: len(fleet.hosts) < 3)
            else:
                rows = Rows(np.empty(shard.shape, np.uint16), np.empty(shard.shape[0], np.float32))
                fleet.fetch(shard.number, 3, None, rows)
        assert fleet.saved == [0]


def test_a_state_that_changed_on_its_way_to_an_heir_is_rebuilt(tmp_path, monkeypatch):
    def spoiled(*arguments, real=acquire.piece_of):
        return [piece ^ 1 for piece in real(*arguments)]

    monkeypatch.setattr(acquire, "piece_of", spoiled)
    with Fleet(recorded(), tmp_path, save_every=100) as fleet:
        fleet.stop_at(2)
        store = HeldSaves(fleet)
        fleet.hosts["h1"].leaves_at = fleet.now
        fleet.go_on()
        assert store.read


def test_an_heir_takes_frames_while_its_state_is_on_the_way(tmp_path, monkeypatch):
    """Otherwise a leaver that is killed before its last state is out loses all its leaves."""

    def held_back(*arguments, real=acquire.piece_of):
        let_go.wait()
        return real(*arguments)

    def has_the_total(held):
        return held.awaits and any(x.is_whole for id, x in held._totals.items() if id.step == 3)

    let_go = threading.Event()
    monkeypatch.setattr(acquire, "piece_of", held_back)
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        number, leaver = matrix().number, fleet.owner_of(matrix().number)
        leaver.leaves_at = fleet.now
        fleet.loop.run(
            lambda: all(x.table.roster.owners[number].donor for x in fleet.hosts.values())
        )
        fleet.table.until = 3
        fleet.loop.run(lambda: has_the_total(fleet.held(number)))
        fleet.kill(leaver.name)
        let_go.set()
        fleet.go_on()


def test_an_heir_that_misses_the_committed_hash_says_so(tmp_path, monkeypatch):
    def wrong(spec, info, decision, arrays, *rest, real=update.optimizer.update):
        real(spec, info, decision, arrays, *rest)
        if info.name == MATRIX:
            arrays[0].view(np.uint32)[0, 0] ^= 1

    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        monkeypatch.setattr(update.optimizer, "update", wrong)
        fleet.kill(fleet.owner_of(matrix().number).name)
        with pytest.raises(MissedHash, match=f"{MATRIX} after step 2 is not the committed one"):
            fleet.go_on()
        assert fleet.log.state.step == 2


@pytest.mark.parametrize("change", ["none", "loss", "notice"])
def test_steps_go_on_during_a_full_save_and_an_heir_writes_the_rest(change, tmp_path):
    with Fleet(recorded(), tmp_path) as fleet:
        store = HeldSaves(fleet)
        fleet.stop_at(5)
        if change == "loss":
            fleet.kill("h1")
        elif change == "notice":
            fleet.hosts["h1"].leaves_at = fleet.now
        fleet.go_on()
        assert fleet.saved == [0] and len(fleet.hosts) == 3 - (change != "none")
        store.let_go()
        fleet.finish_saves()
        assert fleet.saved == [0, 3, 6]
        assert bool(store.read) == (change == "loss")
        check_every_checkpoint(fleet)


@pytest.mark.parametrize("is_intact", [True, False])
def test_a_hand_over_brings_the_intact_totals_of_a_step_under_way(is_intact, tmp_path, monkeypatch):
    def spoiled(total, real=Total.as_frame):
        frame, code = real(total)
        return frame, code[:-1] + b"\1"

    if not is_intact:
        monkeypatch.setattr(Total, "as_frame", spoiled)
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        number, (first, _) = matrix().number, fleet.hosts["h1"].table.commit.open
        made = (make(first.id) for make in fleet.reference.frames[3, 1, 0])
        frame, payload = next(each for each in made if each[0].shard == number)
        answers, donor = [], fleet.owner_of(number)

        def ask(request_of, payload):
            del answers[:]
            while not answers or isinstance(answers[-1], t.Later):
                asked, host = len(answers), fleet.owner_of(number)
                request = request_of(host.table.roster.owners[number].tenure)
                host.ask(host.name, request, payload, lambda answer, _: answers.append(answer))
                fleet.loop.run(lambda asked=asked: len(answers) > asked)
            return answers[-1]

        assert ask(lambda tenure: t.Deliver(tenure, frame), payload) == t.Done()
        terms = (*frame.terms, frame.terms[0]._replace(leaf=1))
        parcel = replace(frame, terms=terms)
        assert ask(lambda tenure: t.Deliver(tenure, parcel), payload) == t.Lacking(terms[1:])
        donor.leaves_at = fleet.now
        fleet.loop.run(lambda: donor.name not in fleet.hosts)
        fleet.stop_at(2)
        lacking = t.Lacking(terms[1:] if is_intact else terms)
        assert ask(lambda at: t.Offer(at, first.id, number, terms), b"") == lacking
        fleet.go_on()


def test_a_rebuild_has_one_array_for_all_steps_on_its_way(tmp_path, monkeypatch):
    def for_rebuilding(memory, nbytes, real=Memory.for_rebuilding):
        arrays.append(nbytes)
        return real(memory, nbytes)

    arrays = []
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        assert len(fleet.chain) == 3
        lost = fleet.owner_of(matrix().number)
        owned = sum(fleet.owner_of(shard.number) is lost for shard in recorded().shards)
        monkeypatch.setattr(Memory, "for_rebuilding", for_rebuilding)
        fleet.kill(lost.name)
        fleet.go_on()
    assert len(arrays) == owned


@pytest.mark.parametrize("part", range(3))
def test_an_heir_names_the_damaged_part_of_its_chain(part, tmp_path):
    with Fleet(recorded(), tmp_path) as fleet:
        fleet.stop_at(2)
        (file,) = Path(tmp_path, fleet.chain[part].folder).glob(f"{matrix().number:05d}-*")
        flip(file, 100)
        fleet.kill(fleet.owner_of(matrix().number).name)
        with pytest.raises(ChainDamaged, match=file.name) as raised:
            fleet.go_on()
        assert raised.value.part == fleet.chain[part]


def test_a_chain_that_is_deleted_during_a_rebuild_is_no_damage(tmp_path):
    def around(method, name, call):
        if "step-000000000" in name:
            is_reading.set()
            is_deleted.wait()
        return call()

    is_reading, is_deleted = threading.Event(), threading.Event()
    with Fleet(recorded(), tmp_path, save_every=100) as fleet:
        fleet.stop_at(2)
        fleet.table.begin_save()
        whole_save, fleet.table.whole_save = fleet.table.whole_save, lambda: None
        fleet.loop.run(whole_save)
        fleet.around = around
        fleet.kill("h1")
        fleet.loop.run(is_reading.is_set)
        fleet.table.whole_save = whole_save
        fleet.finish_saves()
        assert not list(tmp_path.glob("checkpoints/step-000000000*"))
        is_deleted.set()
        fleet.go_on()


def test_two_owners_may_store_other_bytes_for_one_shard(tmp_path):
    store, drafts = open_store(tmp_path), [Draft([(0, [code])]) for code in (b"a", b"b", b"a")]
    files = [draft.write_by_checksum(store, 1, 1, 0, 0, has_sums=True) for draft in drafts]
    assert files[0] == files[2] != files[1]
    for file in files:
        check_shard(store, file)


@pytest.mark.parametrize("uncapped", [True, False])
@pytest.mark.parametrize("name", ["lora", "tied"])
def test_owners_go_on_from_what_the_reference_saved(name, uncapped, tmp_path):
    job = JOBS[name]()
    job = job.with_spec(replace(job.spec, uncapped_sums=uncapped))
    samebits.train_reference(job, tmp_path, until=2)
    frozen = set(tmp_path.glob("checkpoints/frozen/*"))
    with Fleet(Recorded(job, 7), tmp_path) as fleet:
        fleet.run_to(4)
        fleet.kill("h2")
        fleet.go_on()
        fleet.finish_saves()
        check_every_checkpoint(fleet)
        files = read_manifest(fleet.store, fleet.chain[0]).shards
    assert {tmp_path / file.name for file in files if file.frozen} == frozen
    assert bool(frozen) == (name == "lora")


def test_frozen_weights_are_saved_though_the_bases_manifest_is_damaged(tmp_path):
    with Fleet(recorded("lora"), tmp_path) as fleet:
        fleet.stop_at(2)
        flip(tmp_path / manifest_name(fleet.chain[0]), 10)
        fleet.table.begin_save()
        fleet.finish_saves()
        assert fleet.chain[0].step == 2
        assert any(file.frozen for file in read_manifest(fleet.store, fleet.chain[0]).shards)
        CheckpointReader(fleet.store, fleet.job.spec, fleet.chain[0]).check()


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_state_comes_in_pieces_or_else_from_the_store(is_whole, tmp_path, monkeypatch):
    def some(state, request, real=acquire.piece_of):
        starts.add(request.start)
        return real(state, request) if is_whole or not request.start else []

    starts = set()
    monkeypatch.setattr(acquire, "PIECE_BYTES", 5000)
    monkeypatch.setattr(acquire, "piece_of", some)
    with Fleet(recorded(), tmp_path, save_every=100) as fleet:
        fleet.stop_at(2)
        store = HeldSaves(fleet)
        fleet.hosts["h1"].leaves_at = fleet.now
        fleet.go_on()
        assert len(starts) > 1 and bool(store.read) != is_whole
