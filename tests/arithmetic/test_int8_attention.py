"""Attention's passes in integers: their errors, and what their masks guarantee."""

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.arithmetic.int8_attention import band_words
from samebits.arithmetic.precision import Format
from samebits.system import pages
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


def attended(q, k, v, operands=Format.INT8, **options):
    out = np.full(q.shape, np.nan, np.float32)
    kernels.attention(out, q, k, v, 0.125, H, 0, operands, **options)
    return out


def test_the_forward_error_is_small():
    rng = np.random.default_rng(0)
    q, k, v, _ = inputs(rng, 64, 500)
    options = {"dropout": 0.1, "seeds": rng.integers(0, 2**32, (len(q), H), np.uint32)}
    options["sinks"] = rng.standard_normal(q.shape[:3], np.float32)
    expected = attended(q, k, v, Format.BF16, **options)
    error = np.linalg.norm(attended(q, k, v, **options) - expected)
    assert 0 < error < 0.025 * np.linalg.norm(expected)


@pytest.mark.parametrize("causal", [False, True])
def test_a_packed_document_gets_the_forward_bits_that_it_gets_alone(causal):
    q, k, v, _ = inputs(np.random.default_rng(0), 32, 400)
    k[:, :45], v[:, 345:] = np.nan, np.inf
    spans = np.repeat(np.int32([[0, 45, 345], [45, 345, 400]]), [45, 300, 55], 1)
    spans = np.stack([spans] * len(q), 1)
    positions = np.arange(400, dtype=np.int32) - spans[0]
    packed = attended(q, k, v, causal=causal, spans=spans, positions=positions)[:, 45:345]
    alone = attended(*(x[:, 45:345] for x in (q, k, v)), causal=causal)
    assert np.isfinite(alone).all()
    assert packed.tobytes() == alone.tobytes()


def test_a_value_that_is_not_finite_reaches_just_the_queries_that_see_it():
    q, k, v, _ = inputs(np.random.default_rng(0), 32, 300)
    at = np.tile(np.arange(300, dtype=np.int32), (len(q), 1))
    window = np.stack([at - 49, at + 1])
    expected = attended(q, k, v, spans=window)
    v[:, 150, :, 7], expected[:, 150:200] = np.inf, np.nan
    assert np.array_equal(attended(q, k, v, spans=window), expected, equal_nan=True)


def forward_error(q, k, v):
    """Against bfloat16, and relative to what the values' offset leaves of the result."""
    expected = attended(q, k, v, Format.BF16)
    varying = expected - expected.mean(1, keepdims=True)
    return np.linalg.norm(attended(q, k, v) - expected) / np.linalg.norm(varying)


def test_keys_that_share_a_large_offset_lose_no_accuracy_in_the_forward_pass():
    q, k, v, _ = inputs(np.random.default_rng(0), 64, 500)
    k[..., [5, 37]] += 200
    assert forward_error(q, k, v) < 0.025


def test_probabilities_that_round_to_zero_keep_the_offset_of_their_values():
    q, k, v, _ = inputs(np.random.default_rng(0), 64, 500)
    q[..., 0], k[..., 0] = 8, 0
    k[:, 0, :, 0] = 7
    assert forward_error(q, k, v + 3) < 0.06


@pytest.mark.parametrize("threads", [1, 3])
def test_kept_bands_change_no_bit_and_are_read_in_place_of_their_tokens(threads):
    q, k, v, _ = (x[:1] for x in inputs(np.random.default_rng(0), 40, 400))
    slots = pages.zeros(4 * 3 * band_words(40, 40)).view(np.float32).reshape(1, 3, -1)
    bands = slots, np.zeros((1, 3), np.int32)
    for isa in kernels.instruction_sets():
        kernels.configure(isa, threads)
        expected, bands[1][:] = attended(q, k, v), 0
        for at in (5, 127, 128, 129, 256, 399):
            found = attended(q[:, at : at + 1], k, v, offsets=np.int32([at]), bands=bands)
            assert found.tobytes() == expected[:, at].tobytes()
        lost = np.where(np.arange(400)[:, None, None] < 384, np.float32(np.nan), k)
        found = attended(q[:, 399:], lost, v, offsets=np.int32([399]), bands=bands)
        assert found.tobytes() == expected[:, 399].tobytes()
