# The storms' check excuses too much

**Found by:** the promise check, which doctored records of storms that had passed (K80). The product was right in those storms.

| Excuse | What passed | What it now demands |
|---|---|---|
| `rightly_unproven` | A refusal for a jury whose redo was confirmed | That jury's doubt ends, as it does in the product. A jury that had agreed with the wrong result comes into doubt. |
| the same | Code 0 in place of all 24 refusals of `verify` in seed 10106 | `verify` passes no log that has evidence after a wrong step. |
| wrong increments | Any code 3 that names one, even beside a damaged log entry | Each problem names such an increment. |
| `asks_for_recover` | Any code 3 of a mixed copy's first start with "recover" in it, as in "unrecoverable" | The advice itself, with a cause that fits an entry which the copied log lacks |

The check also took a `revived` checkpoint for a resume from a retired one (seed 10405). It now allows that if no rewind gave it up, and no kept checkpoint is sound. My first version overlooked older kept ones, as a second model showed. It doesn't demand the newest retired one, since a record doesn't say which still have files.

**Tests:** `tests/promises/test_doubts.py`, `test_restores.py`, `test_allowances.py`, and a doctored record in `test_promises.py`.

**Cost:** None.
