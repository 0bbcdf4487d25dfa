# Two machines that erred alike outvoted three

**Found by:** a model tester of the record under faults (K12).

**How it showed:** They voided sound steps, proved their own, and got the sound machines barred. Of 14 simulated scenes with two such machines among five, 10 passed wrong steps, and one barred a sound host.

**Cause:** The first two juries with no machine in common decided. A jury has the result of its worst machine, so two bad ones took two of the three thirds.

**Fix:** Among four machines or more, juries are halved until it would take three bad machines to explain a result. If the job fits on none of those, an earlier jury repeats its result, which decides as before. A tie decides nothing. Juries that repeated a wrong logged result are now in doubt too.

**Cost:** A dispute takes about two more redos of its step.

**Still open:** Two suspects can prove each other's steps while no redo differs. To stop that, every recheck would need a machine with no part in the evidence, and one passing error makes suspects of a whole fleet. Of three machines, two that err alike outvote the third, just as two sound ones would.
A new machine with the suspect's very error proves its steps too, and the log has nothing against it. Seed 1391 of `test_machines.py` once met that, and a change of the simulator's schedules can bring it back.

**The limit was five machines at first.** With two bad machines among four, and six sets of authors of the step, one scene barred a sound host and two passed wrong steps. With a limit of four, none does: five end with code 4, and one bars both.
One bad machine among four then costs up to three more generations. A limit of three mended none of the five scenes that fail on three machines.
The test of five machines then needed one more redo after its first bar, and ran out of time. So juries with no part in the result are now heard first, which cut ten such scenes from 1,175 to 904 simulated seconds.

**Test:** `test_two_machines_that_err_alike_do_not_outvote_three` and `test_nor_do_they_decide_against_two` in `tests/cluster/protocol/test_juries.py`. `test_two_suspects_that_err_alike_prove_each_others_steps_as_sound_ones_would` beside them shows the limit.
