# A second published model got the first one's weights

**Found by:** a model that tested as a researcher (`researcher/second_pretrained_model_gets_the_first_ones_weights`).

**How it showed:** A teacher from a second `pretrained` call started as a copy of its student, with no warning.

**Cause:** The weights went to every part with an embedding of the right shape. A parameter knew that it was published,
but not by which model.

**Fix:** Each published parameter remembers its source. If a model has several, each is read from its own, and the run
keeps a copy of them all. A stored run still resumes with the weights that it began with.

**Test:** `tests/models/test_matching.py`, and `teacher` in `tests/frozen/starting_weights/`.

**Cost:** Such a job holds all its starting weights in memory, and the run stores them. The sources get `model.beside`.
