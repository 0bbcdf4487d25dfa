"""The API from a real Jupyter kernel, which has threads, an event loop and no main file."""

import pytest

from tests import needs

CELLS = [
    "import torch; table = torch.eye(64).cumsum(0) @ torch.ones(64, 8) / 64",
    """
import samebits
from samebits import nn

class Rows(torch.utils.data.Dataset):
    def __len__(self):
        return len(table)

    def __getitem__(self, index):
        return table[index], index % 3

class Model(nn.Sequential):
    def forward(self, batch):
        return nn.cross_entropy(super().forward(batch["inputs"]), batch["targets"])

model = Model(nn.ColumnLinear(8, 16), nn.RowLinear(16, 3))
job = samebits.Job(model, Rows(), samebits.Train(steps=3, batch=8))
""",
    "_ = samebits.train(job, 'many', ranks=4, tp=2, on_step=lambda step: print(step.digest))",
    "_ = samebits.train_reference(job, 'one', on_step=lambda step: print(step.digest))",
]


@pytest.mark.slow
def test_a_notebook_that_has_used_pytorch_trains_as_the_reference_does(tmp_path):
    *_, formats, client = map(needs.module, ("torch", "ipykernel", "nbformat.v4", "nbclient"))
    notebook = formats.new_notebook(cells=list(map(formats.new_code_cell, CELLS)))
    client.NotebookClient(notebook, startup_timeout=300).execute(cwd=tmp_path)
    many, one = ("".join(each.text for each in cell.outputs) for cell in notebook.cells[2:])
    assert many == one and len(one.split()) == 3
