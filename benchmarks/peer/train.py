"""Trains a benchmark's config in PyTorch, on the cores it may use, and prints a line a step.

`benchmarks.sides` starts it, with the environment that the set-up needs.
"""

import contextlib
import json
import os
import sys
import tempfile
import time
from collections.abc import Iterator

import msgspec
import torch
from torch import Tensor, distributed, nn
from torch.nn.parallel import DistributedDataParallel

from benchmarks.peer import models
from benchmarks.peer.setup import Setup
from benchmarks.workload import Workload


def batches(workload: Workload) -> Iterator[tuple[Tensor, Tensor]]:
    """Global batches, the same on every rank: Zipf tokens, or random features with labels."""
    shape, rows = workload.shape, workload.train.batch
    random = torch.Generator().manual_seed(workload.train.seed)
    if shape.kind == "mlp":
        features = torch.randn(rows, shape.features, generator=random)
        while True:
            yield features, features[:, : shape.vocab].argmax(1)
    odds = torch.arange(1, shape.vocab + 1).double().reciprocal().cumsum(0)
    while True:
        draws = torch.rand(rows, workload.seq + 1, generator=random, dtype=torch.float64)
        tokens = torch.searchsorted(odds, draws * odds[-1])
        yield tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()


def split_tensors(model: nn.Module, mesh: distributed.DeviceMesh) -> None:
    from torch.distributed.tensor import Replicate
    from torch.distributed.tensor.parallel import (
        ColwiseParallel,
        RowwiseParallel,
        parallelize_module,
    )

    styles = {
        "stem": RowwiseParallel(input_layouts=Replicate()),
        "head.scores": ColwiseParallel(use_local_output=False),
    }
    for part in ("attention", "mlp"):
        styles[f"blocks.*.{part}.expand.parts.*"] = ColwiseParallel()
        styles[f"blocks.*.{part}.contract"] = RowwiseParallel()
    parallelize_module(model, mesh, styles)


def shard(model: nn.Module, setup: Setup, mesh: distributed.DeviceMesh, bf16: bool) -> None:
    from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

    from benchmarks.peer import collectives

    kind = torch.bfloat16 if bf16 else None  # gradients travel in bf16 too: the faster choice
    policy = MixedPrecisionPolicy(kind, kind)
    blocks = list(model.blocks)
    for piece in (*blocks, model):
        fully_shard(piece, mesh=mesh, mp_policy=policy, reshard_after_forward=False)
        if setup.collectives == "all_to_all":
            piece.set_custom_all_gather(collectives.AllGather())
            piece.set_custom_reduce_scatter(collectives.ReduceScatter())
    if setup.prefetch:
        model._set_unshard_async_op(True)
        for index, piece in enumerate((model, *blocks)):
            piece.set_modules_to_forward_prefetch(blocks[index : index + setup.prefetch])


def distribute(model: nn.Module, setup: Setup, bf16: bool) -> nn.Module:
    ranks = distributed.get_world_size()
    if setup.strategy == "fsdp2":
        shape = setup.replicate, ranks // setup.tp // setup.replicate, setup.tp
        mesh = distributed.init_device_mesh(
            "cpu", shape, mesh_dim_names=("replicate", "shard", "tp")
        )
    pieces = [*model.blocks, model.head]
    if setup.tp > 1:
        split_tensors(model, mesh["tp"])
        # Compiled together with TP's collectives, a block gets wrong gradients in PyTorch 2.13.
        between = (models.Mixing, models.Activation, nn.RMSNorm, nn.LayerNorm)
        pieces = [piece for piece in model.modules() if isinstance(piece, between)]
    for piece in {"none": [], "blocks": pieces, "model": [model]}[setup.compile]:
        piece.compile(dynamic=False)
    if setup.strategy == "fsdp2":
        shard(
            model, setup, mesh["replicate", "shard"] if setup.replicate > 1 else mesh["shard"], bf16
        )
        return model
    if ranks == 1:
        return model
    return DistributedDataParallel(
        model, init_sync=False, bucket_cap_mb=setup.bucket_mb, gradient_as_bucket_view=True
    )


def quantize(part: nn.Module) -> None:
    """torchao's int8 training, with one scale a row, in every linear layer of `part`."""
    from torchao.prototype.quantized_training import Int8MixedPrecisionTrainingConfig
    from torchao.quantization import quantize_

    quantize_(part, Int8MixedPrecisionTrainingConfig(module_swap=True))
    for layer in part.modules():
        if isinstance(layer, nn.Linear):  # torchao follows autocast only on CUDA
            layer.register_forward_pre_hook(lambda _, inputs: inputs[0].bfloat16())


def whole(tensor: Tensor) -> Tensor:
    return getattr(tensor, "full_tensor", lambda: tensor)()


