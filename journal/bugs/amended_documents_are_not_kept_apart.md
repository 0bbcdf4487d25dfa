# Amended documents were not kept apart

**Found by:** a model that tested the operator's tools (`operator/amended_documents_are_not_kept_apart`).

**How it showed:** `data.documents` was accepted, and attention went on crossing documents.

**Cause:** Only the fields that the stored graph reads were checked. A new trace would read the new one.

**Fix:** Documents or a mask that the graph doesn't read are refused, with the advice to fork. New data also gets a new
job's checks of masks, packed held-out files and targets. Stored amendments keep their graph.

**Test:** `tests/audit/test_amend_checks.py`, and the frozen run `amended_runs/crossed`.

**Cost:** None.
