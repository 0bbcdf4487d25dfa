# A host needs only the run and its data

**Decision:** a host that goes on from a checkpoint opens the base model only when it must read it, and a config's patterns stand for the files that the run recorded.

## The problem

In a trial as a new user, two ordinary events turned away every replacement host, which on a spot fleet drains the job. The base model's folder was gone, although the checkpoint had every weight.
And one more shard had been uploaded that matched `code-*.npy`. The second refusal showed four hashes and no file's name.

## The base model

| Option | Why not, or why |
|---|---|
| Copy published weights into the run, as imports do | It is one mechanism less, but costs 18 GB at each start of a 9B run, and does nothing for stored runs. |
| Give the job no weights | A void can go back to step 0, and a damaged frozen shard is made again from them. Without weights, both would start from random values. |
| **Stand in for them, and open them at first use** | The stand-in has the run's fingerprint, and checks it when it opens the real ones. |

A folder that is on the host's disk is still opened and compared at the start, since a user who has changed it should hear so. A name on the hub is not downloaded at all.
Our first version let a replay's `--config` use the stand-in too. An auditor would then have been told nothing of a model that was never compared, so only a host that trains gets it.

## Patterns

We thought of comparing the two lists of files once the job was built. But a shard that is half uploaded is refused when it is opened, and a whole one would be hashed for nothing. So patterns are replaced before anything is opened.

A pattern is replaced only if it finds all the files of an era that has the config's recipe, and each pattern finds one of them. So a file or a pattern that the user has added is still refused, by its key.
A pattern that the user has widened can't be told from a folder that has grown. Both get a warning that names the files and `amend`.
Forks and amendments take every match. So does a restart for held-out files, which is how those are changed.
