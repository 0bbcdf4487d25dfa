"""A job's layout, or its refusal. A leader and `plan` both ask here, so they can't disagree."""

from collections.abc import Sequence

from msgspec.structs import replace

from samebits.config import LayoutWishes
from samebits.data import Feed
from samebits.errors import NoMemory
from samebits.job import Job
from samebits.job.feeding import NO_WHOLE_MODEL, require_a_whole_model
from samebits.layout.layout import HostShape, Layout
from samebits.planning.choose import choose_layout
from samebits.planning.moves import Earlier
from samebits.spec import Spec


def place(
    job: Job,
    spec: Spec,
    hosts: Sequence[HostShape],
    wishes: LayoutWishes,
    *,
    resizing: bool = False,
    earlier: Earlier | None = None,
) -> Layout:
    """`spec` is the job's, with any amendments. The rest is as in `choose_layout`."""

    def has_whole_model(layout: Layout) -> bool:
        return any(map(layout.holds_whole_model, range(len(hosts))))

    layout = choose_layout(spec, hosts, wishes, resizing=resizing, earlier=earlier)
    if resizing and (job.feeder or isinstance(job.data, Feed)) and not has_whole_model(layout):
        # A running job goes on with whichever hosts are left, and a feed needs a whole model.
        layout = choose_layout(spec, hosts, replace(wishes, tp=1), resizing=True)
        if not has_whole_model(layout):
            raise NoMemory(NO_WHOLE_MODEL)
    require_a_whole_model(job, [has_whole_model(layout)])
    return layout
