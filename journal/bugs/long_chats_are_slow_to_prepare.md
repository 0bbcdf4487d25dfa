# Long chats are slow to prepare

**Found by:** the project's own list of known issues (K55).

**How it showed:** With a template whose loop sets a `namespace`, a chat's time grows with the square of its turns, or the cube if loops are nested.

**Cause:** An answer's targets begin where its generation prompt ends, so each answer's prompt is rendered. If iterations share state, none can be left out.

**Fix:** None, as this is a cost and the tokens are right. A cheaper start would be a guess at what a template writes, which could train on a header or miss an answer's first tokens.
With two small templates of those kinds, on busy cores, one chat of 400 turns took 0.4 and 4.1 s, and one of 800 took 0.9 s with the first. Published templates do more in each iteration, and were not timed here.

**Test:** `tests/data/test_template_ends.py` checks that leaving out iterations changes no result.

**Cost:** None.
