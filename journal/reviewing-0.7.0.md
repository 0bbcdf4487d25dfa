# Reviewing the last changes of 0.7.0

A tester who wrote none of them read the source's changes from 863177d1 to c7f7c7eb, and used the riskiest. Code that was only moved to other files was not compared line by line. No lost step and no wrong bit was found.

## What was wrong

**A leaver didn't wait for its replacement.** A leader that can't place the job gives up the lease once no host has arrived for a time-out. The next leader knows of no donors, and dismisses the leaver. So the wait worked only within 15 s of a host's arrival, which is where its test stood. In the simulator, a job that was 60 s older let its leaver go after 0.5 s, with no handover in any of ten cases.

The leader now keeps the lease while it has donors. That can't keep a larger side from leading, since there are donors only if all workers of the last generation are here. It also ends at their deadline. The tests now run at both ages, and with the leader as the leaver.

**An exported model of bytes refused its own data.** `export` writes the byte tokenizer as a `tokenizer.json`, whose mark was not that of `bytes`. So `eval` of the export, and a new run from it, refused the very files that the model had been trained on. A vocabulary that gives each byte its own number, and has none of the marking pieces, now has the mark of bytes.

**Files of two tokenizers passed if the job named none.** A file of GPT-2's tokens and one of bytes trained together in silence, although both had marks. Without a known tokenizer, new files must now agree with each other.

## Leavers on real processes

Three hosts ran in lockstep with their run in MinIO, on three crowded cores. A copy of the source refused any layout on fewer than three hosts, so no real memory was short. The job was older than its time-out of 8 s. Each case ran once. Every step had the reference's digest, and none was redone.

| The leaver | Then | Its notice | It was gone after | Handover |
|---|---|---|---|---|
| a member | a replacement starts 1 s later | not stated, so 15 s | 5.5 s | yes |
| the leader | the same | not stated | 9.9 s | yes |
| the leader | no host comes | not stated | 12.6 s | no |
| a member | no host comes | not stated | 12.4 s | no |
| a member | no host comes | 20 s | 16.5 s | no |
| a member | the others get SIGTERM 3 s later | not stated | 3.8 s | no |
| the leader | it is killed 3 s later | not stated | | no |

Two earlier rounds tested nothing of this. They patched the planner in the launcher, but the agents ran in a new interpreter. It showed because the leaver handed over with no replacement. The last round asserted that the hosts had said why they waited.

A notice that is shorter than 15 s and not stated now ends such a leaver with a kill. Its steps are saved by then.

## What held

- **The mark.** The header's spaces hold both notes for up to 10^11 rows of 131,072 tokens. NumPy and 0.6.0 read such files. A run that 0.6.0 began resumed on a file that was prepared again, with the same digests in both releases. A run that has begun on a mismatched file resumes, replays, amends and forks. Two sizes of Pythia share a mark, as do SmolLM2 and its chat model. Five families had five marks.
- **Format 6.** Release 0.6.0 refused to train on an upgraded run, and to recover one without its log, and changed no file's name or size. This release recovered it.
- **Read, but not run by the reviewer:** a state's wait for the disk, frames at an heir before its state, a joiner's probe, late hosts of a replay, the forgetting of old hosts, and the time kept.

## Changed tests

Most follow a new name, or check more. Three accept more than they did:

- `test_buckets_for_paths.py` ignores the standard error of a command that succeeds, since progress lines depend on the machine's speed. Results and refusals are compared as before. A warning that only a bucket causes would now pass.
- The storms' check lets `verify` call steps unproven until each doubted machine has sat out of a recheck. That allowance still ends when training goes on.
- The same check allows an interim save after a feed's long callback, as the protocol's page now does. It needs a stand longer than the watchdog's time, and a generation that ends there.

## Left as it is

- A replay's late host is refused if the audited run has since redone unsaved steps of the range, even to the same bits. That costs a new scratch store. It was read, not run.
- An amendment's new file isn't compared with the run's earlier files if the job names no tokenizer.
