"""A published model that we have no native code for, by way of transformers."""

import importlib
import re
import tempfile
import warnings
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from samebits.config import Table
from samebits.data import hub
from samebits.errors import Refused
from samebits.interop.hf.common import require_no_own_class
from samebits.interop.hf.folder import CONFIG
from samebits.interop.hf.load import INDEX, WEIGHTS, adapter_beside, link_outside, weight_files
from samebits.interop.hf.settings import TIED, text_settings
from samebits.interop.hf.tensors import TYPES, read_header
from samebits.interop.pytorch.model import Imported, from_torch
from samebits.interop.pytorch.published_config import with_keys
from samebits.interop.pytorch.transformers_models import config_of
from samebits.models.arrays import QUANTIZED, FromArrays, drawn
from samebits.models.lazy_arrays import are_too_large_to_hold, arrays_in, lazy_values, unread_state
from samebits.models.places import HEAD
from samebits.models.vocabulary import grown
from samebits.text import first_few

_ADVICE = "Check that its config.json belongs to them"
_OPTIONS = {
    "dtype": "float32",
    "use_safetensors": True,
    "trust_remote_code": False,
    "output_loading_info": True,
    "ignore_mismatched_sizes": True,  # They are refused by name.
}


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
    from samebits.interop.pytorch.eager import ONE_AT_A_TIME

    # transformers patches PyTorch while it loads, and what is made in inference mode can't train.
    with ONE_AT_A_TIME, torch.inference_mode(False):
        return _load(torch, transformers, folder, origin, keys)


def _load(
    torch: Any, transformers: Any, folder: Path, origin: Table, keys: Table
) -> tuple[Imported, FromArrays]:
    require_no_own_class(hub.read_json(folder / CONFIG), folder / CONFIG, origin.get("ignore", ()))
    keys = dict(keys)
    splits, vocab = keys.pop("splits", None), keys.pop("vocab", None)
    balancing = {name: keys.pop(name, 0.0) for name in ("balancing_loss", "bias_rate")}
    try:
        with _checked_files(folder) as checked:
            as_published = transformers.AutoConfig.from_pretrained(checked, trust_remote_code=False)
            written = as_published.get_config_dict(checked)[0]
            config = with_keys(as_published, written, keys)
            kind = _class_of(transformers, config, keys)
            read = partial(_from_pretrained, torch, folder=folder, checked=checked)
            if _is_for_the_text(kind, config):
                module, report = _text_model(transformers, kind, config, as_published, read)
                as_published = as_published.text_config
                as_published.architectures = [kind.__name__]
            else:
                module, report = read(kind, config)
    except (OSError, ValueError, RuntimeError, TypeError, LookupError) as error:
        reason = str(error).strip().partition("\n")[0]
        raise Refused(f"transformers can't load {origin['pretrained']}: {reason}") from error
    _require_same_shapes(report, origin)
    _require_floats(module, folder)
    _tie_as_asked(module, origin)
    config = module.config
    module.config.name_or_path = module.name_or_path = str(folder)
    deviations = {}
    for name, parameter in module.named_parameters():
        if name in report["missing_keys"] and parameter.ndim > 1:  # PyTorch's draws differ by host.
            deviations[name] = getattr(config, "initializer_range", 0.02)
            values = drawn(0, name, parameter.numel(), deviations[name])
            parameter.data = torch.from_numpy(values.reshape(parameter.shape))
    shapes = {name: parameter.shape for name, parameter in module.named_parameters()}
    if vocab is not None:
        _grow(torch, module, vocab)
    model, weights = from_torch(module.train(), splits=splits, **balancing)
    model.origin = weights.origin = origin
    weights.loaded_config = config_of(module)
    resized = {name for name, value in module.named_parameters() if value.shape != shapes[name]}
    weights.deviations = deviations
    weights.drawn = set(report["missing_keys"])
    weights.new_tensors = resized | weights.drawn
    weights.ambiguity = adapter_beside(folder, origin)
    weights.flaw = link_outside(folder)
    if report["missing_keys"] or report["unexpected_keys"]:
        with torch.device("meta"):
            published = _published_model(transformers, module, as_published)
            body = type(module)(as_published).base_model
        weights.absent = _absent(published, body, module, report, origin)
        weights.lacking_buffers = _absent_buffers(published, module, report, origin)
        weights.flaw = weights.flaw or _left_over(published, report, origin)
    return model, weights


