"""The values that the log's entries carry: checkpoints, hosts, and a fork's parent."""

import re
from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

Number = Annotated[int, Meta(ge=0, lt=2**48)]
Hash = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
FOLDER_NAME = re.compile(r"step-([0-9]{9,15})-gen-([0-9]{6,15})(-sums)?")
Place = tuple[Number, Number]  # a checkpoint's step, and the generation that saved it


class Illegal(ValueError):
    """An entry that can't follow the ones before it."""


def checkpoint_folder(step: int, generation: int, is_increment: bool = False) -> str:
    return f"checkpoints/step-{step:09d}-gen-{generation:06d}{'-sums' * is_increment}"


class Checkpoint(Struct, frozen=True, omit_defaults=True):
    """The state after `step`, as `generation` saved it. `manifest` is its manifest's hash.

    An increment has `size` bytes of sums for the steps since a `previous` checkpoint, and its chain
    begins at a full one, its `base`. An `interim` one is full, but was saved only to be a base.
    """

    step: Number
    generation: Number
    digest: str
    manifest: str
    base: Place | None = None
    previous: Place | None = None
    size: Number = 0
    interim: bool = False

    def __post_init__(self) -> None:
        base, previous = self.base, self.previous
        if (base or previous) and not (base and previous and base[0] <= previous[0] < self.step):
            raise Illegal(f"the increment of step {self.step} doesn't follow its base")

    @property
    def place(self) -> Place:
        return self.step, self.generation

    @property
    def is_increment(self) -> bool:
        return self.base is not None

    @property
    def is_initial(self) -> bool:
        """Whether it is a fleet's save of the initial state, which is only ever a chain's base.

        The log never keeps it as a checkpoint, so a run with no increment on it begins afresh.
        """
        return self.interim and not self.step

    @property
    def folder(self) -> str:
        return checkpoint_folder(self.step, self.generation, self.is_increment)


class Host(Struct, frozen=True):
    """A host of a generation. Only a host whose work is spot-checked has a `hostname`."""

    name: str
    ranks: int
    address: str = ""
    machine: str = ""
    hostname: str = ""


class Quarantined(Struct, frozen=True):
    """A host that is left out for `seconds` more. It has been left out `terms` times."""

    name: str
    reason: str
    seconds: Annotated[float, Meta(ge=0, lt=2**37)]
    terms: Number


class Parent(Struct, frozen=True, omit_defaults=True):
    """Where a fork came from: the run, its log's head and its spec then, and the step.

    A user who named the checkpoint `by_folder` was warned that the log doesn't vouch for it.
    """

    url: str
    head: str
    spec: str
    step: Number
    by_folder: bool = False


class Descent(Struct, frozen=True):
    """Where a fork is in its parent's history, for when the parent's log has lost that.

    That log had got to `step`, and its last generation's entry had the hash `election`. The
    checkpoint was `saved_by` a generation of that number.
    """

    election: str
    step: Number
    saved_by: Number


class Lost(Struct, frozen=True, omit_defaults=True):
    """`count` damaged entries given up on. `previous` keeps the chain whole."""

    index: Number
    previous: str
    count: Annotated[int, Meta(ge=1, lt=2**48)] = 1


class Retention(Struct, frozen=True):
    """Which checkpoints the run keeps. Those of the `pinned` steps stay, however old they get.

    While an amendment changes `keep` or `keep_every`, `unamended` has the run's own two.
    """

    keep: Annotated[int, Meta(ge=2, lt=2**31)]
    keep_every: Number
    pinned: tuple[Number, ...] = ()
    unamended: tuple[Number, Number] | UnsetType = UNSET


class Release(Struct, frozen=True):
    """The `version` of samebits that has committed all of a run's steps `after` one."""

    version: str
    after: Number


class Setbacks(Struct, frozen=True, omit_defaults=True):
    """The generations so far that began at one checkpoint, and saved nothing.

    The `unsaved` ones had committed steps. The `lost` ones ended with a host or a link before they
    could save, and ran for so many `seconds` in all.
    """

    unsaved: Number = 0
    lost: Number = 0
    seconds: Annotated[float, Meta(ge=0, lt=2**37)] = 0.0
