# Wrong results that leave no evidence

**Found by:** a reading of the known limits. These rows are held to be no bugs, or to have no fix.

| Row | The case | Why it stays |
|---|---|---|
| K13, K14 | A rare fault, or one in steps or work that no spot check sees. | Only computing every step twice shows it, and that is `replay`. `verify` lists the steps that are not cleared, and says that intact is not right. |
| K15 | A whole backup is restored after a void or a bar. | It is bit for bit a run that never had one. A restore over the run's own files keeps the notes, and so the void. |
| K16 | A recheck needs data that is gone. | Nothing can compute those steps. The run stays unproven for every reader, and each start tries again. |
| K26 | A pod with no `NODE_NAME` loses its bar at a reboot. | It sees no lasting name of its machine. The board's UUID takes root, so two pods on one machine could count as two machines, and prove each other's steps. |
| K41 | A job's only machine is suspected. | Its own redo can't prove its steps. After `readmit` it trains on, unproven. |
