"""How the built-in models take packed rows."""

from collections.abc import Mapping

from samebits import nn


def packing_of(batch: Mapping[str, nn.Tensor]) -> dict[str, nn.Tensor]:
    """Keywords for `nn.attention`. Without any, a user's block need take nothing but its input."""
    return {"documents": batch["documents"]} if "documents" in batch else {}
