# Metrics, steps' times, and signed receipts

**Prometheus.** `status --prometheus` prints and ends, for a textfile collector. A server would add an address, a life cycle and a cache for what a cron line does. A run that can't be read is a metric, so that it hides no other.

**A step's time.** The leader could stamp each record. But the protocol has no wall clock, the log's entries already have one, and runs of earlier releases would have none. So readers copy it from the entry.
`committed_steps` does that only if asked, since programs compare its records with those of `on_step`.

**TensorBoard from the log** reuses the writer of `--tensorboard`. Our first version left a rewound run's old steps on the chart until new ones came, which its test found.

**Signatures.** Auditors have SSH keys, and `cryptography` reads them. Sigstore needs a network and an account, and `ssh-keygen -Y` a second file and a program.
The signature covers the keys that the receipt was written with, in sorted order. Signing the file's bytes would break on an editor's line ends, and signing the struct on the next release's new field.
Keys with a passphrase are refused: they need `bcrypt`, and a prompt on every host of a replay.
