"""Compares an exported model in stock transformers with the run's own graph, in float32.

transformers runs first, and has ended before the graph's weights are loaded. Those are mapped from
a temporary file, so the two never need memory for two copies. Only a model with experts
runs once before, to tell transformers how it breaks near ties. journal/export-comparison.md has the
numbers behind the tolerance.
"""

import os
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import product
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.calls.group import Alone
from samebits.data.dataset import Batch
from samebits.errors import Refused
from samebits.graph.graph import Graph, needed_nodes
from samebits.interop.export import stock_process
from samebits.interop.export.imported import uncompiled, unrounded_tensors
from samebits.interop.export.predictions import (
    fields_behind,
    labels_of,
    predictions,
    tokens_behind,
    with_all_positions,
)
from samebits.interop.export.same_graph import Traced
from samebits.interop.export.stock_graph import Claim
from samebits.interop.hf import tensors
from samebits.interop.hf.folder import CONFIG
from samebits.interop.hf.load import WEIGHTS
from samebits.interop.pytorch.unfed_arguments import OF_TOKENIZERS
from samebits.job.comparison import choices_of, in_float32
from samebits.models.trained.model import Trained
from samebits.models.trained.naming import source_places
from samebits.runtime.program import Forward
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.system import local_disk, machine

TOLERANCE = 1e-3  # of the largest output
_VALUES_AT_ONCE = 1 << 22
_STOCK_SETTINGS = {
    "HF_HUB_OFFLINE": "1",  # A config can name kernels to download.
    "MALLOC_MMAP_THRESHOLD_": str(1 << 20),  # or glibc keeps much of the tensors that were freed
}


@dataclass(frozen=True)
class Comparison:
    """`trained` has the weights to export, with any adapters merged into them."""

    trained: Trained
    class_name: str
    prefix: str  # of the model of transformers in the module
    rows: Sequence[Batch]
    adapter: Path | None = None  # a folder for PEFT to load onto the stock model

    def difference(
        self, config: bytes, weights: Path, dtype: tensors.FloatName, loaded_in: str = "float32"
    ) -> tuple[float, str]:
        """The largest difference on any row, over the largest output, and any in the graphs.

        The stock model has the constants that it gets if it is `loaded_in` that type.
        """
        graph = in_float32(self.trained.graph)
        passes = [(at, row) for at in predictions(graph) for row in self.rows]
        arguments = [_stock_arguments(graph, at, row) for at, row in passes]
        with local_disk.temporary_folder() as name:
            folder = Path(name)
            working = cache(partial(self._working_copy, graph, folder / "weights", dtype))
            for number, (at, row) in enumerate(passes if graph.expert_weights else ()):
                with using_threads(machine.core_count()):  # See interop/pytorch/near_ties.py.
                    choices = choices_of(graph, working(), row, [at])
                np.savez(folder / f"choices.{number}", *choices.values())
            (folder / stock_process.CLAIM).write_bytes(msgspec.msgpack.encode(self._claim()))
            self._run_stock(folder, config, weights, arguments, loaded_in)
            gaps, changed = [], (folder / stock_process.DIFFERENCE).read_text()
            with using_threads(machine.core_count()):
                for number, (at, row) in enumerate(passes):
                    nodes = list({at, with_all_positions(graph, at)})
                    ours = Forward(graph, nodes, 1, Alone(), working()).run(row)
                    theirs = _stock_outputs(folder, number, labels_of(graph, at))
                    gaps.append(_least_gap(ours, theirs, arguments[number]))
                    del ours  # A row's logits can take gigabytes.
        return max(gaps), changed

    def _claim(self) -> Claim:
        trained, graph = self.trained, self.trained.graph
        places = {
            name: replace(place, tensor=uncompiled(place.tensor))
            for name, place in source_places(trained).items()
        }
        tied = trained.starting.index.aliases if trained.starting else {}
        aliases = {uncompiled(name): uncompiled(first) for name, first in tied.items()}
        adapters = frozenset(trained.rows.keys() - set(trained.base_parameters))
        first_passes = {n * len(self.rows): at for n, at in enumerate(predictions(graph))}
        run = Traced(graph, places, adapters)
        return Claim(run, trained.train, first_passes, uncompiled(self.prefix), aliases)

    def _run_stock(
        self, folder: Path, config: bytes, weights: Path, arguments: Sequence[Batch], loaded_in: str
    ) -> None:
        (folder / "model").mkdir()
        (folder / "model" / CONFIG).write_bytes(config)
        (folder / "model" / WEIGHTS).symlink_to(weights.absolute())
        if self.adapter:
            (folder / "adapter").symlink_to(self.adapter)
        model_bytes = 4 * sum(info.real_size for info in self.trained.graph.parameters)
        if 2 * model_bytes > machine.available_memory():
            (folder / "parameters").mkdir()
        for number, named in enumerate(arguments):
            np.savez(folder / f"{number}.npz", allow_pickle=False, **named)
        done = _in_a_new_process(str(folder), self.class_name, loaded_in)
        if done.returncode < 0:
            raise Refused(f"Its process got signal {-done.returncode}, perhaps for lack of memory.")
        if done.returncode:
            error = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise Refused(f"It can't run the export: {error.rstrip('.')}.")

    def _working_copy(self, graph: Graph, path: Path, dtype: tensors.FloatName) -> dict[str, Array]:
        """The exported values. The adapters stay zero, since they are merged."""
        needed = needed_nodes(graph.nodes, predictions(graph))
        read = {graph.nodes[at].name for at in needed if graph.nodes[at].op == "parameter"}
        infos = [info for info in graph.parameters if info.name in read]
        with path.open("wb") as file:  # A full disk then fails here, and not in a mapped page.
            os.posix_fallocate(file.fileno(), 0, copy_bytes(infos))
        working = lay_out(infos, np.asarray(np.memmap(path, np.uint8, "r+")))
        places, unrounded = source_places(self.trained), unrounded_tensors(self.trained)
        for name in read.intersection(self.trained.base_parameters):
            count = self.trained.rows[name]
            rows = self.trained.weights.read(name, 0, count)
            values = tensors.downcast(
                rows, "float32" if places[name].tensor in unrounded else dtype
            )
            working[name][:count] = tensors.upcast(values)
        return working