def _from_pretrained(torch: Any, kind: Any, config: Any, folder: Path, checked: Path) -> Any:
    """The module and transformers' report. A large one's parameters stay in the files."""
    from samebits.interop.pytorch.lazy_tensors import LazyTensor

    arrays = {name: x for file in weight_files(folder) for name, x in arrays_in(file).items()}
    if not are_too_large_to_hold(arrays.values()):
        return _loaded(kind, checked, config=config)
    if hasattr(kind, "from_config"):  # An Auto class loads only from a folder.
        with torch.device("meta"):
            empty = kind.from_config(config, dtype=torch.float32, trust_remote_code=False)
        kind, config = type(empty), empty.config
    tensors = {name: LazyTensor.of(array) for name, array in arrays.items()}
    return _loaded(kind, None, config=config, state_dict=tensors)


def _loaded(kind: Any, folder: Path | None, **given: Any) -> tuple[Any, Table]:
    from samebits.interop.pytorch.lazy_tensors import keep_only_parameters_lazy
    from samebits.interop.pytorch.own_draws import OwnDraws

    with OwnDraws():
        module, report = kind.from_pretrained(folder, **given, **_OPTIONS)
    if any(map(lazy_values, module.parameters())):
        keep_only_parameters_lazy(module)
    return module, report


def _is_for_the_text(kind: Any, config: Any) -> bool:
    """Whether `kind` is a class for the text model alone, and `config` is multimodal."""
    return getattr(kind, "config_class", ...) is type(getattr(config, "text_config", None))


def _text_model(
    transformers: Any, kind: Any, config: Any, as_published: Any, read: Callable[[Any, Any], Any]
) -> Any:
    """Takes it out of the multimodal model, since only that one knows the folder's names."""
    named = _named_class(transformers, as_published)
    if not named or _is_for_the_text(named, config):
        return read(kind, config.text_config)
    whole, found = read(named, config)
    every = unread_state(whole)
    text = next(f"{name}." for name, x in whole.named_modules() if x is whole.get_decoder())
    names = {x: x.replace(text, f"{kind.base_model_prefix}.", 1) for x in every}
    given = [x for x in every.keys() - found["missing_keys"] if x.startswith(text) or x == HEAD]
    tensors = {names[name]: every[name].detach() for name in given}
    is_tied = whole.get_output_embeddings().weight is whole.get_input_embeddings().weight
    setattr(config.text_config, TIED, is_tied)  # The outer config may be the one that says so.
    module, report = _loaded(kind, None, config=config.text_config, state_dict=tensors)
    left = {x.replace(text, f"{kind.base_model_prefix}.", 1) for x in found["unexpected_keys"]}
    return module, report | {"unexpected_keys": left, "mismatched_keys": found["mismatched_keys"]}


def _require_floats(module: Any, folder: Path) -> None:
    """transformers casts a matrix of any type to floats, and drops the scales beside it."""
    matrices = {name.rpartition(".")[2] for name, x in module.named_parameters() if x.ndim > 1}
    for file in weight_files(folder):
        for name, entry in read_header(file)[1].items():
            if name.rpartition(".")[2] in matrices and entry.dtype not in (*TYPES, "F64"):
                raise Refused(QUANTIZED.format(f"{name} in {folder} is {entry.dtype}"))


