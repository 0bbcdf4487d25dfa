"""The PyTorch peer on several machines. Run it on each, with that machine's --host."""

import os
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from subprocess import Popen

import click

from benchmarks import options
from benchmarks.network.report import WARM_UP, spread
from benchmarks.peer.setup import Setup
from benchmarks.workload import Workload


def train(workload: Workload, setup: Setup, steps: int) -> None:
    import torch
    from torch import distributed

    from benchmarks.peer.train import Trainer, batches

    torch.set_num_threads(setup.threads)
    distributed.init_process_group("gloo")
    rank, ranks = distributed.get_rank(), distributed.get_world_size()
    trainer, seconds = Trainer(workload, setup), []
    # Only this rank's rows are drawn, or drawing the batch would slow a large job.
    own = [f"train.batch={workload.train.batch // ranks}", f"train.seed={rank}"]
    for _, batch in zip(range(steps), batches(workload.changed(*own)), strict=False):
        began = time.perf_counter()
        loss = trainer.step(*batch)
        seconds.append(time.perf_counter() - began)
        if rank == 0:
            print(f"step {len(seconds)}: {seconds[-1]:.1f} s, loss {loss:.3f}", flush=True)
    if rank == 0:
        timed = seconds[WARM_UP:]
        rate = workload.tokens * len(timed) / sum(timed)
        print(f"{ranks} ranks: {spread(timed)}, {rate:,.0f} tokens/s, loss {loss:.2f}", flush=True)
    distributed.barrier()
    os._exit(0)  # Gloo's destructors sometimes abort


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--meet", required=True, metavar="HOST:PORT", help="A free port on host 0.")
@click.option("--host", type=int, required=True, help="This machine's number, from 0.")
@click.option("--hosts", type=int, required=True)
@click.option("--interface", required=True, help="The one that reaches the other hosts.")
@click.option("--ranks", default=1, help="On each host.")
@click.option("--until", default=20)
@click.option("--setup", "words", default="fused=true", help="As in benchmarks/peer/best.toml.")
@click.option("--as-rank", is_flag=True, hidden=True)
@options.overrides
def main(
    config: Path,
    meet: str,
    host: int,
    hosts: int,
    interface: str,
    ranks: int,
    until: int,
    words: str,
    as_rank: bool,
    overrides: Sequence[str],
) -> None:
    workload, setup = Workload.read(config, overrides), Setup.parse(words)
    if workload.train.batch % (hosts * ranks) or setup.tp > 1:
        raise click.UsageError(f"{hosts * ranks} ranks must share the batch evenly, without TP.")
    if as_rank:
        train(workload, setup, until)
    address, _, port = meet.rpartition(":")
    with tempfile.TemporaryDirectory() as scratch:
        environment = setup.environment(Path(scratch)) | {
            "GLOO_SOCKET_IFNAME": ",".join([interface] * setup.sockets),
            "MASTER_ADDR": address,
            "MASTER_PORT": port,
            "WORLD_SIZE": str(hosts * ranks),
        }
        command = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--as-rank"]
        children = [
            Popen(command, env=environment | {"RANK": str(host * ranks + rank)})
            for rank in range(ranks)
        ]
        sys.exit(any([child.wait() for child in children]))  # noqa: C419 (waits for them all)


if __name__ == "__main__":
    main()
