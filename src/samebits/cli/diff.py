"""samebits diff"""

import sys
from collections.abc import Iterator

import click
import msgspec

from samebits.audit.diff import Diff, diff
from samebits.cli import options
from samebits.errors import Refused
from samebits.text import count, printable


@click.command()
@click.argument("a")
@click.argument("b")
@options.as_json
def command(a: str, b: str, as_json: bool) -> None:
    """Show where runs A and B differ. The exit code is 1 if they do."""
    found = diff(a, b)
    click.echo(msgspec.json.encode(found) if as_json else printable("\n".join(_lines(found))))
    if found.compared is None and not found.spec:
        raise Refused("The runs have no step in common. Train one of them as far as the other.")
    sys.exit(0 if found.equal else 1)


def _lines(found: Diff) -> Iterator[str]:
    for side, amendments in zip("AB", found.amendments, strict=True):
        yield from (f"{side}: {each.describe()}" for each in amendments)
    yield "The specs differ:" if found.spec else "The specs are equal."
    yield from (f"  {line}" for line in found.spec)
    if found.first is None:
        if found.common:
            yield f"The {count(found.common, 'step')} that both runs have: equal."
        elif found.compared is not None:
            yield f"They have the same state after step {found.compared}, and no step in common."
        elif found.spec:
            yield "The runs have no step in common."
        if len(set(found.steps)) > 1:
            yield f"They are at steps {found.steps[0]} and {found.steps[1]}."
        return
    yield f"The first step that differs is {found.first[0].step}:"
    for side, r in zip("AB", found.first, strict=True):
        computed = f"loss {r.loss}, grad norm {r.grad_norm}, " if r.seconds else ""
        yield f"  {side}: {computed}digest {r.digest[:16]}"
    if len({record.fed for record in found.first if record.fed}) > 1:
        yield "Their feeds gave that step different rows."
    if found.checkpoint is None:
        yield "From there on they have no checkpoint of the same step, so no tensors are compared."
        return
    yield f"Tensors that differ after step {found.checkpoint}: {len(found.tensors)}"
    width = max((len(tensor.name) for tensor in found.tensors), default=0)
    for t in found.tensors:
        counts = (
            f"{t.weights:,} of {t.size:,} weights, by up to {t.largest:.3g}; {t.moments:,} moments"
        )
        yield f"  {t.name:<{width}}  {t.problem or counts}"
