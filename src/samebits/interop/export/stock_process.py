"""A program that runs a class of transformers on an exported model, and saves its outputs.

It runs in a process of its own, which has none of the user's patches.
Its folder has the model in `model`, and the arguments of each pass in `N.npz`. It writes the
outputs of that pass to `N.OUTPUT.npy`. With experts, `choices.N.npz` has those that samebits chose.
PEFT loads any `adapter` onto the model. `claim.msgpack` has the run's graph, and
`difference.txt` gets where the class's parts from it, if it does.
If there is a folder `parameters`, memory is short, and the model is kept in files there.
"""

import copy
import importlib
import inspect
import os
import resource
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from samebits.errors import Refused
from samebits.interop.export.stock_graph import Claim, compared_outputs, difference

CLAIM, DIFFERENCE = "claim.msgpack", "difference.txt"


def main(folder: Path, class_name: str, loaded_in: str) -> None:
    torch, transformers = map(importlib.import_module, ("torch", "transformers"))
    if not hasattr(transformers, class_name):
        sys.exit(f"transformers {transformers.__version__} has no such class")
    stock, options = getattr(transformers, class_name), {"dtype": torch.float32}
    if (folder / "parameters").exists():
        model = _load_into_files(stock, folder, options)
    else:
        options |= {"use_safetensors": True, "trust_remote_code": False}
        model = stock.from_pretrained(folder / "model", **options)
    if loaded_in != "float32":
        _round_constants(model, getattr(torch, loaded_in))
    claim = msgspec.msgpack.decode((folder / CLAIM).read_bytes(), type=Claim)
    (folder / DIFFERENCE).write_text(_difference(model.eval(), claim, folder))
    if (folder / "adapter").exists():
        peft = importlib.import_module("peft")
        model = peft.PeftModel.from_pretrained(model, folder / "adapter").get_base_model()
    for path in folder.glob("[0-9]*.npz"):
        _run_pass(model.eval(), path)


def _difference(model: Any, claim: Claim, folder: Path) -> str:
    """No config says which of the class's two ways of attention the run's module had."""
    usual = model.config._attn_implementation
    ways = [usual, "eager"]
    if all(node.op != "attention" for node in claim.run.graph.nodes):
        ways.reverse()
    found = []
    for way in dict.fromkeys(ways):
        model.set_attn_implementation(way)
        found.append(_first_difference(model, claim, folder))
        if not found[-1]:
            break
    model.set_attn_implementation(usual)
    return found[0] if all(found) else ""


def _first_difference(model: Any, claim: Claim, folder: Path) -> str:
    torch = importlib.import_module("torch")
    for number, prediction in claim.predictions.items():
        arguments = _arguments(model, folder / f"{number}.npz")
        try:
            if found := difference(torch, model, claim, prediction, arguments):
                return found
        except Refused as error:  # The user may have patched the class just so that it imports.
            return f"That class can't be imported as it is. {error}"
    return ""


def _round_constants(model: Any, dtype: Any) -> None:
    """Rounds the buffers that no file holds, and that its class makes in the model's own type."""
    with importlib.import_module("torch").device("meta"):
        twin = type(model)._from_config(copy.deepcopy(model.config), dtype=dtype)
    saved = twin.state_dict()
    for name, like in twin.named_buffers():
        if name not in saved:
            buffer = model.get_buffer(name)
            buffer.copy_(buffer.to(like.dtype))


def _run_pass(model: Any, path: Path) -> None:
    torch = importlib.import_module("torch")
    arguments = {name: torch.from_numpy(x) for name, x in _arguments(model, path).items()}
    arguments = {name: x if x.is_floating_point() else x.long() for name, x in arguments.items()}
    with torch.no_grad(), _same_choices(path.with_name(f"choices.{path.name}")):
        output = model(**arguments, return_dict=True)
    for name, tensor in compared_outputs(torch, output).items():
        np.save(path.with_suffix(f".{name}.npy"), tensor.numpy())


def _load_into_files(stock: Any, folder: Path, options: dict[str, Any]) -> Any:
    """Reads one tensor at a time, and moves each parameter to a mapped file as it is set.

    Given the folder, transformers would map the weights privately, which Linux refuses for a file
    that is larger than its memory.
    """
    torch, safetensors = map(importlib.import_module, ("torch", "safetensors"))
    os.environ["HF_DEACTIVATE_ASYNC_LOAD"] = "1"

    def move_to_the_file(module: Any, name: str, parameter: Any) -> None:
        if parameter.is_meta or not parameter.numel() or parameter.data_ptr() in moved:
            return
        start = os.fstat(file.fileno()).st_size
        os.posix_fallocate(file.fileno(), start, parameter.nbytes + -parameter.nbytes % 64)
        mapped = torch.from_numpy(np.memmap(file, np.uint8, "r+", start, parameter.nbytes))
        parameter.data = mapped.view(parameter.dtype).view(parameter.shape).copy_(parameter.data)
        moved.add(parameter.data_ptr())

    moved: set[int] = set()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # Each mapping keeps a descriptor.
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        tempfile.TemporaryFile(dir=folder / "parameters") as file,
        safetensors.safe_open(folder / "model/model.safetensors", "pt", backend="pread") as weights,
        torch.nn.modules.module.register_module_parameter_registration_hook(move_to_the_file),
    ):
        config = stock.config_class.from_pretrained(folder / "model")
        unread = {name: weights.get_slice(name) for name in weights.offset_keys()}
        return stock.from_pretrained(None, config=config, state_dict=unread, **options)


def _same_choices(path: Path) -> Any:
    if not path.exists():
        return nullcontext()
    near_ties = importlib.import_module("samebits.interop.pytorch.near_ties")
    return near_ties.SameChoices(list(np.load(path).values()))


def _arguments(model: Any, path: Path) -> dict[str, Any]:
    """The saved arrays that the model takes. A lone other one stands for a missing main input."""
    given, accepted = dict(np.load(path)), inspect.signature(model.forward).parameters
    others = [name for name in given if name not in accepted]
    if model.main_input_name not in given and len(others) == 1:
        given[model.main_input_name] = given[others[0]]
    return {name: array for name, array in given.items() if name in accepted}


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
