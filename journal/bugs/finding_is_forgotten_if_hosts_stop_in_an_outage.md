# A finding was lost when hosts stopped in an outage

**Found by:** a model tester of faults, with the script `finding_is_forgotten_if_hosts_stop_in_an_outage`.

**How it showed:** A spot check named a host while the store was down. The hosts were stopped, said nothing of it, and the rerun kept the wrong step.

**Cause:** A finding lives in the hosts' memory until it is logged.

**Fix:** Every host keeps the finding in a file on its machine until it hears of the void, and prints it if it ends first. The next start on any of those machines logs it as a void that takes no step back, since the run may have gone far by then. Rechecks find the wrong steps.

**Wrong guess:** Logging it as a dispute. A model tester showed that the job then found the wrong step, but ended, since it knew of no bad host.

**Limit:** If none of the job's machines ever starts the run again, only their output has it. Nothing that outlasts them could be written.

**Second fix:** The file went by the run's URL, so a later run in that place barred the machine too, as a model tester found. And readers ignored it, as a model reviewer noted.
It now counts for the run whose log has that host in that generation, wherever the run is, and readers on that machine call the suspect's steps unproven. `tests/store/test_findings.py` shows both.

**Test:** `test_the_next_start_logs_a_finding_that_an_outage_kept_out` in `tests/cluster/test_voiding.py`. An expected failure in `tests/cluster/protocol/test_juries.py` shows the limit.
