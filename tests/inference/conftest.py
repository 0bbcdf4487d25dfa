import pytest

import samebits
from tests.data.tokenizers import byte_level
from tests.inference.runs import config
from tests.models.folders import saved


@pytest.fixture(scope="session", params=["llama-fp32", "llama-bf16", "gpt2-fp32"])
def run(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    samebits.train_reference(config(folder, *request.param.split("-")), folder / "run")
    return folder / "run"


@pytest.fixture(scope="session")
def published(tmp_path_factory):
    folder = saved(tmp_path_factory.mktemp("published"), "qwen2")
    byte_level(folder)
    return folder
