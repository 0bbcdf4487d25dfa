# What a fleet's host does beside its passes

No bit changed: every pair of runs below has equal digests. Times are from four cores of a shared Ice Lake Xeon, where equal runs differ by a fifth, unless they are called real.
Those are from 12 hosts of 8 Zen 4 vCPUs, before any of these changes. [`experiments/owner_step.py`](experiments/owner_step.py) takes one layer of the 2B model, with its real matrices, through an owner's classes.

## The problem

On the real hosts a calm step took 48 to 64 s, of which the passes need 26. The update was the critical path. It had 72 core-seconds of work, but took 17 s on the best host and 59 s on the worst,
and used 3.5 cores even while no pass ran. The next weights were then ready only 8 to 11 s after the commit. A lost host's shards took one heir 60 to 100 s.

## The roofline

On 12 hosts, each computes two leaves of 1.97 billion values a step, adds as many values, and owns 164 million. A frame has about 0.6 bytes a value.
A byte costs 0.09 ns to read or copy, 0.03 for XXH3 and 0.17 for BLAKE3. A bfloat16 operation costs 0.0115.

| Stage | Passes over memory | The least, ns a value | Measured now | Core-seconds a step: the least; now |
|---|---|--:|--:|--:|
| round | none, since the product's epilogue does it | | | |
| check and code a leaf | 4 bytes, read once | 0.36 | 0.9 | 1.4; 3.5 |
| ring, join, three hashes | three copies of the code | 0.22 | not alone | 0.9; 4 (real, before) |
| hash the working copy | 2 bytes, one to three times a leaf | 0.18 each | not alone | 0.7 to 2.1 |
| encrypt, send, receive, decrypt | four, over 3.1 GB | | not alone | 1.2; 7, and 11 in the kernel and the tunnel (real, before) |
| check, decode and add | the total, read and written | 0.4 | 0.9 to 1.2 | 1.6; 4.1 |
| squares, with checks of the total and the state | 24 bytes | 2.2 | 5 to 7 | 0.4; 1.0 |
| code and store the total | 8 bytes | 0.9 | 5 to 7 | 0.15; 1.0 |
| the update's elementwise passes and hashes | 44 bytes | 8 | 40 to 48 | 1.3; 7.2 |
| Newton-Schulz, of 37,500 operations | | 430 | 460 to 650 | 71; 87 |
| code the difference | 8 bytes | 0.8 | 7 to 11 | 0.1; 1.5 |
| copy, apply and hash every difference | 6 bytes | 0.55 | 3 to 4, without the copy | 1.1; 7 |

There is no second update in place: see [fleet-owner.md](fleet-owner.md). Without Newton-Schulz the rest is about five times its limit, but under a sixth of a step's CPU time. So I went for what left cores idle.

## The update was bound by the interpreter's lock

My first guess was the 32 barriers of a matrix. But with Newton-Schulz left out, four threads took 35 ns a value of wall time, and one thread took 37 to 43. That is 6 s of a real step on any number of cores.
A stretch of 8 blocks made about a hundred short calls, each of which gives up the lock and may sleep to get it back. A virtual core wakes slowly.

| Change, each on top of the last | Without Newton-Schulz: CPU / wall, ns a value | With it |
|---|--:|--:|
| as it was, with four threads on one matrix | 76 / 34 | 584 / 170 |
| freed pages are used again | 66 / 36 | |
| only as a trial: stretches of 32 blocks | 41 / 16 | |
| one thread makes a matrix's elementwise passes, beside the next one's products; 16 blocks | | 482 / 129, 502 / 134 |
| **lanes:** three matrices' tiles share the cores; 24 blocks; one call copies a stretch for the digest | 45 / 17 | 622 / 211, 566 / 167, on disturbed cores |

I chose lanes over the row before it for the real hosts, where a stolen core that holds a phase's last tile stops all others. This machine can't show that gain.
Eight cores get five lanes, which take 1 GB of the owner's memory. The 9B job has room for one. Whole matrices on single cores would need no tiles, but nine large matrices on eight cores take twice as long as eight.

| Old and new in turn, with all changes: wall ns a value in steps 2 and 3 | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| the update, old | 199, 199 | 174, 171 | 182, 192 |
| the update, new | 134, 140 | 137, 149 | 181, 153 |
| cores in use, old; new | 3.4; 3.8 | 3.5; 3.7 | 3.4; 3.9 |
| squares, old; new | 3.8; 2.0 | 3.5; 2.4 | 4.0; 2.5 |

Beside four spinning processes at the ranks' niceness, the new update had 3.1 to 3.5 cores, where its fair part is 3.6. So I didn't park the ranks. `SCHED_IDLE` would starve them on a shared machine, and a process can't leave it again.

**Tiles.** Each held the lock for about 0.3 ms, since a product leaves the interpreter's caches cold. Tiles three times as high and wide took their time under the lock from 22 ns a value to 11, at the same CPU time.
Strips on a diagonal stay thin, or they would compute more. Lanes hold it for another 12. Eight Zen 4 cores need about 55 ns of wall time, so the lock should be busy for under half of it. **With 16 cores, or products twice as fast, it is the limit again.**
The cure would be one native call for a stretch, and one for a phase.

