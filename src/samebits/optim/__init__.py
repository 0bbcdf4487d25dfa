"""The optimizer, which knows no rank: `optimizer` applies a `rule` after `clipping`, at the rate
that `schedules` gives. To add a rule, write a file like `sgd` and name it in `optimizer.RULES`.
"""
