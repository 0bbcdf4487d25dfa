"""One host checks for all, and its failure or its death leaves none unchecked."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from samebits.errors import Refused
from samebits.store import once, open_store
from samebits.store.once import check_once, finish_in_turns
from tests.processes import PATIENCE


def hurry_the_first_turn(monkeypatch):
    """Only the dead host's turn times out soon, so a slow disk can't end a live one's."""
    passes = once._passes

    def passes_in_time(store, name, _):
        return passes(store, name, 0.05 if name.endswith(".0") else PATIENCE)

    monkeypatch.setattr(once, "_passes", passes_in_time)


@pytest.mark.slow
def test_hosts_wait_for_the_first_even_past_the_time_out(tmp_path):
    checked, store = [], open_store(tmp_path)

    def check():
        threading.Event().wait(3)
        checked.append(True)

    def host(_):
        check_once(store, "check", 2.0, check)
        return len(checked)

    with ThreadPoolExecutor(4) as hosts:
        assert list(hosts.map(host, range(4))) == [1] * 4


def test_a_failure_is_found_again_by_each_host_until_it_is_mended(tmp_path):
    def check():
        raise Refused("It differs.")

    store = open_store(tmp_path)
    for _ in range(2):
        with pytest.raises(Refused, match="It differs"):
            check_once(store, "check", 60.0, check)
    check_once(store, "check", 60.0, lambda: None)
    check_once(store, "check", 60.0, check)


def test_a_host_that_died_in_its_check_is_not_waited_for(tmp_path):
    checked, store = [], open_store(tmp_path)
    store.create("check", [b"3"])
    check_once(store, "check", 0.05, lambda: checked.append(True))
    assert checked


@pytest.mark.parametrize("left", [b"3", b"failed", b"passed"])
def test_a_single_host_takes_over_work_that_another_left_undone(left, tmp_path, monkeypatch):
    hurry_the_first_turn(monkeypatch)
    done, store = [], open_store(tmp_path)
    store.create("copy.0", [left])

    def work():
        threading.Event().wait(0.3)
        done.append(True)

    def host(_):
        finish_in_turns(store, "copy", 2.0, work, lambda: bool(done))
        return len(done)

    with ThreadPoolExecutor(4) as hosts:
        assert list(hosts.map(host, range(4))) == [1] * 4
