"""Large data under a real run: the hashes come from the store, and a change still stops the job."""

import os

import pytest

import samebits
from samebits.arithmetic.tree import Span
from samebits.data import chunks, sample_order
from samebits.errors import Refused
from tests.data.writers import patch

CONFIG = """
model = { kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 16, vocab = 300 }
data = { files = "tokens.bin", dtype = "uint16", seq = 8 }
train = { steps = 5, batch = 4 }
"""


@pytest.mark.slow
def test_a_changed_token_stops_a_resumed_run_before_its_step(tmp_path):
    config, tokens, run = (tmp_path / name for name in ("config.toml", "tokens.bin", "run"))
    config.write_text(CONFIG)
    tokens.touch()
    os.truncate(tokens, size := chunks.ALWAYS_READ + 2)
    samebits.train(config, run, ranks=2, until=2)
    assert len({name.partition(".")[0] for name in os.listdir(run / "hashes")}) == 1

    (last_row_of_step_4,) = sample_order(size // 16, 0, Span(15, 16))
    patch(tokens, offset := int(last_row_of_step_4) * 16 + 6, b"\7")
    with pytest.raises(Refused, match=r"tokens\.bin has changed since the run first read it"):
        samebits.train(config, run, ranks=3, hosts=2)
    assert len(samebits.committed_steps(run)) < 4

    patch(tokens, offset, b"\0")
    samebits.train(config, run, ranks=1)
    samebits.train_reference(config, tmp_path / "reference")
    ours, expected = (samebits.committed_steps(tmp_path / name) for name in ("run", "reference"))
    assert [step.digest for step in ours] == [step.digest for step in expected]
