# Waiting for the last hosts

With `min_hosts` one under the number of hosts, the leader began as soon as it had that many, and the last host's joining cost a save and a restart. Nothing tells a leader how
many are coming. So when newcomers make up the number, it waits until none has come for twice as long as they took to arrive: at least 1 s, at most a third of a time-out, and one time-out in all.
A fixed wait would be too short for 64 machines that boot, or too long for one. A recovery that has enough of the old hosts doesn't wait. This was checked in the simulator only.
