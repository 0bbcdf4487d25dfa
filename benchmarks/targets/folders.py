"""Writes a folder like a published Qwen3.5's, to try its import without downloading it.

    python -m benchmarks.targets.folders 9b benchmarks/targets/qwen3.5-9b

It has a vision tower beside the text model, and its weights are shards of bfloat16. They are zeros
that take no room on the disk, which is enough for `samebits plan`, or with --random they are drawn.
"""

import json
import math
from pathlib import Path
from typing import Any

import click
import numpy as np

from samebits.interop.hf.load import INDEX
from samebits.interop.hf.tensors import TYPES, downcast, header

_TEXT = {"vocab_size": 248_320, "head_dim": 256, "linear_num_key_heads": 16}
_KEYS = ("hidden_size", "num_hidden_layers", "num_attention_heads", "num_key_value_heads")
_EXPERTS = {
    "num_experts": 256,
    "num_experts_per_tok": 8,
    "moe_intermediate_size": 512,
    "shared_expert_intermediate_size": 512,
}
SHAPES = {
    "1b": (
        "qwen3_5",
        (1024, 24, 8, 2),
        {"intermediate_size": 3584, "linear_num_value_heads": 16},
    ),
    "9b": ("qwen3_5", (4096, 32, 16, 4), {"intermediate_size": 12_288}),
    "35b": ("qwen3_5_moe", (2048, 40, 16, 2), _EXPERTS),
}
_SHARDS, _DRAWN = 4, 16_000_057  # so many random values repeat


def on_meta(shape: str) -> Any:
    import torch
    import transformers

    kind, sizes, others = SHAPES[shape]
    text = _TEXT | dict(zip(_KEYS, sizes, strict=True)) | others
    vision = {"out_hidden_size": text["hidden_size"], "depth": 2}
    config = transformers.AutoConfig.for_model(kind, text_config=text, vision_config=vision)
    with torch.device("meta"):
        module = transformers.AutoModelForImageTextToText.from_config(config, dtype="bfloat16")
    module.config.architectures = [type(module).__name__]
    return module


def write(path: Path, shapes: dict[str, tuple[int, ...]], drawn: np.ndarray | None) -> None:
    with path.open("wb") as file:
        file.write(header(shapes, dict.fromkeys(shapes, TYPES["BF16"])))
        count = sum(map(math.prod, shapes.values()))
        file.truncate(file.tell() + 2 * count)
        if drawn is not None:
            file.writelines(drawn[: count - at].data for at in range(0, count, len(drawn)))


@click.command(help=__doc__)
@click.argument("shape", type=click.Choice(list(SHAPES)))
@click.argument("folder", type=Path)
@click.option("--random", is_flag=True, help="It takes 2 bytes of disk for each parameter.")
def main(shape: str, folder: Path, random: bool) -> None:
    from transformers.core_model_loading import revert_weight_conversion

    module = on_meta(shape)
    module.config.save_pretrained(folder)
    tensors = revert_weight_conversion(module, module.state_dict())
    normal = np.random.default_rng(0).standard_normal(_DRAWN, np.float32)
    drawn = downcast(0.02 * normal, "bfloat16") if random else None
    files = {}
    for number, names in enumerate(np.array_split(list(tensors), _SHARDS), 1):
        file = f"model-{number:05}-of-{_SHARDS:05}.safetensors"
        write(folder / file, {str(name): tuple(tensors[name].shape) for name in names}, drawn)
        files |= dict.fromkeys(map(str, names), file)
    (folder / INDEX).write_text(json.dumps({"metadata": {}, "weight_map": files}))


if __name__ == "__main__":
    main()
