from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from threadpoolctl import threadpool_limits

from samebits.data import as_dataset
from samebits.data.threads import one_thread
from tests import needs
from tests.frozen.callers_rows import Hashed


def test_a_thread_that_ends_its_read_leaves_the_limit_to_another():
    second_began, first_ended = Event(), Event()

    def second():
        with one_thread():
            second_began.set()
            first_ended.wait(60)
            return Hashed()[0]["x"][1]

    with threadpool_limits(2, "blas"), ThreadPoolExecutor(1) as pool:
        with one_thread():
            threads = pool.submit(second)
            second_began.wait(0.5)  # It may have to wait for its turn.
        first_ended.set()
        assert threads.result() == 1


@pytest.mark.parametrize("own", [None, 1, 2])
def test_a_thread_gets_its_count_of_pytorchs_back_after_a_read_beside_another(own):
    torch = needs.module("torch")

    def read():
        with one_thread():
            return torch.get_num_threads()

    before = torch.get_num_threads()
    try:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(threadpool_limits, 4, "openmp").result()  # as on a machine of four cores
            if own:
                pool.submit(lambda: (torch.get_num_threads(), torch.set_num_threads(own))).result()
            torch.set_num_threads(3)
            with one_thread():
                assert pool.submit(read).result() == 1
            assert pool.submit(torch.get_num_threads).result() == (own or 3)
            assert torch.get_num_threads() == 3
    finally:
        torch.set_num_threads(before)


def test_so_does_one_that_first_uses_it_for_a_new_datasets_first_row():
    torch = needs.module("torch")

    class Rows(list):
        def __getitem__(self, index):
            return {"x": [torch.get_num_threads()]}

    before = torch.get_num_threads()
    try:
        with ThreadPoolExecutor(1) as pool:
            pool.submit(threadpool_limits, 4, "openmp").result()
            torch.set_num_threads(3)
            with one_thread():
                pool.submit(as_dataset, Rows([0])).result()
            assert pool.submit(torch.get_num_threads).result() == 3
    finally:
        torch.set_num_threads(before)