class Trainer:
    def __init__(self, workload: Workload, setup: Setup) -> None:
        self.setup, self.clip = setup, workload.optimizer.clip
        bf16 = workload.peer_precision == "bf16"
        self.autocast = bf16 and setup.strategy != "fsdp2"
        torch.manual_seed(workload.train.seed)
        model = models.build(workload.shape, workload.seq, setup.fused)
        if setup.int8 != "none":
            quantize(model if setup.int8 == "model" else model.blocks)
        self.model = distribute(model, setup, bf16)
        # Under TP the norms' gains live on another mesh, and one fused call can't take both.
        meshes: dict[object, list[nn.Parameter]] = {}
        for weight in self.model.parameters():
            meshes.setdefault(getattr(weight, "device_mesh", None), []).append(weight)
        self.groups = list(meshes.values())
        rule = workload.optimizer
        options = {
            "lr": rule.lr,
            "betas": (rule.beta1, rule.beta2),
            "weight_decay": rule.weight_decay,
            "fused": True,
        }
        if setup.strategy == "zero":
            from torch.distributed.optim import ZeroRedundancyOptimizer

            self.optimizer = ZeroRedundancyOptimizer(
                self.groups[0], torch.optim.AdamW, parameters_as_bucket_view=True, **options
            )
        else:
            self.optimizer = torch.optim.AdamW([{"params": g} for g in self.groups], **options)

    def step(self, inputs: Tensor, targets: Tensor) -> float:
        """One step on this replica's rows. Returns their mean loss."""
        size = self.setup.micro or len(inputs)
        passes = list(zip(inputs.split(size), targets.split(size), strict=True))
        total = 0.0
        for number, micro in enumerate(passes, 1):
            with self._pass(last=number == len(passes)):
                with torch.autocast("cpu", torch.bfloat16, self.autocast):
                    loss = self.model(*micro) / len(passes)
                loss.backward()
            total += float(whole(loss.detach()))
        norms = [nn.utils.get_total_norm([weight.grad for weight in g]) for g in self.groups]
        norm = torch.linalg.vector_norm(torch.stack([whole(part) for part in norms]))
        for group in self.groups:
            nn.utils.clip_grads_with_norm_(group, self.clip, norm)
        self.optimizer.step()
        self.optimizer.zero_grad()
        return total

    @contextlib.contextmanager
    def _pass(self, last: bool) -> Iterator[None]:
        """Gradients are exchanged only in a step's last pass."""
        with contextlib.ExitStack() as stack:
            if self.setup.strategy == "fsdp2":
                self.model.set_requires_gradient_sync(last)
                self.model.set_reshard_after_backward(last)
            elif isinstance(self.model, DistributedDataParallel) and not last:
                stack.enter_context(self.model.no_sync())
            if self.setup.tp > 1:
                from torch.distributed.tensor.parallel import loss_parallel

                stack.enter_context(loss_parallel())
            yield


def prefer_onednn() -> None:
    """Permitting bf16 is the switch that sends float32 products to oneDNN. It must not use it."""
    torch.backends.mkldnn.matmul.fp32_precision = "bf16"
    ones = torch.full((256, 256), 1 + 2**-12)
    if not torch.equal(ones @ torch.eye(256), ones):
        sys.exit("On this processor oneDNN would round float32 products to bf16.")


def rank_main(rank: int, workload: Workload, setup: Setup, steps: int, meeting: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    ranks = len(cores) // setup.threads
    os.sched_setaffinity(0, cores[rank * setup.threads : (rank + 1) * setup.threads])
    # Gloo's threads share the rank's core, and this keeps them from preempting each other.
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    torch.set_num_threads(setup.threads)
    distributed.init_process_group("gloo", f"file://{meeting}", rank=rank, world_size=ranks)
    if setup.blas == "onednn":
        prefer_onednn()
    trainer, replicas = Trainer(workload, setup), ranks // setup.tp
    if workload.train.batch % replicas:
        sys.exit(f"{replicas} replicas can't share a batch of {workload.train.batch} evenly.")
    clock = time.perf_counter()
    for step, batch in zip(range(1, steps + 1), batches(workload), strict=False):
        loss = trainer.step(*(field.chunk(replicas)[rank // setup.tp] for field in batch))
        began, clock = clock, time.perf_counter()
        if rank == 0:
            print(json.dumps({"step": step, "loss": loss, "seconds": clock - began}), flush=True)
    distributed.barrier()
    os._exit(0)  # Gloo's destructors sometimes abort


def main(order: str) -> None:
    workload, setup, steps = msgspec.json.decode(order, type=tuple[Workload, Setup, int])
    if setup.compile != "none":
        import torch._inductor.compile_fx  # before the fork, so that the ranks share it
    import torch.multiprocessing

    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.start_processes(
            rank_main,
            (workload, setup, steps, f"{folder}/meeting"),
            nprocs=len(os.sched_getaffinity(0)) // setup.threads,
            start_method="fork",
        )


if __name__ == "__main__":
    main(sys.argv[1])
