import signal

import pytest

import samebits
from tests.inference.runs import Classifier, points


def test_the_reference_doesnt_return_after_a_signal_that_the_script_handles(tmp_path):
    heard = []
    signal.signal(signal.SIGTERM, lambda number, _: heard.append(number))
    job = samebits.Job(Classifier(), points(64, 0), samebits.Train(steps=50, batch=16))
    with pytest.raises(SystemExit) as stopped:
        samebits.train_reference(
            job, tmp_path, on_event=lambda _: signal.raise_signal(signal.SIGTERM)
        )
    assert heard == [signal.SIGTERM]
    assert (stopped.value.code, stopped.value.outcome.saved) == (75, 1)
