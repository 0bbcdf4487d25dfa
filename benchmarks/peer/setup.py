"""One way to run the peer: its parallelism, its compiler and its allocator."""

import ctypes.util
import os
import subprocess
import tomllib
from pathlib import Path
from typing import Literal

import msgspec

from benchmarks.workload import Workload
from samebits import config
from samebits.errors import Refused

# Huge pages, and freed memory kept: otherwise every large activation is faulted in again.
GLIBC = {"hugetlb": 1, "mmap_max": 0, "trim_threshold": 1 << 36, "top_pad": 1 << 26}


class Setup(config.Section, frozen=True, omit_defaults=True):
    threads: int = 1  # of each rank; the cores decide the number of ranks
    micro: int | None = None  # sequences in a pass; by default, all of a rank's
    strategy: Literal["ddp", "zero", "fsdp2"] = "ddp"
    tp: int = 1  # with fsdp2
    compile: Literal["none", "blocks", "model"] = "blocks"
    fused: bool = False  # one product for Q, K and V, and one for gate and up
    int8: Literal["none", "blocks", "model"] = "none"  # where torchao's int8 products are used
    allocator: Literal["stock", "glibc", "tcmalloc"] = "glibc"
    blas: Literal["stock", "intel", "onednn"] = "intel"
    bucket_mb: int = 25
    replicate: int = 1  # with fsdp2: copies of the sharded state, which makes it HSDP
    collectives: Literal["stock", "all_to_all"] = "stock"  # with fsdp2
    prefetch: int = 0  # with fsdp2: blocks whose weights are gathered ahead of forward
    sockets: int = 1  # between two ranks on different hosts, each with a thread of Gloo's
    attention: str = "sdpa"  # with transformers' classes: their attn_implementation
    experts: str | None = None  # and their experts_implementation, if not the default

    @classmethod
    def parse(cls, text: str) -> "Setup":
        """From words such as `threads=4 allocator=tcmalloc`."""
        pairs = dict(word.split("=", 1) for word in text.split())
        return msgspec.convert(pairs, cls, strict=False)

    def __str__(self) -> str:
        pairs = msgspec.to_builtins(self).items()
        return " ".join(f"{key}={value}" for key, value in pairs).lower()

    def environment(self, scratch: Path) -> dict[str, str]:
        preload, extra = [], {}
        if self.allocator == "glibc":
            extra["GLIBC_TUNABLES"] = ":".join(f"glibc.malloc.{k}={v}" for k, v in GLIBC.items())
        if self.allocator == "tcmalloc":
            if not (library := ctypes.util.find_library("tcmalloc_minimal")):
                raise Refused("This set-up needs tcmalloc (Debian: libtcmalloc-minimal4).")
            preload.append(library)
        if self.blas != "stock":
            preload.append(str(_vendor_shim(scratch)))
        return (
            os.environ
            | extra
            | {
                "LD_PRELOAD": ":".join(preload),
                "OMP_NUM_THREADS": str(self.threads),
                "GLOO_SOCKET_IFNAME": "lo",
                "TORCHINDUCTOR_VEC_ISA_OK": "1",  # skips a test compilation at every start
                "TORCHINDUCTOR_COMPILE_THREADS": "1",  # no idle compilers in the memory figure
            }
        )


def _vendor_shim(scratch: Path) -> Path:
    """A library that makes MKL take its AVX-512 kernels on AMD processors too."""
    library = scratch / "vendor.so"
    source = b"int mkl_serv_intel_cpu_true(void) { return 1; }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, check=True)
    return library


def best(workload: Workload, cores: int, tp: int = 1) -> Setup:
    """The fastest set-up that `benchmarks.tune` has found, for the nearest number of cores."""
    table = tomllib.loads(Path(__file__).with_name("best.toml").read_text())
    name = workload.name + (f"-tp{tp}" if tp > 1 else "")
    known = table.get(name, {}).get(workload.peer_precision)
    if not known:
        return Setup(strategy="fsdp2", tp=tp) if tp > 1 else Setup()
    setup = Setup.parse(known[min(known, key=lambda tuned: abs(int(tuned) - cores))])
    return msgspec.structs.replace(setup, threads=min(setup.threads, cores))
