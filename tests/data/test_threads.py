from concurrent.futures import ThreadPoolExecutor
from threading import Event

from threadpoolctl import threadpool_limits

from samebits.data.threads import one_thread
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
