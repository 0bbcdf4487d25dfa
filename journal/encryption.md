# Encrypting the traffic between hosts

**Decision:** every link encrypts with AES-256-GCM, in records of 512 KiB, in place of a BLAKE3 hash and MAC. There is no switch.

## The problem

Weights and gradients crossed the network in the clear, and the guide told users to add WireGuard. Somebody who tried the product as a new team would
called that a reason not to adopt it. `transport.md` had ruled out TLS as too slow in Python, and we took that to hold for any cipher. It doesn't.

## The cipher

One core of a shared Xeon with VAES, `cryptography` 51, the best of five rounds.

| Bytes in a call | BLAKE3 | AES-128-GCM | AES-256-GCM | the same, as a stream | ChaCha20-Poly1305 |
|---|--:|--:|--:|--:|--:|
| 32, in µs | 0.9 | 1.1 | 0.6 | 6.6 | 1.4 |
| 256 KiB, in GB/s | 4.8 | 10.8 | 9.1 | 7.4 | 2.7 |
| 32 MiB, in GB/s | 3.8 | 4.5 | 4.6 | 3.9 | 1.9 |

The last row is bound by memory. So a frame is cut into records, each of which is encrypted only when the socket has taken the last, and is still in the cache when the kernel
copies it. That also keeps a second copy of a large frame out of memory. The calls release the GIL. We measured no processor without VAES, where AES will be slower.

A link can last for weeks, so its key changes every 65,536 records. The pipes between a host's own processes use the same code under a fixed key, which is their checksum.

## What it costs

`python -m benchmarks.network.links`: two processes on loopback, a core each, with 256 MiB of payloads. The machine was busy. CPU time of the sender + the receiver.

| | 256 bytes, µs a frame | 160 KiB, ns a byte | 8 MiB, ns a byte | 8 MiB, GB/s |
|---|--:|--:|--:|--:|
| a plain socket | 2.1 + 1.5 | 0.23 + 0.19 | 0.28 + 0.20 | 2.9 |
| the MAC, two runs | 14 + 18, 10 + 16 | 0.56 + 0.59, 0.56 + 0.67 | 0.49 + 0.43, 0.52 + 0.47 | 1.8, 1.7 |
| the cipher's first version, in turns with those | 10 + 17, 11 + 21 | 0.41 + 0.43, 0.49 + 0.49 | 0.38 + 0.35, 0.36 + 0.32 | 2.7, 2.7 |

The roofline is the socket plus 0.11 ns for the cipher, and large frames are on it.

That looked like a clear gain, but whole steps (`experiments/byte_costs.py`, four hosts) took 4% more CPU time in three pairs of runs, and then from 14% less to 4% more.
Times on this machine couldn't decide it, so we compared `perf`'s shares, for which the model's kernels are the yardstick.

| Share of all CPU time, % | Kernels | BLAKE3 | Cipher | libc | Interpreter | Operating system |
|---|--:|--:|--:|--:|--:|--:|
| the MAC | 39.9 | 8.4 | 0 | 5.2 | 15.8 | 7.4 |
| the first version | 39.4 | 4.2 | 2.4 | 6.7 | 16.3 | 8.2 |
| **without its copies** | 40.4 | 4.3 | 3.2 | 5.1 | 16.6 | 7.4 |

Real frames have several buffers, which the first version joined, and it let the library zero each result. A stream now reads them where they are, and results go into memory that isn't zeroed.
That needs `cryptography` 47. A step costs what it did, within about 1%.

## Older releases

We first meant to break the wire, since the lease already tells a host of another release why it can't join. But in a rolling upgrade the new leader counts the old hosts that call it,
and gives way if they are more. Unheard, they would lose their job to one stray host. So the handshake is unchanged, and `compat/clear_frames.py` reads an older host's greeting and nothing else.
Nothing is ever sent in the clear, so a deposed host no longer hears its dismissal. It leaves on reading the lease, after twice `cluster.timeout`.

With four real hosts of 0.6.0, one new host gave way to two old ones, two took over from one, and `verify` passed.
