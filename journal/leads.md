# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- After a resume from an older log whose last checkpoint is whole, `verify` gives code 3 for the earlier ones that the lost entries had deleted, until a save or `prune` retires them.
- If `--skip-damaged` gave up the entry that a fork was made at, the fork's `replay` refuses its parent's steps. Replay those in the parent.

**Spot checks**

- A host in doubt that keeps joining a sound job still costs a restart for each term of its quarantine.

**Models**

