"""Spot checks: hosts redo random kernel calls of each other's steps, and compare hashes.

    sampler   watches a step's kernel calls, and picks some
    pieces    a picked call with its inputs, which any rank can redo
    schedule  which kinds are checked in which step, within the budget
    tally     what ranks add to the step's totals
    checks    one rank's part in all that, as `Worker.step` calls it

`results.spot_checks` has what they report. See journal/spot-checks.md for why a piece is one call.
"""
