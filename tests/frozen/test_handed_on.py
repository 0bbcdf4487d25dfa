"""What a stored run and its adapter hand on keeps its meaning."""

from samebits.data.text.tokenizer import load_tokenizer
from samebits.models.trained import lineage
from samebits.sources import Sources
from samebits.store.log.run_log import RunLog
from tests.data.tokenizers import byte_level
from tests.frozen.handed_on import STORED


def test_the_adapter_has_the_length_of_its_rows():
    assert lineage.of_folder(STORED / "adapter", "adapter") == Sources(context_length=8)


def test_the_run_generates_as_its_lost_base_did(tmp_path):
    byte_level(tmp_path / "own")
    sources, tokenizer = RunLog.open(STORED / "run").sources(), load_tokenizer(tmp_path / "own")
    assert lineage.lacking_generation(sources, tokenizer) == {"eos_token_id": [0], "top_k": 3}
