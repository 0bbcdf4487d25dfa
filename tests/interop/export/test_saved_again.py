"""A tokenizer that was only saved again is still the run's."""

import json

import pytest

import samebits
from tests import needs
from tests.data.tokenizers import byte_level
from tests.interop.export.test_received import LLAMA, trained


@pytest.mark.slow
@pytest.mark.parametrize("data", ['kind = "text"\nfiles = "text.txt"', 'files = "tokens.npy"'])
def test_it_may_be_saved_again_but_gets_no_other_end_token(tmp_path, data):
    byte_level(folder := tmp_path / "tokenizer")
    transformers = needs.module("transformers")
    transformers.AutoTokenizer.from_pretrained(folder).save_pretrained(folder)
    settings = json.loads((path := folder / "tokenizer_config.json").read_text())
    path.write_text(json.dumps(settings | {"is_local": False}))  # as when it came from the hub
    run = trained(tmp_path, LLAMA, f'{data}\ntokenizer = "tokenizer"')
    before = samebits.generate(run, "The type", max_tokens=2, ranks=1)

    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)
    tokenizer("The type", truncation=True, max_length=2)  # Its files then keep that setting.
    tokenizer.save_pretrained(folder)
    assert samebits.generate(run, "The type", max_tokens=2, ranks=1) == before
    assert tmp_path / "out/tokenizer.json" in samebits.export(run, tmp_path / "out").files

    path.write_text(json.dumps(settings | {"eos_token": "e"}))
    with pytest.raises(samebits.Refused, match="has changed since the run began"):
        samebits.generate(run, "The type", max_tokens=2, ranks=1)