def _tie_as_asked(module: Any, origin: Table) -> None:
    """transformers ties no output layer that has values of its own."""
    is_asked = origin.get(TIED) or text_settings(origin).get(TIED)
    is_dropped = HEAD in origin.get("ignore", ()) and getattr(module.config, TIED, False)
    if not (is_asked or is_dropped) or (head := module.get_output_embeddings()) is None:
        return
    if is_dropped:
        head.weight = module.get_input_embeddings().weight
    elif head.weight is not module.get_input_embeddings().weight:
        raise Refused(
            f"The output layer of {origin['pretrained']} differs from the embedding, but {TIED} "
            f'says that they are one. Leave that out, or drop it with model.ignore = ["{HEAD}"].'
        )


def _require_same_shapes(report: Table, origin: Table) -> None:
    if not report["mismatched_keys"]:
        return
    name, found, needed = min(report["mismatched_keys"])
    raise Refused(
        f"{name} in {origin['pretrained']} has the shape {tuple(found)}, but the model's settings "
        f"need {tuple(needed)}. To start such a layer afresh, seed PyTorch, load the model with "
        "from_pretrained(..., ignore_mismatched_sizes=True), and give it to samebits.from_torch."
    )


@contextmanager
def _checked_files(folder: Path) -> Iterator[Path]:
    """A folder with only the config and the safetensors files.

    Given the real one, transformers would also take pickles, adapters and code from it.
    """
    keys = hub.read_json(folder / CONFIG)
    if quantization := keys.get("quantization_config"):
        raise Refused(QUANTIZED.format(f"{folder / CONFIG} has {quantization!s:.60}"))
    if (named := keys.get("transformers_weights")) not in (None, WEIGHTS, INDEX):
        raise Refused(f"{folder / CONFIG} names {named} as the weights. Only {WEIGHTS} is read.")
    _require_no_kernels(keys, folder / CONFIG)
    files = weight_files(folder)
    for file in files:
        read_header(file)
    listing = [] if (folder / WEIGHTS).exists() else [folder / INDEX]
    with tempfile.TemporaryDirectory(prefix="samebits-") as checked:
        for file in (folder / CONFIG, *listing, *files):
            Path(checked, file.name).symlink_to(file.absolute())
        yield Path(checked)


def _require_no_kernels(keys: Table, path: Path) -> None:
    """transformers downloads and runs an implementation that is named like a repository."""
    for key, value in keys.items():
        if key.endswith("implementation") and "/" in str(value):
            raise Refused(f"{path} sets {key} = {value!r}, which names code to run. Remove it.")
        if isinstance(value, dict):
            _require_no_kernels(value, path)


def _class_of(transformers: Any, config: Any, keys: Table) -> Any:
    named = _named_class(transformers, config)
    if "architectures" in keys and not named:
        raise Refused(
            f"model.architectures names no class of transformers: {keys['architectures']}."
        )
    if "num_labels" in keys and "architectures" not in keys:
        return transformers.AutoModelForSequenceClassification
    return named or transformers.AutoModelForCausalLM


def _named_class(transformers: Any, config: Any) -> Any:
    named = getattr(transformers, (config.architectures or [""])[0], None)
    is_model = isinstance(named, type) and issubclass(named, transformers.PreTrainedModel)
    return named if is_model else None


def _published_model(transformers: Any, module: Any, config: Any) -> Any:
    """The model that the folder says it holds, before a user's settings or a new head."""
    if named := _named_class(transformers, config):
        return named(config)
    return (type(module) if module.can_generate() else type(module.base_model))(config)


def _bare(published: Any, names: Collection[str]) -> dict[str, str]:
    """`names`, by what they are called in the model without a head."""
    return {name.removeprefix(f"{published.base_model_prefix}."): name for name in names}


