"""Training as it is shown: a bar on a terminal, and plain lines otherwise."""

import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TYPE_CHECKING, TextIO, cast

from samebits.cli.output import Output
from samebits.cluster.events import Event, Notice, Saved, Started, Voided
from samebits.cluster.host.launch import Interrupted, Outcome, Stopped
from samebits.errors import SamebitsError, Unavailable
from samebits.results.record import RATE_STEPS, StepRecord, tokens_a_second
from samebits.store.log.run_log import RunLog
from samebits.system.signals import last_job
from samebits.text import first_few, moment, printable

if TYPE_CHECKING:
    from rich.progress import Progress

_REDRAW_SECONDS = 0.1


@last_job()
def show(start: Callable[..., Outcome], tensorboard: Path | None = None, run: str = "") -> None:
    """Call `start`, the last job of this process, show its events, and say how it ended.

    A `run` that finishes also says what its spot checks have left unchecked.
    """
    with Output(sys.stdout) as output:
        with ExitStack() as stack:
            display, on_step = _Display(output, stack), None
            if tensorboard is not None:
                from samebits.api.tracking import TensorBoard

                on_step = stack.enter_context(TensorBoard(tensorboard, warn=display.say))
                display.on_void = on_step.void
            try:
                outcome = start(on_event=display, on_step=on_step)
            except (Interrupted, Stopped) as stop:
                outcome = stop.outcome
        saved = f"Step {outcome.saved} is saved." if outcome.saved else "Nothing is saved."
        if outcome.unconfirmed:
            saved = "This host couldn't read the log, so ask `samebits status` what is saved."
        if outcome.reason == "finished":
            with suppress(SamebitsError):  # The run is done, whatever the store does now.
                if run and (state := RunLog.open(run).state).checks.passed:
                    words = state.checks.in_words(state.first_step, outcome.step)
                    output.write(f"Spot checks: {words}.\n")
            output.write(f"Finished at step {outcome.step}. {saved}\n")
        else:
            output.write(
                f"Stopped at step {outcome.step}. {saved} Run the command again to go on.\n"
            )
    if outcome.reason == "stopped":
        sys.exit(Unavailable.exit_code)


def without_a_fleet(why: str) -> str:
    return (
        f"This job doesn't take the fleet's step, because {why}. So each change of hosts stops "
        "all hosts, and they load the last checkpoint. `samebits init --fleet` has the settings."
    )


def _loss(record: StepRecord) -> str:
    loss = "no targets" if record.loss is None else f"loss {record.loss:.4f}"
    if not record.skipped:
        return loss
    if record.grad_norm is None or (record.loss is None and record.tokens):
        return "skipped: not finite"
    return f"skipped by train.skip, {'at' if record.tokens else 'with'} {loss}"


class _Display:
    def __init__(self, output: Output, stack: ExitStack) -> None:
        self._output, self._stack, self._steps = output, stack, 0
        self._terminal = output.isatty()
        self._recent: deque[StepRecord] = deque(maxlen=RATE_STEPS)
        self._saved, self._why_no_fleet = 0, ""
        self._bar: Progress | None = None
        self._drawn = 0.0
        self.on_void: Callable[[int], None] = lambda step: None

    def __call__(self, event: Event) -> None:
        match event:
            case StepRecord():
                self._recent.append(event)
                self._step(event)
            case Saved():
                self._saved = event.step
            case Started():
                self._saved, self._steps = event.step, event.until
                self._recent.clear()
                cause = f" ({event.cause})" if event.cause else ""
                self.say(
                    f"Generation {event.generation} from step {event.step}{cause}: {event.layout}"
                )
                if event.why_no_fleet not in ("", self._why_no_fleet):
                    self._why_no_fleet = event.why_no_fleet
                    self.say(without_a_fleet(event.why_no_fleet))
            case Notice():
                self.say(event.text)
                if isinstance(event, Voided):
                    self.on_void(event.step)

    def _step(self, record: StepRecord) -> None:
        rate = tokens_a_second(self._recent) or 0
        loss = _loss(record)
        facts = f"{loss}  {rate:,.0f} tokens/s  digest {record.digest[:8]}  saved {self._saved}"
        if not self._terminal:
            self.say(f"step {record.step}/{self._steps}  {facts}  {moment(time.time())}")
        else:
            self._draw(record.step, facts)
            if record.skipped:
                self.say(f"step {record.step}  {loss}")
        if record.saturated:
            names = printable(first_few(record.saturated, 3))
            self.say(f"step {record.step}  integer sums saturated in {names}")
        if record.eval_loss is not None:
            self.say(f"step {record.step}  held-out loss {record.eval_loss:.4f}")

    def _draw(self, step: int, facts: str) -> None:
        if self._bar is None:
            from rich import progress
            from rich.console import Console

            self._bar = progress.Progress(
                progress.MofNCompleteColumn(),
                progress.BarColumn(bar_width=None),
                progress.TimeRemainingColumn(),
                progress.TextColumn("{task.description}"),
                console=Console(file=cast(TextIO, self._output)),
                auto_refresh=False,
            )
            self._stack.enter_context(self._bar).add_task(facts, total=self._steps, completed=step)
        due = time.monotonic() - self._drawn >= _REDRAW_SECONDS
        self._bar.update(self._bar.task_ids[0], completed=step, description=facts, refresh=due)
        if due:
            self._drawn = time.monotonic()

    def say(self, text: str) -> None:
        if self._bar is None:
            self._output.write(f"{text}\n")
        else:
            self._bar.console.print(text, markup=False, highlight=False, emoji=False)
