"""Attention's backward pass in integers: its error, and what its masks guarantee."""

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from tests.arithmetic.test_attention_masks import H, inputs


def gradients(q, k, v, dout, operands=Format.INT8, **options):
    results = np.full((3, *q.shape), np.nan, np.float32)
    kernels.attention_backward(*results, dout, q, k, v, 0.125, H, 0, operands, **options)
    return results


@pytest.mark.parametrize("offset", [0, 8])
def test_the_error_is_small_even_if_all_keys_and_values_share_an_offset(offset):
    rng = np.random.default_rng(0)
    q, k, v, dout = inputs(rng, 64, 500)
    arrays = q, k + offset, v + offset / 4, dout
    options = {"dropout": 0.1, "seeds": rng.integers(0, 2**32, (len(q), H), np.uint32)}
    options["sinks"] = rng.standard_normal(q.shape[:3], np.float32)
    exact = gradients(*arrays, Format.BF16, **options)
    for found, expected in zip(gradients(*arrays, **options), exact, strict=True):
        assert 0 < np.linalg.norm(found - expected) < 0.025 * np.linalg.norm(expected)


def test_tokens_that_no_target_sees_get_no_gradient():
    q, k, v, dout = inputs(np.random.default_rng(0), 32, 300)
    dout[:, :150] = dout[:, 200:] = 0
    spans = np.repeat(np.int32([[0, 140], [140, 300]]), [140, 160], 1)
    found = gradients(q, k, v, dout, spans=np.stack([spans] * len(q), 1))
    assert np.flatnonzero(found.any((0, 1, 3, 4))).tolist() == list(range(140, 200))


def test_leaving_out_whole_bands_of_padding_changes_no_bit():
    arrays = inputs(np.random.default_rng(0), 32, 400)
    arrays[3][:, 200:] = 0
    short = gradients(*(x[:, :256] for x in arrays))
    assert gradients(*arrays)[:, :, :256].tobytes() == short.tobytes()


def test_what_a_hidden_key_holds_changes_no_bit():
    rng = np.random.default_rng(0)
    q, k, v, dout = inputs(rng, 32)
    visible = rng.integers(0, 2, q.shape[:2], np.int32)
    expected = gradients(q, k, v, dout, visible=visible)
    k[visible == 0], v[visible == 0] = np.nan, np.inf
    assert np.isfinite(expected).all()
    assert gradients(q, k, v, dout, visible=visible).tobytes() == expected.tobytes()
