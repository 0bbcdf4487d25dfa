import numpy as np
import pytest

import samebits
from samebits import nn


class Tied(nn.Module):
    def __init__(self):
        self.embed = nn.Embedding(20, 64)
        self.up, self.down = nn.ColumnLinear(64, 128), nn.RowLinear(128, 64)
        self.head = nn.ColumnLinear(64, 20, padded=True)
        self.down.weight = self.up.weight

    def forward(self, batch):
        x = self.down(nn.gelu(self.up(self.embed(batch["inputs"]))))
        return nn.cross_entropy(self.head(x), batch["targets"])


@pytest.mark.slow
@pytest.mark.parametrize("tp", [1, 2])
def test_int8_generation_tells_a_square_slice_from_its_transpose(tmp_path, tp):
    rows = np.random.default_rng(0).integers(20, size=(8, 4))
    train = samebits.Train(steps=1, batch=4, precision="int8", max_tp=2)
    samebits.train_reference(
        samebits.Job(Tied(), {"inputs": rows, "targets": rows}, train), tmp_path
    )
    wanted = samebits.predict(tmp_path, {"inputs": rows[:1]}, ranks=1)[0, 2:3]
    prompts = [rows[0, :3].tolist()]
    (found,) = samebits.generate(tmp_path, prompts, max_tokens=1, logits=True, ranks=tp, tp=tp)
    assert found.logits.tobytes() == wanted.tobytes()
