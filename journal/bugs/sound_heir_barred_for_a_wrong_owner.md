# A sound heir was barred for its predecessor's wrong update

In no release. An owner of a fleet updated a shard wrongly and was killed. Its heir rebuilt the shard from the chain, missed the committed hash, and opened a dispute.
Two redos then showed the log to be wrong, just as the heir had said. But the job barred the heir, and with two hosts left it waited for ever.

A dispute tells results apart by the text of their difference. The heir's is of one shard, so it equalled no redo's, and counted as a third, wrong result that one machine had computed alone.
With its part in the logged step, that made the two wrong results for which a machine is barred. The bar also counted as the explanation, and ended the suspicion against the real owner.

An heir's difference now has a fixed text, `rechecks.rebuilt`, and counts against it only if the log is right or nothing can decide.
`tests/fleet/checks/test_heirs.py` has both sides. The first tests of that dispute had five hosts and didn't look at who was barred, so they passed.
