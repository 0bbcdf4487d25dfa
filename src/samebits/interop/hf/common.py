"""What the maps of all model families share."""

from collections.abc import Collection
from pathlib import Path
from typing import Any, NamedTuple

from samebits.config import Table
from samebits.errors import Refused

SPECIAL_TOKENS = ("bos_token_id", "eos_token_id", "pad_token_id")
NEEDS_CLASS = "needs_class"  # in exports of 0.4.0 that only the user's subclass computes
# Keys that say how to tokenize, generate or label, and change nothing that a model computes.
_INERT = (
    *("bos_token_id", "eos_token_id", "max_position_embeddings"),
    *("architectures", "dtype", "torch_dtype", "transformers_version", "transformers.js_config"),
    *("use_cache", "gradient_checkpointing", "return_dict", "torchscript", "use_bfloat16"),
    *("output_attentions", "output_hidden_states", "output_past", "chunk_size_feed_forward"),
    *("id2label", "label2id", "num_labels", "problem_type", "finetuning_task"),
    *("task_specific_params", "tokenizer_class", "unk_token_id", "sep_token_id"),
    *("do_sample", "max_length", "temperature", "top_k", "top_p", "unsloth_version"),
)


class Place(NamedTuple):
    """Where one of our parameters lies in a published tensor."""

    tensor: str
    transposed: bool = False
    part: int = 0  # of the tensor's last axis, which is cut into `parts`
    parts: int = 1


def require_no_own_class(keys: Table, path: Path, ignore: Collection[str]) -> None:
    if keys.get(NEEDS_CLASS) and NEEDS_CLASS not in ignore:
        raise Refused(
            f"{path} is for the class {keys[NEEDS_CLASS]}, whose logits are not those of its base "
            "class. Load it with that class, and give it to from_torch. To take the weights for "
            f'the base class, set model.ignore = ["{NEEDS_CLASS}"].'
        )


class ConfigJson:
    """The keys of a `config.json`. Each must be taken by name, or `finish` refuses it."""

    def __init__(self, keys: Table, path: Path, ignore: Collection[str] = ()) -> None:
        require_no_own_class(keys, path, ignore)
        self._keys = {
            key: value
            for key, value in keys.items()
            if not (key in _INERT or key in ignore or key.startswith("_"))
        }
        self._path = path

    def __contains__(self, key: str) -> bool:
        return key in self._keys

    def take(self, key: str, default: Any = ...) -> Any:
        value = self._keys.pop(key, None)
        if value is None and default is ...:
            raise Refused(f"{self._path} has no {key}.")
        return default if value is None else value

    def only(self, key: str, *supported: Any) -> Any:
        """The value of `key`, which must be one of `supported`. The first is its default."""
        value = self.take(key, supported[0])
        if value not in supported:
            raise self.refusal(key, value, f"Supported: {', '.join(map(repr, supported))}.")
        return value

    def skip(self, *keys: str) -> None:
        for key in keys:
            self._keys.pop(key, None)

    def within(self, key: str) -> "ConfigJson":
        """The settings in a nested table."""
        table = self.take(key, {})
        if not isinstance(table, dict):
            raise self.refusal(key, table, "It must be a table.")
        return ConfigJson(table, self._path)

    def finish(self) -> None:
        for key, value in self._keys.items():
            if value is not None:
                advice = f'If it changes nothing, remove it or set model.ignore = ["{key}"].'
                raise self.refusal(key, value, advice)

    def refusal(self, key: str, value: object, advice: str) -> Refused:
        return Refused(f"{self._path} sets {key} = {value!r}, which is not supported. {advice}")
