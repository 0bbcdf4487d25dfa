# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- A `cluster.timeout` of 1e12 seconds overflows a wait in `store/held.py`, with a traceback.

**Spot checks**

- A fork from a step that its parent had not cleared says nothing of that, in `fork`, `status` or `verify`.
- A generation's first step logs no kinds of the update. If one ends before its first round, and only its layout has some such kind, later sweeps may clear its steps.
- Each void within a long stretch of skipped steps doubles a search's stride, so the search may then go further back than it must.