## New pages

Clearing new pages was 7.2% of a host process, more than anything but Muon's products. A byte took 0.15 ns, but 1.7 at the first try, probably since this virtual machine gives free pages back to its host.
A step frees and makes the same sizes: states, totals, scratch, frames and files. `system/recycling.py` keeps freed mappings under `MADV_FREE`, so the kernel can still take them. Clearing fell to 0.8%.
They count in a process's PSS, but not against the machine's available memory. Raising the allocator's thresholds would have kept them beyond the kernel's reach.

## Differences leave before the commit

An owner coded a difference when the first host asked, which was after the commit. All hosts then fetched 0.8 GB each, beside the next step's sums and update.
Now an owner sends each difference as soon as that shard is prepared. A host keeps the bytes in its spool, and applies them once a commit names their hash. Whatever it lacks then, it fetches as before.
Asking early would have needed polling for the whole update. On two hosts with one layer, weights were ready within 0.1 s of each commit after the first. I didn't time the old way there.
Frames give up a quarter of the spool's memory for it. A host with one working copy sends none.

## A leaf's path

- **The coder** works on bytes where a group's values fit them, with AVX-512. Its code is the same. That took 0.53 ns a value to 0.36 in cache, and 0.85 to 0.67 from memory. The bits of the unary part, which scalar code moves, are most of the rest. I left the decoder, which waits for the total's memory.
- **The gatherer** was woken when a message began, and could sleep twice more before the piece was whole, each time taking a rank's core. Now it is woken once. That thread had held the lock for 0.85 ns a value. I didn't time it again.
- `Link._frames` showed in profiles only because the host process is forked from within it. `Reports._report` held the lock for 0.5% of the time.

## A silent loss

Three of 12 hosts own a quarter of the state. Each of the nine heirs then has 55 million values to rebuild, through a chain of k steps.

| Cost, worked out from the real rates | Seconds | Can the others' leaves hide it? |
|---|--:|---|
| the time-out | 15 | yes |
| reading 16 + 0.95 k bytes a value at 30 MB/s | 29 + 1.7 k | yes, up to about 70 s in all, when the two open steps run out of leaves |
| Muon again, on all survivors' cores | 3 k | no |
| the lost hosts' leaves of both open steps | about 9 | no |

**So the limit is about 9 + 3 k seconds.** A base came after 16 steps and ten times a save's length, which is 30 steps here. With the save's own three steps, k was 18 on average, or 63 s.

| Change | Gain by itself |
|---|---|
| Every survivor gets the same amount to rebuild. The least loaded host used to get all, so a joiner rebuilt a lost host alone. | up to nine times less for the slowest heir (worked out) |
| A base is due once the chain has 100,000 of Muon's operations a value, and the store's limit of bytes allows it. That is every ninth or tenth step. | k is about 8, or 33 s (worked out) |
| Two bases are read at a time, and increments one ahead, so that cores work while the rest arrives. A file's header is read only after damage. With the lanes. | 77 s to 71 |
| A base's next file waits for increments that are being read. | 71 s to 62, where the bytes alone take 50 |
| A full save's next file waits for this host's rebuilds. | not timed |

The measured rows are single runs of one layer, with three steps and 30 MB/s.

**The goal of 20 s is missed: expect about 33.** It needs k under 4, or cheaper products. These were weighed, and not built:

| Option | Why not |
|---|---|
| One full save straight after another | k would be about 4. But a save takes 17 to 22 ns a value into a directory, and more into a bucket. That is about 0.5% of every step, for 12 s at each such loss, and three times the store's promised bytes. |
| Store Muon's directions | Their 2 bytes take 67 ns to read at 30 MB/s, and 55 ns to compute. |
| Keep the directions on another host | It costs about 0.4% of every step and 4 GB of each disk, and a third are lost with six hosts of 15. Reading the base then sets the pace. It would pay from about one such loss an hour. |
| Read half of the base, since two steps overwrite the weights that passes read | A block has all its arrays under one checksum, so that needs another format. It is the next thing to do for a slow store. |
| More leaves meanwhile | The third step's weights need the commit. |
| Decide the step without the heirs' states, from the working copies' quanta | The others' update would fill idle time, but there is some only when the store is the limit. |

## Full saves and a joiner

Two hosts of two cores took eight steps of one real layer, with a full save every third. Each had 10 MB/s to the store, so that a save took three steps, as a real one does. A third host joined after step 5, on the same cores.

| | Seconds from the last shard's update to the commit |
|---|--:|
| step 1 | **20.8** |
| steps 2 to 8, of which five were beside a full save | 0.1 to 0.3 |

Steps 3 to 8 took 21 to 29 s, with the joiner or without. It had both open steps' weights 1 s after it was admitted, but over loopback, so a slow link wasn't tried.

**A new run's first step still waits for a full save,** that of the initial state, since no increment can be committed without a base. Its two tries hide part of that. A chain that begins at the spec's initial weights would end the wait, but every reader of chains would have to know it.
