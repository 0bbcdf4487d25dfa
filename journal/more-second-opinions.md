# Second opinions on the later fixes

Three more models that had not written the code judged these. Each row is model-labelled.

## The store and data

### No bug, or no fix

| Claim | Opinion | Why |
|---|---|---|
| The rest of K1 can't be fixed. | Agree (ran) | A tool that skips equal files leaves no sign until it reaches the log. In 16 restores of a directory under a live job, no restart lacked its checkpoint. I only read the bucket's case. |
| Of K2, only a hole with later whole saves is left. | **Disagree** (ran) | Two more cases end the next start with code 3: a leader that is killed after logging only steps past the hole, and a hole of one entry. `recover` mends both. |
| Of K56, only a long step of 0.3.0 or earlier is left. | **Disagree in part** (ran) | A running `reference` of 0.5.0 is protected. One that is paused past the time-out is taken for dead, and ends unsaved when it wakes. The store can't tell the two apart, but the entry should name this case. |
| A slow callback delays a feed's rows. | Agree (ran) | It costs only time. Another script took over, a stop saved, and all digests were the reference's. I didn't repeat the trial with a thread. |
| A plan can't count what a feed's function allocates. | Agree (read) | That is any code of the user's, and may differ at each step. |
| The feeds' promise on blocked stop signals is outdated. | Agree (read) | Its aim, that no signal spoils a reward, is met by counting no call after a stop. |

### Changed tests

| Test | As strict? | Evidence |
|---|---|---|
| Former expected failure: a restore whose leader was killed | **No** | Ran. The old test still fails as written. Its replacement adds a save past the hole, which avoids the bug. |
| Former expected failure: a large chain has rotted | Yes | Ran. The old test passes with its limit on reading carried over. The new ones catch two planted bugs. |
| Former expected failure: a stopping job's chain has lost a file | Yes | Ran. The old test passes, and the new one catches a planted bug. Neither has a stop during a feed's call, which still showed the bug. That is now fixed, and my script passes. |
| Former expected failure: a false `--same-amendments` | Yes | Ran. The old test passes, and the new one catches a planted bug. |
| Former expected failure: a failed first save's frozen weights | Yes | Ran. The old test passes, and the new one catches a planted bug. |
| Sweeps: stamped manifests, the earlier turn, no secret | Yes | Ran. Three planted bugs were caught, one by the changed turn. |
| Random operations: names, more kills, a trial's pin | Yes, in effect | Read. No further file may be unsound, and the pin's files must stay whole. Only a known bad file may now change from damaged to missing. |
| A function that hangs | Yes | Read. It expects the promised three tries, and counts them. |
| A callback that hangs, or outlasts the watchdog | Yes | Ran the second, which caught a planted bug. Read the first, which now wants the cause named. |
| A host whose function failed | **A little weaker** | Read. It checks the error, but no longer that the host leaves with 75. Real hosts did so when I ran them. |
| The deleted test of a function's own memory | Rightly deleted | Read. It asked for what no plan can know. The new test bounds the sampler. |
| Held-out slices, the feeds' helper and the stubs | Yes | Ran the slices, which caught a planted bug. Read the rest. All old cases remain. |
| The takeover test waits for steps | Yes | Read. It still checks the cause, the digests, and that no step is redone. |

## Verdicts, the cluster and the storms' check

### No bug or no fix

| Row | Opinion | Why |
|---|---|---|
| A parent in another store gives an unknown verdict | Agree | Ran with a bucket's fork backed up to a folder: `verify` gives 2, and 0 with `--parent`. Other readers only warn, so it stays a known issue. |
| Two suspects that err alike | Agree | Read. Nothing in the job tells them from two sound ones. |
| Only new machines after an outage | Agree | Read. The finding reached nothing that they can read. |
| Three hosts on two machines | Agree | Read. The job stops, which costs time and no right answer. |
| K83 | Nothing that I can name to fix | The overflow test's output is gone, so its cause stays unknown. It passed 6 more runs, which proves little. The other failure was reproduced before its fix and not after (read). |
| K84 | Nothing to fix | Read the test of prunes and the journal. Each seed keeps its rate when answers arrive, and again after the losses. The heir's share is about speed. `run.json` has its own test. A host that reads nothing can't misread. |

### Changed tests

| Test | As strict? | How judged |
|---|---|---|
| Storms: a `revived` checkpoint | **A little looser than needed.** It catches a sound later checkpoint, a missing flag, and one that was never saved, was rewound, or is damaged and built on. It passes a revival beside an older kept checkpoint that is sound, though the entry is meant for when none is whole. It doesn't demand the newest whole one. Neither changes a bit. | Ran 8 made-up records |
| Storms: the four narrowed excuses | Stricter, but for the new doubt about a jury that had agreed with a wrong result. The new demand after evidence covers only `verify`. | Read |
| `a_full_save_made_up_for` | Yes. The old demand contradicted the protocol's page for increments. It falls back to that demand if the loss is unnamed or of a full save, or if the next save is an increment, late, missing or of another generation. I found no test of its own. | Ran 7 made-up records |
| `verify` passes without the parent (three tests), and a moved sound parent | Looser on purpose. The first version let seven kinds of wrong fork pass. Six are fixed, and the seventh takes deleting `children/`. | Ran real jobs |
| A parent that can't be read; a fork that catches a machine; a finding kept out by an outage | Stricter | Read |
| A rerun in the parent's place | As strict with a dispute. Without evidence it is looser on purpose. | Read |
| Probation (six files) | Stricter in the product's tests, which also demand a later proof. The storms' wider excuse follows the new rule. | Read |
| The parent is unchanged but for `children/`; two tests that begin from a copy | Yes | Read |
| Leaves and stops | Tests were only added. | Read |

