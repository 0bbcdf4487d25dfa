# `eval` of a script's run crossed documents

**Found by:** a model that tested as a researcher (`researcher/eval_of_script_run_crosses_documents`).

**How it showed:** A file scored otherwise than the run had logged for it.

**Cause:** The run recorded only that it was packed, not at which token.

**Fix:** A script's run records that token. Without one on record, files with no boundaries beside them are refused.

**Test:** `tests/inference/test_as_trained.py`.

**Cost:** The sources get `documents`. A packed run of an earlier release's script needs `Tokens(..., documents=TOKEN)`
to evaluate such files.
