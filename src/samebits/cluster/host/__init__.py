"""The processes that carry the protocol out on one host, and all of their I/O.

Each forks the next: `launch`, the agent in `process`, `forkserver`, and every `rank`. The leader's
orders go down that chain, and the ranks' reports come up it.
"""
