"""Makes the soak's job take the fleet's step, as quickly as it can.

Each shard costs some 10 ms of a step, however small it is, so the model has only two. And the
leader looks at each report at once, since its rests would add 100 ms. See journal/a-long-fleet.md.
"""

from samebits import nn
from samebits.cluster.protocol.leader import Leader
from samebits.models.llama import Llama, LlamaConfig
from tests.fleet import switch

VARIABLE = "SOAK_FLEETS_STEP"  # The commands that have it call `turn_on`.
OVERRIDES = "train.precision=int8-max", "train.batch=3", "model.layers=1", "model.tied=true"


def turn_on() -> None:
    switch.turn_on()
    Leader._can_rest = lambda _: False
    shrink_llamas()


def shrink_llamas() -> None:
    Llama.__init__ = _make_two_matrices


class _Block(nn.Module):
    """Its matrix needs a name that published Llamas have."""

    def __init__(self, dim: int) -> None:
        self.mlp = nn.Module()
        self.mlp.up = nn.Linear(dim, dim, bias=False)

    def forward(self, x: nn.Tensor, **_: nn.Tensor) -> nn.Tensor:
        return x + self.mlp.up(x)


def _make_two_matrices(model: Llama, config: LlamaConfig) -> None:
    """Muon updates the hidden one, and AdamW the embedding, which is also the output layer."""
    model.config = config
    model.embed = nn.Embedding(config.vocab, config.dim)
    model.blocks = [_Block(config.dim)]
    model.norm = nn.Tanh()
    model.head = nn.ColumnLinear(config.dim, config.vocab, bias=False, padded=True)
    model.head.weight = model.embed.weight
