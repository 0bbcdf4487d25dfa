"""`samebits join`, and what this host sent in a step. Run the same line on every machine."""

import json
import socket
import statistics
import time
from pathlib import Path

import click

import samebits
from benchmarks import options
from samebits.cluster.events import Event, Started
from samebits.state.record import StepRecord

# A step is reported a little after it ends, so the last reports count the final checkpoint too.
LAST_SECONDS = 1.0


class Meter:
    """An interface's count of bytes sent, TCP's headers and acknowledgements included."""

    def __init__(self, interface: str) -> None:
        self._counter = Path("/sys/class/net", interface, "statistics/tx_bytes")
        self._samples: list[tuple[float, int, int]] = []

    def __call__(self, event: Event) -> None:
        if isinstance(event, Started):
            self._samples.clear()
        if isinstance(event, StepRecord):
            self._samples.append((time.monotonic(), event.step, int(self._counter.read_text())))
        else:
            print(f"{time.time():.2f} {event}", flush=True)

    def bytes_a_step(self) -> int | None:
        """The slope of the count over the last generation's steps."""
        steady = [each for each in self._samples if each[0] < self._samples[-1][0] - LAST_SECONDS]
        if len(steady) < 3:
            return None
        _, steps, counts = zip(*steady, strict=True)
        return round(statistics.linear_regression(steps, counts).slope)


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--run", required=True, metavar="STORE")
@click.option("--interface", required=True, help="The one that reaches the other hosts.")
@click.option("--ranks", type=int)
@click.option("--min-hosts", type=int)
@click.option("--until", type=int)
@options.overrides
def main(config: Path, run: str, interface: str, **arguments) -> None:
    meter = Meter(interface)
    outcome = samebits.join(config, run, address=interface, on_event=meter, **arguments)
    result = {"host": socket.gethostname(), "step": outcome.step, "sent": meter.bytes_a_step()}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
