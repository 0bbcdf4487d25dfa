# `recover` may repeat a void or a rewind that never took effect (K8)

**Found by:** a model that read the code.

**How it showed:** A writer stores an intent, loses its slot to another entry, and dies before it deletes the intent. The log is then replaced by one that ends before that slot, before any start or sweep has seen the two.

**Why it stays:** We think that no fix is possible. Only the lost entry said who won, and the files are the same as if the intent had won and its writer had died before its marks. Ignoring it could keep wrong steps. Repeating it is reported and deletes nothing, and `recover --step` undoes a rewind.
