# Frames could be altered after the handshake

**Found by** a review of the source, by a model. It had no script.

**How it showed.** A relay between two ranks repeated, swapped and replayed frames, and the receiver took them, though the README called the traffic authenticated.

**Cause.** Only the handshake used the secret. Frames had an xxh3 checksum, which anyone can compute.

**Fix.** The handshake gives a key for each direction. A header holds the payload's BLAKE3 hash, and a keyed BLAKE3 of itself and its place in the connection. Keying the payload's hash was rejected: frames are queued before their link has a key, and hashing them then would hold the loop's thread.

**Test.** `tests/transport/test_forgery.py`.

**Cost.** The wire format changes, so all hosts upgrade together. A step took 6.8% longer: medians of 274 ms (265 to 284) before and 293 ms (289 to 296) after, in three alternated runs of `train examples/tiny.toml --ranks 8 --hosts 8` with `dim` 512, `ffn` 1536 and 4 layers, on one 32-core AMD EPYC machine.
