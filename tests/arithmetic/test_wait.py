import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.arithmetic import wait

PLAYER = """
import sys, numpy as np
from samebits.arithmetic import wait
words = np.memmap(sys.argv[1], np.uint32)
for turn in range(int(sys.argv[2]), 400, 2):
    while (seen := wait.load(words, 0)) != turn:
        wait.wait(words, 0, seen, 10, 1e6)
    words[1] += turn
    wait.store(words, 0, turn + 1)
    wait.wake(words, 0)
"""


def test_two_processes_take_turns_and_lose_no_wake(tmp_path):
    words = np.memmap(tmp_path / "words", np.uint32, "w+", shape=2)
    players = [subprocess.Popen([sys.executable, "-c", PLAYER, words.filename, n]) for n in "01"]
    try:
        assert [player.wait(300) for player in players] == [0, 0]
    finally:
        for player in players:
            player.kill()
    assert words.tolist() == [400, sum(range(400))]


def test_wait_times_out_and_lets_other_threads_run():
    words = np.zeros(1, np.uint32)
    assert wait.wait(words, 0, 0, 100, 0.01) == 0
    with ThreadPoolExecutor(1) as pool:
        waiter = pool.submit(wait.wait, words, 0, 0, 0, 300)
        assert wait.add(words, 0, -1) == 2**32 - 1
        wait.wake(words, 0)
        assert waiter.result() == 2**32 - 1
    assert wait.add(words, 0, 3) == 2


def test_bad_words_are_refused():
    for index in (-1, 2):
        with pytest.raises(IndexError):
            wait.store(np.zeros(2, np.uint32), index, 1)
    with pytest.raises(ValueError, match="uint32"):
        wait.load(np.zeros(8, np.uint8), 0)
