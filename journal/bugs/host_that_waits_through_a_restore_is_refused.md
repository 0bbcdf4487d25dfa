# A host that waited through a restore was refused

**Found by:** a model tester.

**How it showed:** A host waited at an empty place with a config that the run had had. After a restore there, it ended with code 2.

**Cause:** A host fitted its job to the run's amendments and rules only when its command started.

**Fix:** If such a host is refused, `join` fits its job again, and goes on if that gives another spec.

**Test:** `tests/job/test_in_force.py`: `test_a_host_fits_its_job_to_a_run_that_came_while_it_waited`.

**Cost:** A host that began a run and is then refused loads its job once more before it ends.
