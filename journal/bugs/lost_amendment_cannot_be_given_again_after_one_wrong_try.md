# A lost amendment couldn't be given again after a wrong try

**Found by:** a model that tested the new repairs (`store/lost_amendment_cannot_be_given_again_after_one_wrong_try`). No release
had it.

**How it showed:** After `amend` at a wrong step, `--withdraw` and the right one, `train` gave 3 with the same advice.

**Cause:** A withdrawal is an amendment of its own, and the manifest's hash covers them all.

**Fix:** The advice now says to restore the older log again after a wrong try, which puts the run back where the repair works. The
hash is as it was, since stored manifests have it. So the script, which withdraws, still ends with code 3.

**Test:** `tests/store/test_after_repairs.py` follows the repair from the restored log.

**Cost:** None.
