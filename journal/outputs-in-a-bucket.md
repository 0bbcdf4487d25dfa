# Outputs in a bucket

## The problem

An output has several files, and a bucket can't swap them. The first writer deleted the main file, and then uploaded the rest under their final names. Model testers killed it and raced it: they got no model, old weights under a new provenance, and one command's mask on another's tokens.

## Options

Only the last was built, so there are no timings to compare.

| Option | Why not, or why |
|---|---|
| A pointer to a folder for each version | It is atomic, but transformers and NumPy read plain names. |
| Upload under hidden names, and copy | A copy of over 5 GB needs parts anyway, takes long, and doubles what a bucket with versions keeps. |
| Uploads in parts, completed later | The bytes are invisible until one small request names each file. Each part can be retried alone. Aborting an upload fences its writer. |

## The turn

Conditional writes alone can't tell a live command's first file from a dead one's. So a writer creates a marker that lists its files and its uploads. Another waits 5 s, aborts those uploads, and replaces the marker by its ETag. The wait only saves work, since the abort is what keeps a paused writer out.

Deletions can't be fenced. A writer checks its marker before each, and with `--overwrite` it starts again if it has lost its turn, so it mends what its late deletion took. If it is also killed just then, the output lacks a file.

When several files differ, the old ones go before the new ones come, as on a disk. A kill in those few requests leaves no whole output until the line is run again. When only the weights differ, they are replaced in place, and only `samebits.json` is briefly absent.

## Wrong guesses

- The provenance seemed a mere label. But for a model of your own it says which matrices are transposed, and for an adapter it has the context length. Those exports take the ordinary order.
- The label first came last in every export, and the marker lay beside the output. The existing test of killed commands wants `config.json` only in a complete folder with no other file. So the label is last only where the config stays, and markers have a hidden folder.
- Every object has its hash as metadata, by which a writer knows its own after a lost reply. A server that keeps no metadata, or takes no parts, would then have lost outputs that it used to take. The ETag stands in for the first. For the second, small files go up whole in the writer's turn, unfenced.
