"""What the caller of a training run is told, besides each committed step."""

from msgspec import Struct

from samebits.cluster.protocol.messages import Notice, Voided
from samebits.results.record import StepRecord

__all__ = ["Event", "Notice", "Saved", "Started", "Voided"]


class Started(Struct, frozen=True):
    """A generation begins, from the state after `step`. `cause` says why the last one ended.

    If it has several hosts that don't take the fleet's step, `why_no_fleet` has the reason.
    A recheck or a handover, which never takes it, has none.
    """

    generation: int
    step: int
    until: int
    layout: str
    cause: str
    hosts: tuple[str, ...] = ()
    why_no_fleet: str = ""


class Saved(Struct, frozen=True):
    """The checkpoint of `step` is committed."""

    step: int


Event = StepRecord | Started | Saved | Notice
