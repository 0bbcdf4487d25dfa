# Weights from `state_dict` got the base's tokenizer

**Found by:** a model that tested the clients (`earlier_checkpoint_in_python_gets_the_bases_tokenizer`).

**How it showed:** A feed sampled past the chat's end token, and the export had the base's. No release had this.

**Cause:** Only a path handed on a tokenizer, and the guide's way to an earlier checkpoint is a dict.

**Fix:** The dict from `state_dict` carries what its run hands on.

**Review:** The fix's tester found that `state_dict` of an earlier run then needed the hub (`state_dict_of_an_earlier_run_needs_the_hub`). Only a job asks now, and it warns if the hub is down.

**Test:** `test_a_state_dict_brings_its_runs_tokenizer` in `tests/job/test_lineage.py`.
