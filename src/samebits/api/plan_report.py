"""What `plan` returns, and the rates that it is worked out from."""

from typing import cast

from msgspec import Struct

from samebits.config import Decay, Positive, Section
from samebits.layout.layout import HostShape, Layout

USUAL_LINK_GBIT = 10.0


class Rates(Section, frozen=True):
    """What the hardware sustains."""

    # A rank of one thread, over a whole training step with no other host: one rate, or each host's.
    # The default is a usual one for the job's precision and this machine's instruction set.
    core_gflops: Positive | tuple[Positive, ...] | None = None
    link_gbit: Positive | None = None  # a host, each way; by default layout.link_gbit
    store_gbytes: Positive = 2.0  # all hosts together, reading or writing
    jitter: Decay = 0.1  # the standard deviation of a host's speed between steps, as a fraction
    price: Positive | None = None  # of a host for an hour

    def of_hosts(self, hosts: int) -> tuple[float, ...]:
        given = cast(float | tuple[float, ...], self.core_gflops)
        return given[:hosts] if isinstance(given, tuple) else (given,) * hosts

    @property
    def byte_seconds(self) -> float:
        return 8 / ((self.link_gbit or USUAL_LINK_GBIT) * 1e9)


class RampPeriod(Struct, frozen=True):
    """The steps through `last`, which have a smaller batch."""

    last: int
    rows: int
    step_seconds: float


class StageNeeds(Struct, frozen=True):
    """One of the layout's pipeline stages."""

    first_layer: str
    parameters: int  # that its hosts hold
    memory: int  # on its host with the most


class Situation(Struct, frozen=True):
    """The job on a number of hosts. Bytes are those of the host with the most."""

    layout: Layout
    memory: dict[str, int]  # what it needs
    most_memory: int  # with what it takes of the rest, to move rows and to copy a slow save
    traffic: int  # sent in a step
    least_traffic: int
    busiest_rows: int  # of the batch, on one replica
    balance: float  # the fraction of the time that the average replica has work
    compute_seconds: float
    transfer_seconds: float
    step_seconds: float
    muon_seconds: float  # a part of the step's
    ramp: tuple[RampPeriod, ...]
    stages: tuple[StageNeeds, ...] = ()
    zone_bytes: int = 0  # that all hosts together send to other zones in a step
    why_no_fleet: str | None = None  # or None if it takes the fleet's step


class Bill(Struct, frozen=True):
    """What some steps take on all of the hosts. It has a `cost` if the rates have a price."""

    steps: int
    tokens: int
    seconds: float
    core_hours: float
    cost: float | None


class Saving(Struct, frozen=True):
    """What saves cost, and what they keep, at some number of preemptions a day."""

    interval: float
    bytes_a_day: int
    requests_a_day: int  # to write shards
    seconds_a_preemption: float
    kept: float


class Plan(Struct, frozen=True):
    """`after_loss` is the job on one host fewer, or why it couldn't go on; None for one host.

    `spare_hosts` can be lost before any replica gets more rows. `batches_with_slack` are the
    nearest batch sizes for which that is at least one. `kept` maps preemptions a day to the
    fraction of the time that is left for training, and `saving` to the rest of that estimate.
    `checkpoint_interval` and `seconds_a_preemption` are those of the most preemptions.
    `stored_bytes` is the most that the store will hold. `epochs` are those of each source of a
    mixture, or of all the "data". `advice` names keys of the spec that may be worth a try.
    `increment_bytes` are saved for each step, between the full checkpoints.
    `needed_watchdog` is given if a first step may outlast the job's `cluster.watchdog`.
    `run` is all steps through the most preemptions, with padding counted as tokens.
    `stretch` is a calm replay of the steps between two checkpoints that are kept for good.
    """

    parameters: int
    batch: int
    host: HostShape
    rates: Rates
    checkpoint_bytes: int
    checkpoint_interval: float
    now: Situation
    after_loss: Situation | str | None
    spare_hosts: int
    batches_with_slack: tuple[int, ...]
    seconds_a_preemption: float
    kept: dict[int, float]
    saving: dict[int, Saving]
    stored_bytes: int
    epochs: dict[str, float]
    advice: str | None
    run: Bill
    stretch: Bill
    increment_bytes: int = 0
    needed_watchdog: int | None = None
