"""A published model that we have no native code for, by way of transformers."""

import importlib
from pathlib import Path
from typing import Any

from samebits.arithmetic import random
from samebits.config import Table
from samebits.errors import Refused
from samebits.models.arrays import FromArrays
from samebits.models.pytorch.model import Imported, from_torch
from samebits.models.vocabulary import grown


def libraries(refusal: Refused) -> tuple[Any, Any]:
    """PyTorch and transformers, or the refusal of the native models if either is missing."""
    try:
        return importlib.import_module("torch"), importlib.import_module("transformers")
    except ImportError:
        raise Refused(f"{refusal} For others, run: pip install 'samebits[torch]'") from None


def load(
    torch: Any, transformers: Any, folder: Path, origin: Table, keys: Table
) -> tuple[Imported, FromArrays]:
    """`keys` replace those of `config.json`. With `num_labels` the model is a classifier."""
    keys = dict(keys)
    splits, vocab = keys.pop("splits", None), keys.pop("vocab", None)
    try:
        config, unknown = transformers.AutoConfig.from_pretrained(
            folder, return_unused_kwargs=True, trust_remote_code=False, **keys
        )
        if strange := unknown.keys() & keys.keys():
            raise Refused(f"model.{min(strange)} is no setting of {type(config).__name__}.")
        named = getattr(transformers, (config.architectures or [""])[0], None)
        kind = named or transformers.AutoModelForCausalLM
        if "num_labels" in keys:
            kind = transformers.AutoModelForSequenceClassification
        module, report = kind.from_pretrained(
            folder,
            config=config,
            dtype=torch.float32,
            use_safetensors=True,
            output_loading_info=True,
        )
    except (OSError, ValueError, RuntimeError) as error:
        reason = str(error).strip().partition("\n")[0]
        raise Refused(f"transformers can't load {origin['pretrained']}: {reason}") from error
    deviation = getattr(config, "initializer_range", 0.02)
    for name, parameter in module.named_parameters():
        if name in report["missing_keys"] and parameter.ndim > 1:  # PyTorch's draws differ by host.
            draws = random.normal(0, name, 0, 0, parameter.numel()).reshape(parameter.shape)
            parameter.data = torch.from_numpy(draws * deviation)
    shapes = {name: parameter.shape for name, parameter in module.named_parameters()}
    if vocab is not None:
        _grow(torch, module, vocab)
    model, weights = from_torch(module.train(), splits=splits)
    weights.origin = origin
    resized = {name for name, value in module.named_parameters() if value.shape != shapes[name]}
    weights.new_tensors = resized | set(report["missing_keys"])
    return model, weights


def _grow(torch: Any, module: Any, vocab: object) -> None:
    known = len(module.get_input_embeddings().weight)
    if not isinstance(vocab, int) or not known <= vocab < 2**31:
        raise Refused(f"model.vocab must be at least the published {known}, not {vocab!r}.")
    module.resize_token_embeddings(vocab, mean_resizing=False)
    for layer in filter(None, (module.get_input_embeddings(), module.get_output_embeddings())):
        for parameter in layer.parameters():
            parameter.data = torch.from_numpy(grown(parameter.data[:known].numpy(), vocab))
