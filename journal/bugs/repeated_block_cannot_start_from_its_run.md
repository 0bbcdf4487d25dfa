# A published model with a repeated block couldn't start from its own run

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** After `blocks.insert(0, blocks[0])`, the run's weights were refused for holding two values of one
parameter.

**Cause:** A shared parameter is also looked for under each path that leads to it. Published parameters keep their names, so
one such path was the name of the next block's.

**Fix:** A path that is another parameter's name is left out.

**Test:** The last of `tests/models/test_matching.py`.

**Cost:** None.
