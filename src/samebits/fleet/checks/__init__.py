"""Spot checks without lockstep: each host has its own schedule, on `training.spot_checks`' pieces.

    givers    takes pieces from the calls of one process: a compute rank, or the host process
    coverage  which kinds each process must give, and how far its checks have got
    judging   sends a piece to a judge, redoes others' pieces, and settles a difference
    host      all of that, as the host process calls it

`fleet.table.checks` is the leader's side. See journal/fleet-spot-checks.md.
"""
