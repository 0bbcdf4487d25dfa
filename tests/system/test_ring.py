import threading

import numpy as np

from samebits.system.ring import Ring


def test_messages_of_any_size_arrive_in_order_through_a_small_ring():
    random, ring = np.random.default_rng(0), Ring(64)
    messages = [random.bytes(size) for size in random.integers(0, 300, 200)]
    sender = threading.Thread(target=lambda: [ring.send(each) for each in messages])
    sender.start()
    assert [ring.receive() for _ in messages] == messages
    sender.join()
    assert ring.is_empty