def _in_a_new_process(*arguments: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(
        [sys.executable, "-P", "-m", stock_process.__name__, *arguments],
        env=os.environ | _STOCK_SETTINGS,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=False,
    )


def _stock_arguments(graph: Graph, prediction: int, row: Batch) -> Batch:
    """The fields that a prediction is computed from, under transformers' names where those differ.

    A wrong name here can only make the comparison fail.
    """
    named = {name: row[name] for name in fields_behind(graph, prediction)}
    tokens = tokens_behind(graph, prediction)
    sources = [] if tokens is None else fields_behind(graph, tokens)
    if tokens is not None and OF_TOKENIZERS.isdisjoint(sources):
        like_tokens = [name for name, x in named.items() if x.shape == row[sources[0]].shape]
        others = [name for name in like_tokens if name not in sources]
        size = graph.types[tokens].size // graph.batch
        if sources != ["input_ids"] or size != row["input_ids"].size:
            arranged = Forward(graph, [tokens], 1, Alone(), {})
            for name in others if len(sources) == 1 else ():  # They are cut as the tokens are.
                (cut,) = arranged.run({sources[0]: row[name].astype(np.int32)})
                named[name] = cut.astype(row[name].dtype)
            named["input_ids"] = arranged.run(row)[0].copy()
        masks = [x for x in others if x not in OF_TOKENIZERS and np.isin(row[x], (0, 1)).all()]
        if len(masks) == 1:
            named.setdefault("attention_mask", named[masks[0]])
    return named


def _stock_outputs(folder: Path, number: int, labels: set[str]) -> list[Array]:
    """The stock class's outputs that could be a prediction of these `labels`.

    Only names tell apart heads of one size: `start_logits` goes with `start_positions`.
    """
    outputs = {x.name.split(".")[1]: np.load(x, "r") for x in folder.glob(f"{number}.*.npy")}
    sizes = [output.size for output in outputs.values()]
    subjects = {name.partition("_")[0] for name in labels}
    return [
        output
        for name, output in outputs.items()
        if sizes.count(output.size) == 1 or subjects == {name.partition("_")[0]}
    ]


def _least_gap(
    ours: Sequence[Array], theirs: Sequence[Array], arguments: Mapping[str, Array]
) -> float:
    """How far a prediction, before or after its loss has cut it, is from the nearest output."""
    is_decoder = not {"labels", "decoder_input_ids"}.isdisjoint(arguments)
    mask = None if is_decoder else arguments.get("attention_mask")
    pairs = (pair for x, y in product(ours, theirs) for pair in _aligned(x, y, mask))
    return min((_gap(*pair) for pair in pairs), default=np.inf)


def _aligned(
    ours: Array, theirs: Array, mask: Array | None
) -> Iterator[tuple[Array, Array, Array]]:
    """Both by position, and the positions that aren't padding. Ours may lack some at either end."""
    width = theirs.shape[-1]
    counted = np.ones(theirs.size // width, bool)
    if mask is not None and theirs.shape[:-1] == mask.shape and mask.any():
        counted = mask.reshape(-1) != 0
    if ours.size == theirs.size or (ours.shape[-1] == width and ours.size < theirs.size):
        ours, theirs = ours.reshape(-1, width), theirs.reshape(-1, width)
        for start in {0, len(theirs) - len(ours)}:
            part = slice(start, start + len(ours))
            if counted[part].any():
                yield ours, theirs[part], np.flatnonzero(counted[part])


def _gap(ours: Array, theirs: Array, positions: Array) -> float:
    """Each difference counts against the highest value, or against its own if that is larger.

    So the very low logit of a token that is ruled out hides no other token's difference.
    """
    count = max(1, _VALUES_AT_ONCE // theirs.shape[1])
    parts = [positions[at : at + count] for at in range(0, len(positions), count)]
    highest = max(x.max(where=np.isfinite(x), initial=-np.inf) for x in (theirs[p] for p in parts))
    if not np.isfinite(highest):
        return np.inf
    scale = max(abs(highest), np.finfo(np.float32).tiny)
    return max(_gap_against(scale, ours[part], theirs[part]) for part in parts)


def _gap_against(highest: np.float32, ours: Array, theirs: Array) -> float:
    finite = np.isfinite(theirs)
    if not np.array_equal(ours[~finite], theirs[~finite]):
        return np.inf
    ours, theirs = ours[finite], theirs[finite]
    with np.errstate(over="ignore"):
        gap = (np.abs(ours - theirs) / np.maximum(np.abs(theirs), highest)).max(initial=0)
    return float(gap) if np.isfinite(gap) else np.inf
