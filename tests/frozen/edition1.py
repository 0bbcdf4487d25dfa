"""Models as users of release 0.1.0 wrote them. That release ran this file, for first_release/.

traces.txt has the hash of each expression's spec. run/ stopped at step 3 of 6. fork/ left it at
step 2 with another batch size, and stopped at step 4. The other text files have all their steps.
"""

import sys
from pathlib import Path

import numpy as np

import samebits
from samebits import Job, Train, nn

# x and y are floats, w is a split float, p a parameter, i and j are integers, m and n are masks.
EXPRESSIONS = """
x + y; x - 1; 2 - x; x * y; x / y; 2 / x; -x; x + i; x * m; x + p; w + x; w * 2; x + True
i + j; i - j; i * j; i + 1; 1 - i; -i; i * 0.5; i / j; i + m; m * 2; 1 - m; m + n; m * n
x ** 0; x ** 1; x ** 2; x ** 3; x ** 2.0; x ** 17; x ** 40.0; x ** 0.5; x ** 1.5; x ** -0.5
x ** -1; x ** -2; x ** -1.5; x.pow(2); 2 ** x; 2.5 ** x; i ** 0; i ** 2; i ** 0.5; i ** -1
i ** 2.0; m ** 2; 2 ** i; x.square(); i.square()
x < y; x <= 0; x > i; x >= y; x == y; i != j; i == 1; m == n; i < m; ~m; m & n; m | n; m & True
x @ y.transpose(1, 2); x @ p; x[0:, 1]; x[:, 1:]; x[..., -1]; x[:, None]
x[:, ::2]; x[...]; x[:, -2:, 1:3]; x.reshape(4, -1); x.view(-1, 4); x.flatten(1); x.unsqueeze(-1)
x.unsqueeze(1).squeeze(1); x.squeeze(1); x.transpose(1, 2); x.permute(0, 2, 1); x.contiguous()
x.split(2, -1)[1]; x.split([1, 3], 2)[0]; x.chunk(2, -1)[1]; x.unbind(1)[2]; x.gather(-1, i)
x.gather(1, i); i.gather(-1, j); m.gather(-1, j); p.expand_as(x); x[:, :1].expand(-1, 3, -1)
m[:, :1].expand_as(x); x.repeat_interleave(2, 1); i.repeat_interleave(2, -1)
x.sum(-1); x.sum((1, 2), True); w.sum(-1); i.sum(1); m.sum(-1); x.amax(1); x.amax([1, 2]); m.amax(1)
i.amax(-1); x.mean(-1); x.mean((1, 2), keepdim=True); m.mean(1); x * p.sum(); x * p.mean()
x.var(-1); x.var(-1, False); x.var(-1, True); x.var(1, keepdim=True); x.var(-1, correction=0)
x.var(-1, True, correction=0); x.var(-1, keepdim=True, correction=0); w.var(-1); i.var(-1)
x.std(-1); x.std(1, True); x.std(-1, correction=0); x.norm(dim=-1); x * p.norm()
x.softmax(); x.softmax(1); w.softmax(-1); x.logsumexp(); x.logsumexp(1, True); w.logsumexp(-1)
x.log_softmax(); x.log_softmax(1); w.log_softmax(-1); nn.softmax(x, -1); nn.log_softmax(x, 1)
x.exp(); i.exp(); x.tanh(); x.sigmoid(); x.relu(); i.relu(); x.log(); x.sqrt(); x.sin(); x.cos()
x.rsqrt(); x.abs(); abs(i); x.clamp(0); x.clamp(-1, 1); x.clamp(max=0.5); i.clamp(0, 2)
i.clamp(max=1.5); x.clamp(y); x.masked_fill(m, 0); x.masked_fill(m, -np.inf); i.masked_fill(m, 1)
x.masked_fill(np.eye(4, dtype=bool), 0.0); x.detach(); i.float(); x.bool(); i.bool()
nn.where(m, x, y); nn.where(m, 1, 0); nn.where(m, i, 0.5); nn.where(m, i, n); nn.where(m, x, 0)
nn.constant([1, 2, 3, 4]) + x; nn.gather(w); nn.positions(x); nn.one_hot(i, 4); nn.zeros_like(x)
nn.zeros_like(i); nn.zeros_like(m); nn.cat([x, y], 1); nn.cat([i, j], 2); nn.stack([x, y], -1)
nn.maximum(x, y); nn.minimum(x, 0); nn.maximum(i, j); nn.maximum(i, 0.5); nn.minimum(x, i)
nn.gelu(x); nn.gelu(x, "tanh"); nn.silu(w); nn.softplus(x); nn.logsigmoid(w); nn.swiglu(x, y)
nn.dropout(x, 0.1); nn.dropout(x, 0); nn.linear(x, y); nn.linear(x, p * np.ones((2, 4)), 1.0)
nn.rms_norm(x, p); nn.rms_norm(w); nn.layer_norm(x, p, p); nn.layer_norm(x); nn.output(x) + y
nn.attention(x, y, x, 2); nn.attention(w, w, w, 2, causal=False, rotary=[0.5], dropout=0.1)
nn.cross_entropy(x, i[..., 0]); nn.cross_entropy(w, i[..., 0], m[..., 0]) * 2 + 1
nn.cross_entropy(x, i[..., 0], ignore_index=0); nn.cross_entropy(x, i[..., 0], label_smoothing=0.1)
nn.cross_entropy(x, i[..., 0], m[..., 0]).values; nn.cross_entropy(x, i[..., 0]).values
nn.mse_loss(x, y); nn.mse_loss(x, y, m[:, :1]) / 2; nn.mse_loss(x, y, m).values
nn.binary_cross_entropy_with_logits(x, y); nn.binary_cross_entropy_with_logits(x, n, m)
nn.Loss(x, m) - nn.Loss(y, m); 1 - x.mean(); x.mean() + y[:, 0].mean(); x.mean() + p.square().sum()
"""
TRACED = [each.strip() for each in EXPRESSIONS.replace("\n", ";").split(";") if each.strip()]
# These are refused now, in a new run. refused.txt has their hashes.
REFUSED = [
    "x @ y.T",
    "nn.softmax(x)",
    "nn.cross_entropy(x.transpose(1, 2), i[..., 0])",
    "scaled(x[:, 1:]).sum(1) + x.sum(1)",
    "scaled(p) * x",
]

