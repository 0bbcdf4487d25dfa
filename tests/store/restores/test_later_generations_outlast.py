"""No increment is built on one of a later generation."""

from types import SimpleNamespace

from samebits.store import open_store
from samebits.store.checkpoints import deletion as sweep


def increment(step, generation):
    name = f"checkpoints/step-{step:09}-gen-{generation:06}-sums"
    return SimpleNamespace(name=name, folder=name, step=step, generation=generation, base=(1, 1))


def test_an_increment_without_its_manifest_keeps_no_later_generation_s_files(tmp_path):
    store = open_store(tmp_path)
    earlier, damaged, later = increment(2, 1), increment(4, 1), increment(3, 2)
    for name in "log/000000/000000000.json", f"{damaged.name}/run.json":
        store.create(name, [b"{}"])
    state = SimpleNamespace(damaged=[damaged])
    assert sweep._chain_of(store, state, damaged, [earlier, later]) == [earlier.name]
