"""An edit needs its class even if the code names a type of 16 bits."""

import pytest

from tests import needs
from tests.exporting.test_wrapped import DATA, llama
from tests.models.pytorch.test_check import job_of

torch = needs.module("torch")


@pytest.mark.parametrize("named", [None, torch.bfloat16])
def test_an_edit_that_casts_to_16_bits_needs_its_class(named):
    class Norm(torch.nn.RMSNorm):
        def forward(self, x):
            return (2 * super().forward(x).float()).to(named or x.dtype)

    plain = llama()
    module = type("Own", (type(plain),), {})(plain.config)
    module.model.norm = Norm(plain.config.hidden_size, eps=1e-6)
    assert "needs_class" in job_of(module.bfloat16(), DATA).sources["transformers"]
