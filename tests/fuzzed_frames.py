"""Targets for test_fuzz.py: what ranks send each other, damaged before it got its checksum.

Each decoder must accept a frame or raise ValueError, for which the receiver drops the sender.
"""

from contextlib import contextmanager

import msgspec
import numpy as np
import zstandard

from samebits import Refused
from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.results import digest
from samebits.results.spot_checks import Kind, Result
from samebits.training import totals as adding
from samebits.training.spot_checks import pieces
from samebits.training.spot_checks.tally import Tally
from samebits.zero import differences
from samebits.zero.integer import coding
from samebits.zero.tree import exponents
from tests.arithmetic.cases import CASES, run
from tests.mutations import NUMBERS, mutate_bytes, mutate_msgpack
from tests.zero.frames import frame_of


@contextmanager
def refusing():
    try:
        yield
    except ValueError as error:
        raise Refused(str(error)) from None


def mutate_streams(choose, frame, sizes):
    """`frame` is as `Streams.pack` makes it, with so many sizes."""
    if choose.random() < 0.3:
        return memoryview(mutate_bytes(choose, frame))
    streams, rest = [], frame[8 * sizes :]
    while rest:
        reader = zstandard.ZstdDecompressor().decompressobj()
        streams.append(reader.decompress(rest))
        rest = reader.unused_data
    at = choose.randrange(len(streams))
    streams[at] = mutate_bytes(choose, streams[at])
    streams = [zstandard.compress(stream) for stream in streams]
    if choose.random() < 0.1:  # a header that promises any size
        size = choose.choice(NUMBERS) % 2**64
        streams[at] = streams[at][:4] + b"\xe0" + size.to_bytes(8, "little") + streams[at][6:]
    head = np.uint64([len(stream) for stream in streams[:sizes]]).tobytes()
    return memoryview(head + b"".join(streams))


def weights(_, choose):
    random = np.random.default_rng(0)
    olds = [random.integers(0, 2**16, size, np.uint16) for size in (1, 64, 131)]
    news = [old + random.integers(-12, 12, old.size).astype(np.uint16) for old in olds]
    sound, decoder = differences.Encoder().encode(olds, news), differences.Decoder()

    def attempt():
        frame = mutate_streams(choose, sound, 2)
        with refusing():
            decoder.apply(frame, [old.copy() for old in olds])

    return attempt


def packed_gradients(_, choose):
    random = np.random.default_rng(0)
    values = np.float32(random.standard_normal(300) * 2.0 ** random.integers(-20, 0, 300))
    unpacker = exponents.Unpacker()

    def attempt():
        sent = choose.choice([values, kernels.to_bf16(values)])
        rest, *coded = exponents.Packer().pack([sent.copy()])
        frame = mutate_bytes(choose, rest) if choose.random() < 0.1 else bytes(rest)
        frame += mutate_streams(choose, b"".join(coded), 1)
        with refusing():
            unpacker.unpack(memoryview(frame), [np.empty_like(sent)])

    return attempt


def integer_sums(_, choose):
    random, encoder = np.random.default_rng(0), coding.Encoder()
    sizes = (131, 150), (256, 0), (600, 3), (257, 2**31 - 1)
    arrays = [random.integers(-reach, reach, size, np.int32, True) for size, reach in sizes]

    def attempt():
        kernels.configure(choose.choice(kernels.instruction_sets()))
        sent = choose.sample(arrays, 2)
        frame = memoryview(mutate_bytes(choose, frame_of(sent, encoder)))
        with refusing():
            coding.add([np.zeros_like(values) for values in sent], frame)

    return attempt


def spot_check_pieces(_, choose):
    """A piece is a kernel's call, so this tries the C module's checks too."""
    sound = []

    def watcher(described, call):
        capture = pieces.Capture(Kind("forward", described.name), described, choose, 1 << 30)
        piece = pieces.Piece(capture.recipe, Result(0, 0, 0, ""), capture.inputs)
        sound.append([bytes(part) for part in pieces.encode([piece])])
        return call

    kernels.watch(watcher)
    for name in CASES:
        for seed in range(3):
            run(kernels, name, seed, largest=9)
    kernels.watch(None)

    def attempt():
        head, inputs = choose.choice(sound)
        if choose.random() < 0.2:
            frame = mutate_bytes(choose, head + inputs)
        else:
            head = mutate_msgpack(choose, head[4 : 4 + int.from_bytes(head[:4], "little")])
            head = len(head).to_bytes(4, "little") + head
            frame = head + bytes(-len(head) % 64) + inputs
        with refusing():
            for piece in pieces.decode(bytearray(frame)):
                pieces.Redo(piece).is_defined()

    return attempt


def totals(_, choose):
    def part(rank, leaves):
        return adding.Totals(
            *("step 1", rank, ((leaves, 1.5),), 7, "12345"),
            compute={rank: 0.5},
            partial_digest=bytes(2 * digest.WORDS),
            named={"accuracy": ("5", 3)},
            checks=Tally(1.0, agreed=2, new_kinds=frozenset([Kind("forward", "matmul")])),
            rows={rank: 2},
            peaks={"weight": 0.25},
            saturated=frozenset(["weight"]),
        )

    ours, sound = part(0, Span(0, 2)), msgspec.msgpack.encode(part(1, Span(2, 4)))

    def attempt():
        frame = mutate_msgpack(choose, sound)
        with refusing():
            adding.merge(Span(0, 4), [ours, adding._decode(frame)])

    return attempt
