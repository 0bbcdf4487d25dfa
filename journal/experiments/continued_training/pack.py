"""Pack distilgpt2 and some prose into 28 MB for `probe.py`: pack.py DEB_FOLDER OUT_FOLDER.

The GPU that we could borrow took no more. Each matrix is rounded column by column, with each
error spread over the later columns as in GPTQ, and then Huffman-coded. Only the commonest
tokens are kept, and the others are left out of all text. Run it from the
repository's root, with `PYTHONPATH=.` and the packages of `benchmarks.learning.corpus.PROSE`.
"""

import json
import lzma
import sys
import zlib
from collections import Counter
from pathlib import Path

import numpy as np
import torch
from huggingface_hub import hf_hub_download
from transformers import AutoModelForCausalLM, AutoTokenizer
from transformers.pytorch_utils import Conv1D

from benchmarks.learning import corpus

NAME = "distilbert/distilgpt2"
BITS, EMBEDDING_BITS = 3.85, 4.2
VOCABULARY = 12_288
END = 50256
SEQ, HELD_OUT_ROWS, CALIBRATION_ROWS = 256, 256, 48


def coded(levels):
    coder = zlib.compressobj(strategy=zlib.Z_HUFFMAN_ONLY)
    return coder.compress(levels.to(torch.int8).contiguous().numpy().tobytes()) + coder.flush()


def rounded(columns, gram, bits):
    """Each column's levels and step."""
    gram = gram + 0.1 * gram.diag().median() * torch.eye(len(gram))
    upper = torch.linalg.cholesky(torch.linalg.inv(gram.double()), upper=True).float()
    steps, least = upper.diag() / upper.diag().mean() * columns.std() / 2, columns.abs().amax(1)
    levels = torch.empty_like(columns)
    for _ in range(3):
        used, left = torch.maximum(steps, least / 120), columns.clone()
        for first in range(0, len(left), 32):
            end, errors = first + 32, []
            for i in range(first, end):
                levels[i] = (left[i] / used[i]).round().clamp(-127, 127)
                errors.append((left[i] - levels[i] * used[i]) / upper[i, i])
                left[i + 1 : end] -= upper[i, i + 1 : end, None] * errors[-1]
            left[end:] -= upper[first:end, end:].T @ torch.stack(errors)
        steps = steps * 2 ** (8 * len(coded(levels)) / levels.numel() - bits)
    return levels, used


def texts(packages):
    patterns = {x: key for key, names in corpus.SOURCES.items() for x in names.split()}
    documents, seen = [], set()
    for name in sorted(corpus.PROSE):
        files = corpus.read(max(packages.glob(f"{name}_*.deb")), patterns[name])
        documents += corpus.documents_of(files, seen)
    parts = corpus.split(documents)
    return {"train": parts["train"][:800], "held-out": parts["held-out"][:80]}, parts["train"][800:]


@torch.no_grad()
def main(packages, out):
    model = AutoModelForCausalLM.from_pretrained(NAME, dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(NAME)
    parts, unused = texts(packages)
    parts["tokenizer"] = Path(hf_hub_download(NAME, "tokenizer.json")).read_text()
    code = sorted(Path(torch.__file__).parents[1].rglob("*.py"))[::60]
    sample = parts["train"] + [x.read_text(errors="ignore")[:8000] for x in code]
    counts = Counter(x for ids in tokenizer(sample).input_ids for x in [*ids, END])
    parts["kept"] = sorted(x for x, _ in counts.most_common(VOCABULARY))
    new_ids = {old: new for new, old in enumerate(parts["kept"])}
    model.lm_head.weight.data = model.lm_head.weight[parts["kept"]]  # and the tied embedding
    model.config.vocab_size = VOCABULARY
    (out / "prose.xz").write_bytes(lzma.compress(json.dumps(parts).encode()))

    def rows(documents, count):
        tokens = [x for ids in tokenizer(documents).input_ids for x in [*ids, END]]
        tokens = [new_ids[x] for x in tokens if x in new_ids]
        return torch.tensor(tokens[: count * (SEQ + 1)]).view(count, -1)

    def loss():
        batches = rows(parts["held-out"], HELD_OUT_ROWS).split(4)
        return np.mean([model(x, labels=x).loss.item() for x in batches])

    linears = {k: x for k, x in model.named_modules() if isinstance(x, torch.nn.Linear | Conv1D)}
    grams = dict.fromkeys(linears.values(), 0)

    def watch(layer, inputs):
        grams[layer] += inputs[0].flatten(0, 1).T @ inputs[0].flatten(0, 1)

    hooks = [layer.register_forward_pre_hook(watch) for layer in grams]
    for batch in rows([x[:1200] for x in unused[:80]], CALIBRATION_ROWS).split(4):
        model(batch)
    for hook in hooks:
        hook.remove()
    packed = {k: x.numpy() for k, x in model.state_dict().items() if x.ndim == 1}
    packed["transformer.wpe.weight"] = model.transformer.wpe.weight[:512].half().numpy()
    for name, layer in linears.items():
        columns, gram, bits = layer.weight, grams[layer], BITS
        if name == "lm_head":  # It is the embedding too, which weighs all columns alike.
            gram, bits = gram + gram.diag().median() * torch.eye(len(gram)), EMBEDDING_BITS
            columns = columns.T
        levels, steps = rounded(columns.contiguous(), gram, bits)
        packed[f"{name}.levels"] = np.frombuffer(coded(levels), np.uint8)
        packed[f"{name}.steps"] = steps.numpy()
    np.savez(out / "weights.npz", **packed)
    print("Before any rounding, the held-out loss was", loss(), flush=True)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
