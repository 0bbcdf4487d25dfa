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


def test_a_reader_that_comes_only_when_woken_gets_each_message_and_what_follows_it():
    random, ring, woken = np.random.default_rng(0), Ring(128), threading.Semaphore(0)
    sent = [tuple(map(random.bytes, sizes)) for sizes in random.integers(0, 200, (200, 2))]
    sender = threading.Thread(
        target=lambda: [ring.send(each, woken.release, more) for each, more in sent], daemon=True
    )
    sender.start()
    for message, more in sent:
        assert woken.acquire(timeout=60) and ring.receive() == message
        ring.read_into(out := np.empty(len(more), np.uint8))
        assert out.tobytes() == more
