# Schedulers, credentials and other clouds

The Slurm script and the Kubernetes Job had been written from memory and never run, and the S3 client ignored `~/.aws`
without saying so: a user with a profile got a time-out from the metadata service.

## Slurm

Debian's Slurm 22.05 runs as three nodes on one machine, from unpacked packages, in a network namespace with only loopback
(`tests/schedulers/slurm.py`). It takes minutes and root, and depends on the scheduler's timers, so it is not in the suite.

The old script passed the checks of a bad config and of a cancel. It failed the next: `srun` never starts a task again, so a killed host
was gone until the time limit. Also, `srun` is documented to give 1 after any out-of-memory kill, which the script took for an exception
in the model, and so gave up. We couldn't cause that without cgroups.

Now each task is a loop around `join`, and ends with 0, 2 or 75. `srun` gives the highest, so one host that wants to go on outweighs one
that was refused, and 1 can only be Slurm's own. One `srun` for each node could also replace a killed task, but each would again confuse
the two meanings of 1, and the script would have to merge their codes. It wasn't built.

- A wrong guess: `srun` prints "forcing job termination" on a cancel, and we expected it to kill the hosts before they saved. With steps
  of several seconds they still saved.
- One check failed through its own fault. It cancelled while steps 378 to 382 were being redone after a node's failure. The hosts saved step 379,
  where they were, and the check wanted 382. It now waits for a new step before each fault.

## Kubernetes

The Job is now indexed, with a back-off for each index, and `FailIndex` in place of `FailJob`, which let one bad host delete the healthy ones.
The schema check found a fault in the old one too: up to 1.33 at least, a pod condition must have a `status`. Nothing was run on a cluster.

## Profiles

Refusing profiles would have taken five lines, but they are how most people hold keys. Parsing the files ourselves would cover only fixed keys.
botocore resolves them all, and is imported only if a profile may be in force. obstore's own adapter for it needs boto3, and keeps keys for 30 minutes whatever their
expiry, so ours asks botocore again every minute. Roles of machines and containers stay with obstore, as before.

## Azure and Google

The rule was to add a store only if an emulator could test its conditional write through obstore.

| Emulator | Result |
|---|---|
| Azurite 3.38 | 20 of 20 races of five writers had one winner, and the store's tests pass |
| gcp-storage-emulator 2026.7.19 | takes a second conditional write to one name with 200; no `HEAD`, listing or `DELETE` in the XML API |
| fake-gcs-server, from its PyPI wrapper 0.1.1 | answers obstore's `PUT` with 400, "invalid uploadType" |

So `az://` is in, and `gs://` is refused by name. Azure says that an object exists with 409, which on S3 means "try again", so the error's code decides.
