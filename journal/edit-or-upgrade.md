# Telling an edit from an upgrade

**The problem.** A run's script must resume it after an upgrade, and an edited one must not. Both give another graph.

## What was tried

| Release | Design | How it ended |
|---|---|---|
| 0.2.0 | [Editions](editions.md): keep each old formula, and trace again | 37 places after one release. Removed. |
| 0.3.0 | Take any difference in versions for the upgrade | Every edit passed after an upgrade. |
| 0.4.0 | Editions again, as a switch on 42 lines of 19 files. For other libraries, compare both graphs' numbers and results | The switch could not express a second release's fixes. An edit that no compared row reached passed. Removed: 445 lines net. |
| 0.5.0 | Hash the user's side of the trace | Chosen. About 320 lines, none of them about a release. |

## The rule

A run's graph is the stored one. A job with another graph takes it only if the run recorded an equal hash, and the version of samebits, PyTorch or transformers has changed.
With equal versions, another graph proves an edit that the hash missed, so it is refused. Anything else is refused too, and `stored_job` goes on.

model_hash.py walks from the model through attributes, closures, defaults, classes and the globals that the user's functions name. A library's functions count by name.
script.py adds the user's loaded files, and the user's functions that were patched into a library.

These were weighed and not built:

| Option | Why not |
|---|---|
| Only the text of the user's files, or of the lines that ran | It misses `--dropout 0.2` on the command line. |
| The hash of PyTorch's export | It changes with PyTorch and with our own wrappers around the capture, and `nn` models have none. |
| Record each call from the user's code into a library | It needs the flow of tensors too, which makes it a second tracer. |
| One hash for each attribute, and excuse those that only one side has | It would survive more upgrades of transformers, but takes an attribute that a flag sets for the upgrade's. |

An attribute at its constructor's or its class's default doesn't count, so a new setting of ours changes no hash. A test holds the hashes of the built-in models.

## Measured

On 15 small modules (ten families of transformers, one with gradient checkpointing, one with PEFT, and three of plain PyTorch), a hash takes 0.03 to 0.1 s.
All 15 are equal between processes with other hash seeds, and between transformers 5.26.0, 5.27.0 and 5.27.1. Against 5.22.0, all 12 of transformers differ, and would be refused:
Llama's attention has gained `_kernel_funcs`, and a private set has another name in it. No second version of PyTorch was tried, since only 2.13 is supported.

## Wrong guesses

- The first version had no hash for 7 of the 15. It walked into the `kernels` package and into PEFT as if they were the user's, and could not follow a weak reference.
- Models that generate hashed differently in each process: their `generation_config` holds a Python hash.
- A library was known by its name, so a user's own `kernels.py` or `trace.py` was skipped. An object's `__getstate__` could hide a setting too. Both were found by reading, and have tests.
- `python -m samebits replay --script` counted samebits' own `__main__` among the user's files. Only a trial with a second copy of the package, in real processes, showed it.
- A review guessed that this would save 650 lines. The deletion saved 445, and a hash that can't take an edit for an upgrade cost most of them again.

## A script needs numbers too

A tester changed `LOSS_MAPPING`, and wrapped a method of transformers in `no_grad`, under one hash. Searching the libraries for the user's functions can't close that kind:
a script can put one of the library's own functions, or a number, anywhere in it. So a script's new graph must also give the stored one's loss, output and gradients on a few rows.
Each check covers what the other misses. An edit now passes only if it is inside a library, comes with an upgrade, and changes nothing on those rows at the starting weights.

The price is that an unedited script is refused after a fix that changes its function, or on a host that can't hold the weights twice in float32. `stored_job` goes on.
Each start also pays for a few passes. A config runs none of the user's code, so its hash is enough.

## What stayed

`job/callers_rows.py` and `audit/old_rows.py` were read for deletion too. They choose and check the rows that a stored run of 0.3.0 had, which `stored_job` needs as much as a script does.
The switches that placed starting weights went, since a run keeps its own copy of weights that were placed from arrays. One function of theirs stays, to verify that release's exports.

## The edit that is left, and a notice that nobody saw

Could an edit inside a library be told from its upgrade in some other way?

| The edit | Evidence |
|---|---|
| is a new line of the script | The hash of the user's files. |
| is turned on by a flag, and puts the user's function into a library's class or registry | `own_lines`, as that function calls PyTorch. I expected a hole here, and wrote a test with a clamp that no row reaches. It was refused already. |
| is turned on by a flag, and sets a number, or puts one of the library's functions in another's place | The two graphs' results, if the rows show it. Otherwise none. |

For the last kind, comparing the library with a fresh import would show that it is changed now, but not that it was unchanged when the run began. Unedited scripts set such variables too, and must resume.
A record of all of a library's variables at the start doesn't help, since the upgrade changes them.

So the run can only say what it does. Its notice claimed that the upgrade was the cause, and went only to `on_event`: a script without that callback was told nothing.
It now says that a change inside a library is not in the stored graph, and is a Python warning if there is no callback.

## 0.7.0: no telling

The hash could not see a library's variable that a script sets, and the 16 compared rows could miss its effect. Each fix had hashed one more input. We deleted the hash, the comparison and the patches for scripts of 0.5.0, about 540 lines.
A script with another graph is refused, and `stored_job` resumes its run. Of the five frozen scripts of 0.5.0, one now needs that. A config of a built-in model still resumes, since no code of the user's is in its trace.
Tracing by a graph's first rules stays. It compares graphs exactly, and the frozen tests of old specs need it.
