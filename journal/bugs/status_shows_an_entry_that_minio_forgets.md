# `status` could show an entry that MinIO then forgot

**Found by:** a model, which read of it in the reference.

**How it showed:** With a writer stopped between an entry's two `PUT`s, `status` showed the entry, which a loss of power can take
away.

**Cause:** A reader couldn't tell whether the second `PUT` had been made.

**Fix:** That `PUT` now holds the entry's name and ETag. `status` still writes nothing: it waits a second for the mark, and
otherwise ends before that entry until it is a minute old. That assumes that the server's file system has synced by then. A host
that finds the run finished tries the `PUT` itself. `log` and the other readers still show such an entry. The loss of power is
imitated, and several drives remain untested.

**Test:** `tests/store/test_unsettled.py`.

**Cost:** In a bucket, `status` makes two more requests. After a leader's death it may take a second longer, and lag by one entry
for a minute.
