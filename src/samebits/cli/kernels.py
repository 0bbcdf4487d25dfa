"""samebits kernels"""

import click

from samebits.api.kernels import check_kernels
from samebits.errors import Diverged
from samebits.system.machine import processor


@click.command()
def command() -> None:
    """Check this machine's bits with each instruction set, and time products on one core."""
    checks = check_kernels()
    click.echo(f"{processor()}: GFLOP/s of one core")
    click.echo(" " * 12 + "".join(f"{name:>8}" for name in checks[0].gflops))
    for check in checks:
        rates = "".join(f"{rate:8.1f}" for rate in check.gflops.values())
        verdict = f"WRONG bits in {', '.join(check.wrong)}" if check.wrong else "right bits"
        click.echo(f"{check.isa:12}{rates:24}  {verdict}")
    click.echo(f"Jobs use {checks[0].isa}, unless layout.isa names another.")
    if wrong := [check.isa for check in checks if check.wrong]:
        raise Diverged(
            f"This machine gets wrong bits with {', '.join(wrong)}. The cause is a faulty "
            "processor, a bad build or a bug. Use only a layout.isa whose bits are right."
        )
