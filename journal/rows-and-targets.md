# A fork's place in the data, and data without targets

## The place

A step's rows began at `(step - 1) * batch`. A fork with another batch size therefore jumped: back
over rows that its parent had trained on, or forward past rows that nobody would see.

| Option | Result |
|---|---|
| Count rows in the checkpoint | The place becomes state, to save and digest. Stored digests don't have it. |
| Work it out from the line of parents | A fork would need its parents for ever, and stored forks would change their bits. |
| Put `start = {step, rows}` in the fork's spec | Chosen. It decides bits, so it belongs there. |

`Spec.rows(step)` is the one function from a step to its rows, and a fork asks its parent's. `start`
is left out where the old formula is right, so stored forks, and forks that keep their batch size,
are as before. No config has the key, so a job takes it from the run that it resumes.

## No targets

With an empty mask the loss was `0 / max(0, 1)`, a perfect score, and the run finished. Stopping at
the first such step would end sound runs with small batches and ragged masks, and stored runs may
have such steps. So the step stays as it was, bit for bit, but has no loss. The 0 in an old log is
read as none too, so that replay and `diff` agree with it.

Data with no target at all is refused before a run starts. The mask may be any expression of the
batch, so its part of the graph is run alone, without weights, on rows in the order of training.
The search ends at the first target, or after 20,000 rows. A resume isn't checked, as that could
lock a stored run out.
