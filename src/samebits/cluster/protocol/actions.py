"""An agent's actions, and the events that come from its own host."""

from msgspec import Struct

from samebits.cluster.protocol.messages import Committed, Envelope, Notice, Result
from samebits.cluster.protocol.plans import GenerationPlan, Orders

# Events. The others are an `Envelope` that arrives, and the ranks' reports in `messages`.


class Gone(Struct, frozen=True):
    """Our connection to `address` was refused, which suggests that nothing is there."""

    address: str


class MoreMemory(Struct, frozen=True):
    """This host now has so many bytes free, which is more than it has offered."""

    nbytes: int


class Terminate(Struct, frozen=True):
    """SIGTERM, Ctrl-C or a cloud's notice: leave at a step's end."""

    interrupted: bool = False  # by Ctrl-C
    deadline: float | None = None  # by the agent's clock, if the cloud has said when the host goes


# Actions. The others are in `requests`: a `Request` is one, and the `Reply` to it is an event.


class Send(Struct, frozen=True):
    address: str
    envelope: Envelope


class StartRanks(Struct, frozen=True):
    """Start the ranks of `plan.hosts[host]`. None are running."""

    plan: GenerationPlan
    host: int
    orders: Orders


class KillRanks(Struct, frozen=True):
    pass


class Show(Struct, frozen=True):
    """Tell the user. Every host is shown the same plans and commits."""

    news: GenerationPlan | Committed | Notice


class Exit(Struct, frozen=True):
    """The last action. The ranks have been killed."""

    result: Result
