# The memory of `samebits trace`

`samebits trace` held every rank's events as objects, and then again as JSON. It now reads the files twice, eight at a time, and writes as it reads. On 1,024 ranks with
1,500 events each, copied from a small job, its peak fell from 1,090 MiB to 48 MiB, and it took 33 s for 54 on a busy machine.
