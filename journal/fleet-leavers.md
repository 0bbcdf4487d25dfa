# Leavers, and a leader among them

## The problem

On the first real fleet, the leader and two other hosts of twelve got SIGTERM with 120 s to live, and no `cluster.notice`. Step 5 was all but prepared.
The two were gone within 4 s with most of their shards, and no leaf was given out for 22 s. A live host missed the takeover, and had to get its state again.

The causes were read from the hosts' records and the code. The simulator's scenes now have each.

| Seen | Cause | Rule now |
|---|---|---|
| Leavers went at once. | A new leader saw fewer than `min_hosts` hosts that stay, because the others had yet to call, and dismissed the leavers as at a stop. | It waits while known hosts are absent, up to a third of a time-out after the last call. |
| The old leader went 1 s after the takeover. | A leaver with no stated time had 12 s. | It stays while it is needed, for up to 110 s. To go early costs as much as to be killed. |
| Step 5 was stored again. | The leader stepped down half a second after its signal. | It leads until the handovers are done, and a step that needs no more passes is committed. With no stated time it waits 24 s at most. |
| A live host was left out. | It learned of the new leader from the lease, on a busy store. | It follows the new leader's probe. The leader waits 2 s for absent hosts, and plans again if one has called meanwhile. |
| The old leader could miss the takeover. | A new leader didn't wait for the lease's last holder. | It does, unless that one fell silent. |

Two appends to the log took over 7 s each, where a whole commit had taken under 2 s. Heirs were reading the lost shards' chains then. A takeover still makes about five requests in a row, and gives out no leaf until they are done.
To give out leaves before the generation is logged would be safe, as the log names those hosts already. It was not built. A host that is later than all these waits is taken back with its processes, weights and frames, but its shards are rebuilt.

## Using a notice of unknown length

A leaver's shards go first. After that a kill costs only its leaf in hand, and frames that an heir might ask for again. So it can take a chance.

- To work until killed would never end a host that a user has told to go.
- To learn the length from earlier leavers fails on a fleet that mixes notices of 0, 30 and 120 s.
- Chosen: it takes leaves that fit in two steps, and 110 s at most. The guide already asks for a grace of two steps, so a scheduler that follows it still gets code 75.

The first try took the step's length from the leader's own timings. A new leader's first step is only the rest of one, so the old leader was let go at once. The leaves' times now give it.
A leaver that falls silent no longer counts as absent, or a few of them made the leader give way to a side that wasn't there. None of this has been timed on real hosts.
