"""Frames of integer sums, as a host sends them."""

from samebits.store.checkpoints.sums import CODE_SLACK
from samebits.zero.integer.coding import Encoder


def frame_of(arrays, encoder=None):
    encoder = encoder or Encoder()
    return b"".join(bytes(code) for each in arrays for _, code in encoder.encode(each)) + CODE_SLACK
