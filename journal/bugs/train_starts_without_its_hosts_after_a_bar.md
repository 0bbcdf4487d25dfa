# `train --hosts` started without all its hosts once another machine was barred

**Found by:** the seeded histories in `tests/combinations/`, which train on after a void.

**How it showed:** `train --hosts 2 --ranks 2 --tp 2` ended with "1 ranks can't form groups of 2". Other layouts began on fewer hosts than were asked for.

**Cause:** The leader doesn't wait for hosts that are barred. It counted every bar in the run, though only one on a part of its own machine keeps one of its hosts away.

**Fix:** It counts only the bars on the parts that the command started.

**Test:** `test_train_waits_for_all_its_hosts_though_another_machine_is_barred` in `tests/cluster/test_voiding.py`.

**Cost:** none.
