# `status` and `log` could show an entry that MinIO then forgot

**Found by:** a model, which read of it in the reference.

**How it showed:** With a writer stopped between an entry's two `PUT`s, `status` showed the entry, which a loss of power can take
away.

**Cause:** A reader couldn't tell whether the second `PUT` had been made.

**Fix:** That `PUT` now holds the entry's name and ETag. `status` still writes nothing: it waits a second for the mark, and
otherwise ends before that entry until it is a minute old. That assumes that the server's file system has synced by then. A host
that finds the run finished tries the `PUT` itself. `log` and `committed_steps` do as `status` does, and `log --follow` holds
back what is new until its last entry is durable. `verify`, `report`, `replay`, `diff`, `inspect`, `rows`, `fork` and
whatever loads a run's model end before it too. They had given out its hash as the head, which later accused a sound run. Keys that may not read
`cluster/` see no mark, and take the entry as it is. At first they went by its age, and so exported a step that a finished rewind had given up
(`auditors_keys_export_a_rewound_step`). The loss of power is imitated, and several drives remain untested.

**Test:** `tests/store/test_unsettled.py`.

**Cost:** In a bucket, each of these makes two more requests, and so does each poll of `--follow` that finds an entry. After a
leader's death they may take a second longer, and lag for a minute: by one entry, or with `--follow` by those of one poll.
