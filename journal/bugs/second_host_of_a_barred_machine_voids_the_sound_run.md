# A bad machine that was left alone after a bar voided the whole sound run

**Found by:** a tester of voids, a model: `voids/second_host_of_a_barred_machine_voids_the_sound_run`.

**How it showed:** One host of a bad machine was barred, and the sound machines were preempted. The machine's other host voided some 530 sound steps, trained them again wrongly, and ended with 0.

**Cause:** A machine's own checks, and a repeat on itself, counted as proof against the first try. The last fix asked for two machines only if no host had been named.

**Fix:** One rule, in `lacks_a_witness`: a redo convicts the first try only if it ran on two machines or more, of which one is no suspect in this search. Otherwise the job ends with code 4.
We first spared jobs that had only ever had one machine. But a fault of a whole machine can reach one host first, get it barred, and then spoil the others alike.
Reading the code showed two more faults. A host that was started again in its old place counted as moved, for its new name. And `rack/a` and `rack/b` counted as one machine.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** A job on one machine, as under `train --hosts`, no longer searches further back by itself. It ends with code 4, and needs two machines or a `replay` and a `rewind`.
