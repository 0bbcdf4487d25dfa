# What the store's fixes cost

`examples/tiny.toml` with integer sums and `checkpoint.keep_every = 20`, on two hosts of one rank and one thread. The store was a MinIO with one drive
on the same, otherwise idle, AMD EPYC. Each figure is the whole command's seconds: the median and the range of three alternated runs.

| Command | 0.5.0 (b13b1aa8) | 56eaa8d3 |
|---|---|---|
| `train --until 100` | 19.8 (15.4 to 20.1) | 19.5 (17.2 to 20.9) |
| `train --until 101` after it | 2.3 (2.0 to 2.4) | 2.5 (2.1 to 3.0) |
| a first `backup`, within the bucket | 1.7 (1.6 to 2.0) | 2.4 (2.2 to 2.5) |
| a second, with nothing new | 0.7 (0.7 to 0.9) | 1.4 (1.3 to 1.5) |
| `recover`, with nothing to do | 1.0 (0.9 to 1.2) | 1.5 (1.4 to 1.8) |
| `recover --step 101` after a rewind to 40 | 1.0 (0.7 to 1.0) | 1.6 (1.5 to 2.0) |

Training shows no cost beyond the noise. `backup` and `recover` each take about 0.6 s more. A later `backup` now reads the whole copy, so its cost
grows with the run's bytes. Nothing here shows that, or a store that is far away.

`store/entries.py` was looked at too, as the largest file of the store. It holds the log's entries and the state that they add up to. Each refers to the
other, so they stay together. Only the search for logged steps moved, to `steps.py`.
