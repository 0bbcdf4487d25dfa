# One reading of the job in force

`fork`, `config`, `replay` and a start with no config each put a run's job together from its log. Model testers found six bugs in which one of them lacked a part that another had: the retention, the held-out data, the amended settings, the newest rules, or the files that a pattern stands for.

`job/in_force.py` now has that reading. An era gives the spec and the training data. A generation gives the settings, the retention and the held-out data. No option below was timed, since none is on the step's path.

## Which generation a fork follows

It follows the last, even from an early step, as the run itself does after a rewind. The generation of that step would give the held-out loss that the parent logged there. But its files may have been deleted, and its time-outs may have been raised since for a reason.

## How a fork keeps amended settings

| Option | Result |
|---|---|
| Write an amendment into the fork's log | Not built. It would override every later config for good, and give each fork a second era. |
| Let the inherited keys always override the config | Not built. A user who edits the fork's config would be ignored without a word. |
| Record the values that were replaced | Chosen. It is the rule that the recipe has already, in the same list. A new value in the config holds, and so does `--set`. |

A config that is edited back to a replaced value looks like the first config. The user then has to name the key with `--set`.

## Which era a pattern stands for

Hashing each era's files until a whole spec fits would be exact, but it could read a large corpus several times. The eras are ranked by the other keys of `[data]` instead, which needs no reading. The fingerprints still decide, so a wrong ranking can only refuse a config or, in a replay, report a difference.

## What a stored graph can't get

The rules of sums and of mixtures are keys of the spec, and a graph's rules are one number, so any fork can get those. Routers and imported losses were mended in the trace. A fork with no config asks for the config in that case, since `config` can always print it. A fork with `stored_job` is not refused, because it is the only way on once a script's code is gone.
