"""What the log knows of failed self-tests, and of the machines that its checkpoints came from."""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from samebits.trust.faults import STEPS_REMEMBERED, Count, Gap, Suspect, joined, share_cores


class FailedTest(Struct, frozen=True):
    """A `host` got a known answer wrong as `generation` began, or after it had ended.

    `step` is the last one that its machine computed for a checkpoint, or 0. It is `guessed` if the
    log doesn't say which machines did, and the host is then not barred for it. Nor is an `idle`
    one, whose machine was new to the run, and which a fleet had named but given no work.
    """

    host: Suspect
    generation: Count
    step: Count
    text: str
    guessed: bool = False
    idle: bool = False

    @property
    def cause(self) -> str:
        return f"{self.host.hostname} failed a self-test"


class SelfTests(Struct, frozen=True, omit_defaults=True):
    """`saved` has the recent steps that each machine computed for a checkpoint, cleared or not.

    No step may be committed until each `failed` test is judged, so the next commit drops them.
    """

    saved: tuple[Gap, ...] = ()
    failed: tuple[FailedTest, ...] = ()

    def last_saved_by(self, hostname: str) -> int:
        return max((s.last for s in self.saved if share_cores(s.machine, hostname)), default=0)

    def last_unnamed(self, step: int) -> int:
        """The last up to `step` with no machine, as 0.3.0 saved it or an older log took it up."""
        for span in sorted(self.saved, key=lambda each: -each.last):
            if span.first <= step <= span.last:
                step = span.first - 1
        return step

    def after_save(self, hostnames: Collection[str], loaded: int, step: int) -> "SelfTests":
        recent = (each for each in self.saved if each.last >= step - STEPS_REMEMBERED)
        new = (Gap(loaded + 1, step, name) for name in hostnames)
        return replace(self, saved=joined((*recent, *new)))

    def after_failure(self, test: FailedTest) -> "SelfTests":
        others = (each for each in self.failed if each.host.hostname != test.host.hostname)
        return replace(self, failed=(*others, test))

    def after_rewind(self, step: int) -> "SelfTests":
        return SelfTests(
            joined(replace(each, last=min(each.last, step)) for each in self.saved),
            tuple(replace(each, step=min(each.step, step)) for each in self.failed),
        )
