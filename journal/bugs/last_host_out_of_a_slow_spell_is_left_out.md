# The last host to get through a slow spell of the store is left out

**Found by:** an existing test in the simulator, once a change to commits had moved its events by a few milliseconds.

**How it showed:** all hosts' uploads hung for longer than the watchdog, and then went on. Three hosts had reported that when the leader looked, and it left the fourth out at once.

**Cause:** a standstill that most hosts share may last four watchdogs, and one of a few hosts only one. The leader told them apart by who was standing still at that very moment.

**Fix:** a standstill counts as shared for a time-out after most hosts were last in it.

**Test:** `tests/cluster/protocol/fleet/test_uploads.py::test_the_last_host_to_get_through_a_slow_spell_of_the_store_stays`.

**Cost:** a host that stays stuck after such a spell is left out a time-out later.
