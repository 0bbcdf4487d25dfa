"""The known answers and the code in docs/canonical-order/arithmetic.md are right."""

import re
from pathlib import Path

import numpy as np

from samebits.arithmetic import elementary, floats, int8, random

PAGE = Path(__file__).parents[2] / "docs" / "canonical-order" / "arithmetic.md"
F32, STREAM = np.float32, (1, "w", 2)


def answers():
    x = F32([0.1])
    return {
        "bf(0.1)": floats.widened(floats.to_bf16(x)),
        "rowsum(x, x), x[i] = f32(i) / 7 for i < 40": floats.lane_sum(
            *[np.arange(40, dtype=F32) / 7] * 2
        ),
        "quantize(x), x[i] = i for i < 40: q[0], q[1], q[47], scale": np.concatenate(
            int8.quantized(np.arange(40, dtype=F32))
        )[[0, 1, 47, 48]],
        "exp(-7.3) in float32": floats.exp(F32([-7.3])),
        **{
            f"{kind} of -0.7: value, slope": np.ravel(floats.activate(F32([-0.7]), kind))
            for kind in ("silu", "gelu", "gelu_tanh", "tanh")
        },
        "exp(2.5), log(2.5) in float64": [elementary.exp(2.5), elementary.log(2.5)],
        "sin(2.5), cos(2.5)": elementary.sin_cos(2.5),
        "power(0.9, 7)": [elementary.power(0.9, 7)],
        'words 0 and 9 of (1, "w", 2)': random.words(*STREAM, 0, 10)[::9],
        'normal 0 and 1 of (1, "w", 2)': random.normal(*STREAM, 0, 2),
        'permute(1, "w", 2, 7, i) for i < 7': random.permute(*STREAM, 7, range(7)),
    }


def table():
    def text(x):
        return str(x) if isinstance(x, np.integer) else re.sub("0+p", "p", float(x).hex())

    return "\n".join(f"| `{k}` | `{', '.join(map(text, v))}` |" for k, v in answers().items())


def test_the_known_answers():
    assert table() in PAGE.read_text()


def test_the_fma():
    names = {}
    exec(re.search(r"```python\n(.*?)```", PAGE.read_text(), re.DOTALL)[1], names)
    step = np.arange(1, 200) * 2.0**-23
    a, b, c = F32(1 + step), F32((1 - step) * 2.0**-24), F32(1 + step)
    assert (names["fma"](a, b, c) == floats.fma(a, b, c)).all()
    assert (names["fma"](a, b, c) != F32(a.astype(float) * b + c)).any()
