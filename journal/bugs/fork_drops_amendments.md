# A fork dropped its parent's amendments

**Found by:** a model that used 0.6.0 as a new user would.

**How it showed:** A cooldown that was forked with the run's config went back to the first learning rate, and lost an added source.

**Cause:** A fork took its whole job from the config, but hosts keep their first config after an amendment.

**Fix:** A key whose value an amendment has replaced takes the amended value, unless `--set` names it. The fork records the values that it passed over, so the same config trains it, and forks it again. A fork also needs no config.
We didn't give the fork an amendment entry of its own instead, since a kill between its two entries would have dropped the amendment again.

**Test:** `tests/history/test_amended_forks.py`.

**Cost:** A fork that is meant to undo an amendment must name the key.
