# `replay --script` vouched for edited code

**Found by:** a model that tested the operator's tools (`operator/replay_vouches_for_edited_model_code`).

**How it showed:** A script with another activation and loss got "ok", since it imported one more library.

**Cause:** As for [a resume](edited_module_resumes_with_the_old_graph.md): the stored graph was compared with itself.

**Fix:** The same. The replay now ends with "The model code differs".

**Test:** `tests/models/pytorch/test_resuming.py`.

**Cost:** as for a resume.
