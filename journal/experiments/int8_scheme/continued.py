"""Continue training a published model on a CPU, in a simulated scheme.

python continued.py MODEL TRAIN.npy HELD_OUT.npy SCHEME SEED RATE STEPS
"""

import sys

import numpy as np
import torch
from published import simulate
from transformers import AutoModelForCausalLM

ROWS, SEQ, HELD_OUT_ROWS = 4, 128, 32


def rows_of(path):
    return torch.from_numpy(np.load(path).astype(np.int64)).unfold(0, SEQ, SEQ)


def score(model, rows):
    simulate(model, {"fp32"})
    with torch.no_grad():
        return np.mean([model(part, labels=part).loss.item() for part in rows.split(ROWS)])


if __name__ == "__main__":
    model = AutoModelForCausalLM.from_pretrained(sys.argv[1], dtype=torch.float32).eval()
    rows, held_out = rows_of(sys.argv[2]), rows_of(sys.argv[3])[::64][:HELD_OUT_ROWS]
    scheme, seed, rate, steps = sys.argv[4], int(sys.argv[5]), float(sys.argv[6]), int(sys.argv[7])
    before = score(model, held_out)
    simulate(model, set(scheme.split("+")))
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95), fused=True)
    order = torch.randperm(len(rows), generator=torch.Generator().manual_seed(seed))
    for step, picks in enumerate(order.split(ROWS)[:steps]):
        optimizer.param_groups[0]["lr"] = rate * min((step + 1) / 5, 1 - 0.9 * step / steps)
        loss = model(rows[picks], labels=rows[picks]).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        print(f"step {step + 1}: {loss.item():.4f}", file=sys.stderr)
    print(f"{scheme}, seed {seed}: from {before:.4f} to {score(model, held_out):.4f}")
