# Tests that were narrowed after they failed

**Found by:** a model that read the history of the tests.

| Commit or case | What had gone | Now |
|---|---|---|
| b263842 | A host with the config of a withdrawn amendment | Back in `--steering`. The run never had that config, so the host must be refused alone, and be told the key. |
| 7ce473a | An amended config, or none, while the store is down | Back. The storm draws from the amendments that it last read. |
| 70e84b8 | A skip of a step before the amendment's own first one | Back. It must be refused with nothing written. |
| 89efc69, 2f834ff | Whole runs under the sanitizers | Back, and they find nothing. They took 299 s on a crowded machine, so they are two tests. 2f834ff had only split one. |
| 44b248c | Hosts of 36 GiB | Back for hosts with no disk, at nine sizes. The old test also asked that a host with a disk have no memory to spare, which is no promise. |
| A restore that races the sweep | The race | Back, and [a bug](restore_in_the_middle_of_a_sweep.md). |
| 432c5cc | No step is lost, though `--step` names one that ranks have begun | It can't hold: they have changed the weights by the old recipe, and keep no earlier ones. `tests/audit/test_amend_while_scoring.py` has the steps that they haven't begun. The commit also let a shortened run end where it had got to, as the guide says. |
| 604bf7d | A `credential_process` that fails is refused | It gives 75 by design, and `test_a_program_that_fails_to_give_the_first_keys_is_worth_a_retry` has the case. |
| 8074a17 | A group's memory at one layer | That commit put it back. |
| bd82f43 | A mask or documents for a module that reads none | They are refused. `test_an_unread_mask_is_refused_wherever_it_hides_a_target` has the mask, and `test_documents_must_be_read` the documents. |
| 7447902 | Nothing | It is a benchmark that kills its own hosts. A host isn't promised news from a leader that was killed. |
| Leftover folders, seed 212 | Names that MinIO lists with no object under them | The check lists objects with a client of its own, and any one left is a complaint. |

**Test:** Two storms with the first three cases broke no promise. One had three complaints that were the storm's own: its skips were for another job, and it drew an empty head.

**Cost:** CI has two more builds with the sanitizers.
