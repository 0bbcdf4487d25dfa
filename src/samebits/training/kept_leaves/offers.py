"""What hosts offer of a step's sums, and which offers the step uses. There is no I/O here.

A term is one leaf's gradient from one use of a parameter, and every term must count exactly once.
A leaf that is kept only in part is computed again, without adding the terms that are kept.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from samebits.graph.blocks import Block
from samebits.results.worst_rows import Worst
from samebits.training.totals import NamedSums
from samebits.zero.working_copy import WorkingCopy

Source = tuple[int, int]  # the generation that computed some sums, and the host's place in it
HASHES = 2**64


class LeafResult(Struct, frozen=True, array_like=True):
    """What a leaf adds to its step's record."""

    loss: float
    targets: int
    named: NamedSums
    worst: Worst


class Offer(Struct, frozen=True, array_like=True):
    """Describes one host's sealed sums of one step. Parameters go by their place in the graph.

    `terms` has a bit for each use that the sums include, by leaf. The leaves that `passed` ran to
    their end here, and the last pipeline stage has their results. With stages, `inputs` has the
    hashes of what each rank of a replica received for a leaf from the neighbouring stages.
    """

    source: Source
    step: int
    built_on: tuple[Source, ...]  # the offers that its own generation used
    stage: int
    stages: int
    read: tuple[int, ...]  # the parameters whose weights and quanta hash to `weights`
    weights: int
    summed: tuple[int, ...]  # the parameters that it has sums of
    terms: dict[int, bytes]
    passed: dict[int, LeafResult | None]
    inputs: dict[int, tuple[int, ...]] = {}
    saturated: frozenset[str] = frozenset()
    seconds: float = 0.0  # that the host took for the leaves that passed
    term_peaks: dict[str, float] = {}


class KeptStep(Struct, frozen=True, array_like=True):
    """What all ranks must know of the offers that a step uses.

    `terms` and `inputs` are as in `Offer`, for the leaves that aren't `finished`. The second has
    them by stage. `copies` says how many of the offers have sums of each parameter.
    """

    sources: tuple[Source, ...] = ()
    finished: frozenset[int] = frozenset()
    terms: dict[int, bytes] = {}
    inputs: dict[int, dict[int, tuple[int, ...]]] = {}
    copies: dict[int, int] = {}


def to_bytes(uses: int) -> bytes:
    return uses.to_bytes(-(-uses.bit_length() // 8), "little")


def from_bytes(uses: bytes) -> int:
    return int.from_bytes(uses, "little")


def weights_hash(copy: WorkingCopy, blocks: Iterable[Block]) -> int:
    """Of these blocks' weights and quanta. The hashes of any parts add up to that of the whole."""
    total = 0
    for id, name, _, start, stop in blocks:
        seed = id
        if name in copy.quanta:
            seed = xxh3_64_intdigest(copy.quanta[name][start:stop].data, id)
        total += xxh3_64_intdigest(copy.weights[name][start:stop].data, seed)
    return total % HASHES


def usable(offers: Iterable[Offer], weights: Mapping[int, int]) -> list[Offer]:
    """The offers of one step that read the right `weights`, and fit with the newest one."""
    right = [x for x in offers if sum(weights.get(at, 0) for at in x.read) % HASHES == x.weights]
    right.sort(key=lambda offer: offer.source, reverse=True)
    chosen: list[Offer] = []
    counted = defaultdict[int, int](int)
    for offer in right:
        is_related = offer.source[0] == right[0].source[0] or offer.source in right[0].built_on
        terms = {leaf: from_bytes(uses) for leaf, uses in offer.terms.items()}
        if is_related and not any(counted[leaf] & uses for leaf, uses in terms.items()):
            chosen.append(offer)
            for leaf, uses in terms.items():
                counted[leaf] |= uses
    return chosen


def combine(offers: Sequence[Offer], uses: int) -> KeptStep:
    """For `usable` offers, of a graph with so many `uses`.

    A leaf is finished only if the last generation that added to it passed it through all stages,
    on hosts whose offers are here. Otherwise a lost host may have had a part in its kept terms.
    The leaf is then computed again, and each stage must receive the `inputs` that it did before.
    """
    terms, last_added = defaultdict[int, int](int), defaultdict[int, int](int)
    passes = Counter((x.source[0], leaf) for x in offers for leaf in x.passed)
    stages = {offer.source[0]: offer.stages for offer in offers}
    for offer in offers:
        for leaf, added in offer.terms.items():
            terms[leaf] |= from_bytes(added)
            last_added[leaf] = max(last_added[leaf], offer.source[0])
    finished = frozenset(
        leaf
        for leaf, generation in last_added.items()
        if terms[leaf] == 2**uses - 1 and passes[generation, leaf] == stages[generation]
    )
    inputs = defaultdict[int, dict[int, tuple[int, ...]]](dict)
    for offer in offers:
        inputs[offer.stage] |= {x: each for x, each in offer.inputs.items() if x not in finished}
    return KeptStep(
        tuple(offer.source for offer in offers),
        finished,
        {leaf: to_bytes(added) for leaf, added in terms.items() if leaf not in finished},
        dict(inputs),
        dict(Counter(parameter for offer in offers for parameter in offer.summed)),
    )
