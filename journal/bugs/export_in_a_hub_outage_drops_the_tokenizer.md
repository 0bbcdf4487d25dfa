# An export in an outage of the hub lost its tokenizer

**Found by** the tester of connectors, a model: `connectors/export_in_a_hub_outage_drops_the_tokenizer`.

**How it showed.** While the hub answered 503, `export --overwrite` exited with 0, with no tokenizer or end token, and deleted the earlier export's.

**Cause.** Every `SamebitsError` became a note, `Unavailable` too.

**Fix.** Only a refusal, which would repeat, becomes a note. An outage ends the command with 75 before anything is written.

**Test.** `tests/exporting/test_overwriting.py`: `test_an_outage_of_the_hub_gives_no_lesser_export`.

**Cost.** A machine with no way to the hub needs the run's published model in its cache to export.
