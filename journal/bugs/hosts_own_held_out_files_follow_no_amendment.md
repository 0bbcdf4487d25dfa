# Held-out files that a restart brought follow no amendment

**Found by** a second model tester of the fixes to data: `hosts_own_held_out_keeps_the_old_tokenizer` and `first_releases_own_config_bars_amending_held_out`.

**How it showed.** After an amended `data.tokenizer` or `data.documents`, such files were scored with the old one. A run of 0.1.0 that had resumed once was refused an amendment of `data.held_out`.

**Cause.** The hosts keep the table that they started with, and `amend` checks only named sets for that. Release 0.1.0 recorded no fingerprint, so its first files count as the hosts' own.

**Fix.** **Open.** No code was tried, as it was found too near the release. The checks of named sets should cover these files too. No weight is affected.

**Test.** `tests/audit/test_amended_data.py`: the two expected failures.

**Cost.** None.