## Models

### No bug or no fix

| Row | Opinion | Why |
|---|---|---|
| 10.12, the harness's `hf` class and the `bytes` tokenizer | Agree (read only) | It fails loudly, one option gets round it, and every form that was tried gives wrong text in silence. It is still an open bug, with an expected failure. |
| 9.16, a finite mask on tokens | Agree that it stays open (read only) | It needs scores of about 10,000, and the earlier attempt cost ordinary models their generation. No new attempt was made, and a fix in the kernel is not shown to be impossible. |
| `export --tokenizer FOLDER` takes the folder as it is | Disagree (ran) | A script has no other way to name a new chat template, and transformers saves a tokenizer without `generation_config.json`. The export then silently loses a second end token and the repetition penalty, which the same folder keeps as `data.tokenizer` or with a larger `vocab`. It is a narrow open bug. |

### Changed tests

| Test | As strict as before? | Checked by |
|---|---|---|
| The script that lost the published rotary base | Yes. It now marks its run as 0.5.0's, and adds a wrapper and two refusals. | Ran. It fails if nothing is restored, and the pair of tests fails if any release's run is restored. Ten of eleven real runs of 0.5.0 resumed to their bits; the one whose module had been cast to 16 bits was refused, and I did not rerun it after its fix. |
| Penalties with integer sums or clamped float weights | It asks for less: a refusal, not PyTorch's weights. That is fair, since the promise is to agree or refuse, and it also demands that labelled data is accepted. | Ran. It fails with the refusal off, and with a much looser threshold. I found three forms that still lost the penalty, and they are now refused too. |
| A very small edit is no stock model | Stricter: it also checks the message. | Ran. It fails with the comparison of numbers off. |
| Exported experts | Stricter. | Ran. It fails if the experts stay fused. |

## The last fixes

A fourth model judged these.

### No bug or no fix

| Row | Opinion | Why |
|---|---|---|
| K46, links time out: not reproduced | Agree that it stays open (read) | One trial of 100 s without delays can't clear a fault seen on real machines. No test shows it. |
| K47, a start's lost request is fixed where the time-out is known | Agree (ran) | In six real starts with no config and a time-out of 4 s, a different request got no answer. Each job finished in 9 s. |
| K47, a host that knows no time-out waits 60 s | Open, and fixable (read) | It could use 15 s for those reads, as a host with a piped config does. It costs only time. |
| K47, the three stalls | Agree that they stay open (read) | They weren't tried again, and the fix is not shown to be their cure. |
| K51, commits beside a full save | Agree only that no fault was shown (read) | Commits took three times as long, which is the symptom, and one stop took 16 s. That was one run each on three hosts. It rightly stays a known issue. |
| K58, the log grows | Agree (read) | Dropping an attempt that lost a confirmed save was right. Only one design was tried, and the leader's work and memory weren't soaked again. |
| A host's memory is now within the plan | Agree for the jobs measured (ran) | The new test fails if either half of the fix is undone. It samples one steady job, so peaks in loads and outages rest on the fixer's three runs. |
| A stop drops a first step only if it is far slower than the run's steps | **Disagree** (ran) | It also drops that of a fork whose own steps all take the same time. The mean divides the fork's seconds by a count that includes its parent's steps. 0.5.0 saves that step. |
| A stop waits for a new run's hung first step | Agree (read) | Nothing tells it from a slow one, and no step is at risk. |
| K54, the plan lacks a feed's sampler | Outdated (read) | The fixes to feeds say that it is now counted, with a test, and that the expected failure is gone. |
| Frequent losses without a notice have no test | **Disagree** (read) | Each open bug should have an expected failure. |
| K2, a restore that removes one entry | Agree (ran the loss of one entry) | It looks the same as damage. The start ends with code 3 and sets nothing aside. |
| `diff` names `carried_shares` for equal digests | Agree (read the journal only) | It reports specs too, and those differ. |
| A rotten `run.json` can't be rebuilt without its log | Agree (read the journal only) | No copy is left, and the failure is loud. |

### Changed tests

| Test | As strict? | How judged |
|---|---|---|
| A slow host in a TP group | Stricter: the same body, and it must now pass. | Read |
| A host's time-out from its first request | Yes, and it has a new case. | Ran. The old case catches one planted bug, and the new one both. |
| SIGTERM in a first step that hangs | **Looser.** The case of a new run passed, and is now an expected failure. That follows a deliberate, documented change, but the list of changed tests omits it. | Read |
| The limit on prefixes | Yes: the same limit. | Read |
| A failed feed's host ends with 75 | It restores the check that had been lost. | Read |
