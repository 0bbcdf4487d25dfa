# Checking inference and replays on several hosts

A model tester who wrote neither feature used both from the guides. Hosts were processes on three cores of one machine, with folders or MinIO as stores, and tiny models but for SmolLM2-135M-Instruct. Each case ran once.

## `eval`, `score` and `generate` with `--scratch`

| The guide promises | What was done | Result |
|---|---|---|
| every host prints what one process would | LoRA in bf16, experts in int8, and both; increments of fleets' runs; chats; seeds with top-k, top-p and a stop; a repeated prompt; 200 texts of 0 to 600 characters | equal |
| hosts may die or come late | a kill in each command, and in a stream of 2,500 tokens with MinIO; five hosts for `--tp 2` | equal, with each token once |
| a silent host is given up after 60 s | under `generate`, the links cut for 70 s, and a host frozen for 70 s | equal on both hosts |
| a failing store gives no wrong result | MinIO paused for 8 s, and killed for 4 s, under `score` | equal, and no host ended |
| other weights, data or settings are refused | another mask, `seq`, `rows`, step, precision, `documents`, seed, stop or top-k; one edited token; another cut of prompt and answer; the same step after a rewind and an amendment | all refused by name |
| the same line resumes | results, takers and the secret cut short | equal. A request that is cut short is refused |
| a live run needs `--step` | three hosts, 0.7 s apart | equal with it. Without it the later two were refused |
| a rewound step isn't answered for | a rewind while a host was paused in mid-work | all hosts refused |
| the run is only read | its bytes before and after | equal |

One answer was stale: a dataset class that had another row under the same `fingerprint` got the earlier result. That is the known limit of a stated fingerprint, and the guide now says so.
A spare leaves after ten minutes even while its group works, which the guide didn't say either.

**A false alarm:** a long stream differed from one process's. The check had read one of the two with universal newlines, and the text had four carriage returns.

## Replays on the fleet's step

| What was done | Result |
|---|---|
| a forged digest or gradient norm, in the last step or the one before the range | differs, code 4 |
| AdamW in int8 without the delay; LoRA; two amendments in the range; a skipped step and a killed leader in the audited run | equal |
| a bit flipped in a replay host's weights, or in a frame | equal, and the run isn't accused |
| a forged bit in the chain's base, with all checksums mended | equal, since the state after step 4 still had the log's digest. `verify` names the base |
| a forged held-out loss | equal. No replay compares those, and the guide now says so |
| a crashed run in MinIO, with one of three hosts paused | equal on all three |
| the links between its hosts cut for 60 s | equal |
| a receipt, given to `report` | accepted |
| the audited folder's bytes and times, wherever no host or file was taken away | unchanged |

Four things were wrong. Each has a test that failed first.

1. **A used scratch store said "equal" of steps that the run no longer had.** After a rewind and new steps, the same line went back to the first host's head, which is still in the log. Only the receipt's `head` showed it. Now any step up to the last one asked for must be what it was. Refusing every rewind would have stopped late hosts whenever a live run voids a later step.
2. **It also answered for `layout.isa=numpy`,** without computing anything, so an independent check was none. The request now has that, and the release, which a receipt names.
3. **A forged increment was blamed on the auditor:** "The replay's own files are damaged", with code 1. Blame went by the folder named in the error, and a digest that doesn't match names none. Now the borrowed checkpoint is checked before the scratch store is blamed, and the replay starts earlier, as on one machine.
4. **Two groups waited for each other for ever** once the borrowed checkpoint was deleted. A waiting host stayed in its scratch run, and a new one began another from an earlier state. Now a host that still waits reads that manifest again. Hosts that compute are left alone, since moving would cost them their steps.

## Not tried

Real links, hybrids, and tickets that are cut short.
