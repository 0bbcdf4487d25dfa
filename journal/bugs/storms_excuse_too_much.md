# The storms' check excuses too much

**Found by:** the promise check, which doctored records of storms that had passed. Open. The product was right in those storms.

| Excuse | What passes | What it should demand |
|---|---|---|
| `rightly_unproven` | A refusal for a jury whose redo was confirmed. In seed 10106 even the last `verify` could have been refused. | That jury's doubt ends, as it does in the product. |
| the same | Code 0 in place of all 24 refusals of `verify` in that storm | No reader passes a wrong step after evidence against it. |
| wrong increments | Any code 3 that names one, even beside a damaged log entry | Each problem names such an increment. |
| `asks_for_recover` | Any code 3 of a mixed copy's first start with "recover" in it, as in "unrecoverable" | The advice itself, and something that the copied log lacks |

**Test:** `test_a_jury_whose_result_was_confirmed_is_not_in_doubt`, an expected failure, shows the first.
