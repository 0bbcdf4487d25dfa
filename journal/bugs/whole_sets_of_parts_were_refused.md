# Whole sets of parts were refused

**Found by:** a model tester, who ran the last release and this one on the same input.

**How it showed:** A part was called missing if it was held out, was another source, lay in another folder or was behind a link. Parts of two chat templates passed for one whole.

**Cause:** The check saw one dataset and one folder. The hash of the whole had only the vocabulary.

**Fix:** `eval` takes one part. Otherwise every file of the job counts, and those beside a link's target. The hash covers the templates and the start and end tokens.

**Test:** `tests/data/test_parts.py`.

**Cost:** None.
