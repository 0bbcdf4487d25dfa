"""The state that a run began from, the objections to it, and the run's own note of both."""

from collections.abc import Sequence

from msgspec import Struct

from samebits.store.backends.files import Store
from samebits.store.hashed import decode_hashed
from samebits.store.log.description import read_sources
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Descent
from samebits.trust.faults import Gap
from samebits.trust.rechecks import Rechecks

OBJECTIONS = "sources/notes/objections.json"


class Origin(Struct, frozen=True):
    """The state after `step` of the run at `url`. Releases up to 0.5.0 may have no `digest`.

    Nor has step 0, which only that run's own origin can have anything against.
    A user who has `accepted` it was warned that its run doesn't vouch for it.
    """

    url: str
    step: int
    digest: str | None
    spec: str | None = None
    descent: Descent | None = None
    accepted: bool = False


class Objection(Struct, frozen=True):
    """Why the state with `digest` after `step` of `run` is unproven.

    A replay of these `steps` on other machines lifts it. With no steps, only that run can.
    Unless it is the `parents` own, the child may train on. A user may have `accepted` it.
    That run had these `suspects` at this `entry` of its log, which is an index and a hash.
    If its log is the only ground, the objection has a `name`, that of its last evidence then.
    """

    text: str
    run: str
    step: int
    digest: str
    steps: tuple[Gap, ...]
    parents: bool = True
    accepted: bool = False
    suspects: tuple[str, ...] = ()
    entry: tuple[int, str] | None = None
    name: str = ""

    def describe(self) -> str:
        advice = " On another machine, `samebits train` of this run replays those steps."
        return self.text + advice if self.steps else self.text


class Noted(Struct, frozen=True):
    """A child's note: its origins, nearest first, and what their runs last had against them.

    Those runs were then searched for the steps of these `suspects` of the child.
    With the evidence of the `lifted` names in their logs, they have had nothing against it.
    """

    objections: tuple[Objection, ...] = ()
    origins: tuple[Origin, ...] = ()
    suspects: tuple[str, ...] = ()
    authors: tuple[str, ...] = ()  # the hostnames that are known to have trained those runs
    lifted: tuple[str, ...] = ()


def suspects_in(runs: Sequence[Rechecks]) -> tuple[str, ...]:
    """The hostnames that these runs have ever accused, and both sides of an open dispute."""
    disputing = (name for run in runs for each in run.suspicions or () for name in each.suspects)
    return tuple(sorted({*disputing, *(name for run in runs for name in run.accused)}))


def read_note(child: Store) -> Noted:
    data = child.read(OBJECTIONS)
    return Noted() if data is None else decode_hashed(data, Noted, child.path(OBJECTIONS))[0]


def origin_of(store: Store, state: RunState) -> Origin | None:
    if not (start := state.start):
        return None
    if start.origin:
        if not (parent := start.parent):
            return None
        digest = start.origin.digest
        return Origin(parent.url, parent.step, digest, parent.spec, start.descent, parent.by_folder)
    sources = read_sources(store, start)
    model = sources.model
    if "weights_step" not in model:
        return None
    return Origin(model["weights"], model["weights_step"], sources.weights_digest)
