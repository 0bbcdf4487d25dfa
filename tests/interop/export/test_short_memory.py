"""Where memory is short, transformers computes from files, and the comparison still decides."""

import pytest

import samebits
from samebits.interop.export.comparison import Comparison
from samebits.system import machine
from tests.interop.export.modules import assert_refused, config_of, entropy, llama, subclass, train
from tests.interop.pytorch.modules import small


@pytest.fixture(autouse=True)
def short_memory(monkeypatch):
    run_stock, used_files = Comparison._run_stock, []

    def with_no_memory(self, folder, *rest):
        with monkeypatch.context() as patch:
            patch.setattr(machine, "available_memory", lambda: 0)
            run_stock(self, folder, *rest)
        used_files.append((folder / "parameters").exists())

    monkeypatch.setattr("samebits.interop.export.comparison._VALUES_AT_ONCE", 1)
    monkeypatch.setattr(Comparison, "_run_stock", with_no_memory)
    yield
    assert used_files and all(used_files)


@pytest.mark.slow
@pytest.mark.parametrize(("family", "dtype"), [("gpt2", "float32"), ("mixtral", "bfloat16")])
def test_tied_weights_and_fused_experts_pass(tmp_path, family, dtype):
    module = small(family, num_key_value_heads=2)
    samebits.export(train(module, tmp_path / "run"), tmp_path / "out", dtype=dtype)
    assert config_of(tmp_path / "out")["architectures"] == [type(module).__name__]


@pytest.mark.slow
def test_an_edit_is_refused(tmp_path):
    def forward(self, input_ids, labels):
        return entropy(self.base(input_ids).logits.tanh(), labels)

    assert_refused(subclass(llama(), forward), tmp_path)