_GRID = np.arange(12 * 4 * 4).reshape(12, 4, 4)
DATA = {
    "x": (_GRID * 7 % 23 - 11) / 8,
    "i": _GRID * 5 % 4,
    "j": _GRID // 3 % 4,
    "m": _GRID % 3 > 0,
    "n": _GRID % 5 > 1,
}
CHANGED = "nn.softplus(x).log_softmax(-1) * y.var(-1, True) * {}"


def scaled(x):
    x *= 2
    return x


class Model(nn.Module):
    def __init__(self, expression):
        self.expression, self.p = expression, nn.Parameter(4, 0.5)
        self.x, self.y, self.w = nn.Linear(4, 4), nn.Linear(4, 4), nn.ColumnLinear(4, 4)

    def forward(self, batch):
        names = {**batch, "p": self.p, "nn": nn, "np": np, "scaled": scaled}
        names |= {name: getattr(self, name)(batch["x"]) for name in "xyw"}
        result = eval(self.expression, names)
        return result if isinstance(result, nn.Loss) else (result.float() * self.p[0]).mean()


def job_of(expression, batch=4):
    return Job(Model(expression), DATA, Train(steps=6, batch=batch))


def steps_of(run):
    return "".join(f"{step.step} {step.digest}\n" for step in samebits.committed_steps(run))


def freeze(folder, scratch):
    for name, expressions in (("traces", TRACED), ("refused", REFUSED)):
        lines = [f"{job_of(each).spec.hash[:16]} {each}\n" for each in expressions]
        (folder / f"{name}.txt").write_text("".join(lines))
    job, forked = job_of(CHANGED.format(2.0)), job_of(CHANGED.format(2.0), batch=3)
    for place, ends in ((folder, (3, 4)), (scratch, (6, 6))):
        samebits.train(job, place / "run", ranks=1, until=2)
        samebits.fork(place / "run", forked, place / "fork")
        samebits.train(job, place / "run", ranks=1, until=ends[0])
        samebits.train(forked, place / "fork", ranks=1, until=ends[1])
    for name in ("run", "fork"):
        (folder / f"{name}.txt").write_text(steps_of(scratch / name))


if __name__ == "__main__":
    freeze(*map(Path, sys.argv[1:]))
