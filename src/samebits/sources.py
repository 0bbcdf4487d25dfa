"""A run's sources: where its data and starting weights were, and what exports must know of them.

No bit depends on them. A field at its default is not stored, and `compat.old_sources` reads those
of earlier releases. None means that the run has no such record.
"""

from typing import Any

from msgspec import Struct
from msgspec.structs import asdict, replace

from samebits.config import Table

EDITION = 2


class Sources(Struct, frozen=True, omit_defaults=True, kw_only=True):
    # The config's sections, with absolute paths and the hub's `commits`. A script's run has no
    # `data`, and a `model` only if it has starting weights. `model.fresh` lists the parameters of
    # replaced layers, and `model.beside` the other published models that gave weights.
    model: Table = {}
    data: Table = {}
    held_out_tables: dict[str, Table] = {}
    edition: int = 0  # Release 0.1.0 wrote none.
    mended: int = 0  # 1 if a release after 0.3.0 began the run

    # The data
    held_out: str | None = None  # its fingerprint
    held_out_sets: dict[str, str] = {}  # their fingerprints
    corpora: list[Table] = []  # of a script: each `Corpus` that its rows were cut from
    documents: list[bool | int] = []  # of a script: where its files' documents end
    samples: Table | None = None  # hashes of the ends of each training file, and of tokenized texts
    row_samples: dict[str, str] = {}  # hashes of some rows of each class that states a fingerprint
    callers_rows: list[str] | None = None  # the datasets that are read as release 0.3.0 read all
    tokenizer_hashes: dict[str, str] = {}  # of a tokenizer on disk and its templates, by path
    token_mark: str | None = None  # the tokenizer that its token files, or its parent's, note

    # A fork
    trained_before: list[Table] | None = None  # each `Corpus` that its ancestors trained on
    passed_over: list[tuple[list[str], Any]] = []  # its config's values that its parent had amended
    settings: Table | None = None  # for a start without a config

    # What came with the starting weights, or from a fork's parent
    tokenizer: Table = {}  # the fields of a `TokenizerName`
    context_length: int = 0  # the longest of the models that the run descends from
    generation: Table = {}  # the base model's `generation_config.json`, with `end_tokens` as text
    weights_digest: str | None = None  # of the checkpoint that `weights=RUN` read
    adapter_base: Table = {}  # the model under the adapter that the run began from
    adapter_held: list[str] = []  # the tensors that this adapter had whole
    tied: Table = {}  # the other places that the weights had for each parameter
    drawn_with: int = 0  # the seed of the matrices that the base model lacks

    # The traced model
    output: str | None = None  # how the graph's output was chosen, as `nn.tape` names it
    batches: tuple[int, int] | None = None  # the least and most rows for which the graph holds
    architecture: Table = {}  # the `prefix` and the config of a Llama or GPT-2 in a user's model
    other_architectures: list[Table] = []

    # A module from PyTorch
    captured_with: dict[str, str] = {}  # the libraries' versions
    transformers: Table = {}  # the module's own config
    transformers_models: list[Table] | None = None  # each `TransformersModel` in it
    kept_rows: Table | None = None  # each field's values, on which an export is compared
    unfed_arguments: list[str] | None = None  # of `forward`, for which the data had no field
    own_code: bool = False  # whether it has layers, hooks or patches of the user's
    own_lines: str | None = None  # a hash of the user's lines that called PyTorch
    moved_layers: bool = False  # whether the windows of longer rows are unknown
    edited_settings: Table = {}  # the config's keys that a script set after loading
    foreign_tensors: list[str] = []  # the starting tensors that the module hasn't
    float32_tensors: list[str] = []  # those that transformers never keeps in 16 bits
    resized_tensors: list[str] = []  # embeddings with other rows than the base model's
    saved_as: Table = {}  # the names under which transformers saves tensors, by each model's prefix
    not_only_linear: list[str] = []  # adapted layers that compute more than their product
    unlike_config: bool = False  # Only release 0.4.0 wrote it, and its exports are verified by it.

    @property
    def held_out_files(self) -> list[str]:
        """All that the config named, in `[data]` or for a named set."""
        files = self.data.get("held_out")
        return [*(files if isinstance(files, list) else ()), *self.files_of_named_sets]

    @property
    def files_of_named_sets(self) -> list[str]:
        named = [table.get("files") for table in self.held_out_tables.values()]
        return [file for files in named if isinstance(files, list) for file in files]

    def __or__(self, other: "Sources") -> "Sources":
        """These, with each field of `other` that is not at its default."""
        unset = asdict(Sources())
        return replace(self, **{k: x for k, x in asdict(other).items() if x != unset[k]})

    def __bool__(self) -> bool:
        return self != Sources()