def _absent(published: Any, body: Any, module: Any, report: Table, origin: Table) -> dict[str, str]:
    """The refusal for each tensor that the folder lacks of the `published` model.

    Those that a user's settings add get a warning, but for a classifier's head and pooler.
    `body` is the module without its head and without those settings.
    """
    needed = set(_bare(published, dict(published.named_parameters())))
    needed |= {name for name, _ in body.named_parameters() if "pooler" not in name.split(".")}
    every = _bare(published, dict(published.named_parameters(remove_duplicate=False)))
    missing = _bare(published, report["missing_keys"] & dict(module.named_parameters()).keys())
    absent, added = {}, []
    for short, name in sorted(missing.items()):
        lacks = f"The weights in {origin['pretrained']} have no {name}"
        of_the_head = short == name or "pooler" in name.split(".")
        if "num_labels" in origin and of_the_head and (short not in needed or short != name):
            continue
        if short in needed:
            absent[name] = f"{lacks}. {_ADVICE}."
        elif short in every:
            absent[name] = f"{lacks}, which is tied there. Leave it tied, or save an untied copy."
        else:
            added.append(name)
    if added:
        warnings.warn(
            f"{len(added)} parameters are missing from the weights, and start from their "
            f"initializers: {first_few(added, 5)}",
            stacklevel=5,
        )
    return absent


def _absent_buffers(published: Any, module: Any, report: Table, origin: Table) -> dict[str, str]:
    """The refusal for each parameter of a layer whose buffer the folder lacks."""
    needed = _bare(published, dict(published.named_buffers()))
    missing = set(report["missing_keys"]).difference(origin.get("ignore", ()))
    buffers = [
        name for name, x in module.named_buffers() if name in missing and x.is_floating_point()
    ]
    absent = {}
    for short, name in _bare(published, buffers).items():
        if short not in needed:
            continue
        layer, beside = name, list[str]()
        while layer and not beside:
            layer = layer.rpartition(".")[0]
            beside = list(dict(module.get_submodule(layer).named_parameters(layer)))
        refusal = (
            f"The weights in {origin['pretrained']} have no {name}. {_ADVICE}, or take its "
            f'initial values with model.ignore = ["{name}"].'
        )
        absent.update(dict.fromkeys(beside, refusal))
    return absent


def _left_over(published: Any, report: Table, origin: Table) -> str | None:
    """Refuses the tensors of a larger model than the `published` one, and warns of others."""

    def unnumbered(name: str) -> str:
        return re.sub(r"\.\d+\.", ".", name)

    bare = partial(_bare, published)
    given = bare(set(report["unexpected_keys"]) - set(origin.get("ignore", ())))
    left = {name: given[name] for name in given.keys() - bare(published.state_dict())}
    needed = bare(dict(published.named_parameters()))
    layers = {unnumbered(name).rpartition(".")[0] for name in needed}
    for name in sorted(left):
        layer, _, kind = unnumbered(name).rpartition(".")
        if layer in layers and kind in ("weight", "bias"):
            return (
                f"The weights in {origin['pretrained']} have {left[name]}, which the model has no "
                f'place for. {_ADVICE}, or drop it with model.ignore = ["{left[name]}"].'
            )
    if left:  # such as the head of another task
        unused = first_few(sorted(left.values()), 5)
        warnings.warn(f"{len(left)} published tensors are not used: {unused}", stacklevel=5)
    return None


def _grow(torch: Any, module: Any, vocab: object) -> None:
    known = len(module.get_input_embeddings().weight)
    if not isinstance(vocab, int) or not known <= vocab < 2**31:
        raise Refused(f"model.vocab must be at least the published {known}, not {vocab!r}.")
    shapes = {name: parameter.shape for name, parameter in module.named_parameters()}
    try:
        module.resize_token_embeddings(vocab, mean_resizing=False)
    except TypeError as error:
        raise Refused(f"transformers can't add tokens to a {type(module).__name__}.") from error
    for name, parameter in module.named_parameters():
        if parameter.shape != shapes[name]:  # Some models have a table for each layer too.
            rows = parameter.data[: shapes[name][0]].numpy()
            parameter.data = torch.from_numpy(grown(rows, len(parameter)))
