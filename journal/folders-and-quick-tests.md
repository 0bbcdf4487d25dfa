# New folders, and quicker tests

## The problem

`store/` was 77 flat files, and `audit/` held the commands that change a run. No test was marked slow, so the only command took several core-hours, and CI ran
9,575 of the 11,564 cases twice. It took 30 minutes on idle cores.

## The move

A script moved the files, and rewrote imports, dotted names in strings and links in the docs. `store/__init__.py` no longer re-exports the log and the checkpoints,
since `trust/` imports the log's entries, and would otherwise import itself through them.

Ruff, mypy, the import contracts and the collection of all tests passed at once. I took that for enough, and was wrong: 499 cases then failed.

- About 480 had one cause. `models/__init__.py` imports `interop/`, which imports `models`' modules. As subpackages, those had always come second. Now a rank that unpickled its job
  could import `interop.hf.load` first, and met a cycle. `tests/test_imports.py` now imports each module first, in a process of its own.
- The rest built a module's name in an f-string, or imported it in a script that a test holds as text.

## Which tests are quick

One run on 28 workers, beside other work, gave every case's time: 393 core-minutes in all. A test function is quick if its mean case and its total are under two limits.

| Limits, s | Quick cases | Core-minutes |
|---|--:|--:|
| 1 and 5 | 6,489 | 20 |
| **2 and 10** | 7,607 | 42 |
| 2 and 20 | 8,566 | 50 |
| 3 and 20 | 9,012 | 68 |

Half an hour on two cores allows 60 core-minutes, less the install, so the second row leaves some slack. The tests that had failed were marked slow, since nearly all of them start processes.

That run took 18.7 minutes, and for the last four only the sanitizers' 446 s test was running. Workers steal from the end of each other's lists, so a long test can start late.
`starts_first` puts such tests at the heads of those lists. CI also compiled the C module seven times, once for each `pip install`, and now does so three times.

## From 31 minutes

A whole run took 1,863 s: 385 s before the first test, and 1,478 s of tests on 28 workers. The fresh clone's part ended long before. Each figure below is from six busy cores, and is CPU time unless it says otherwise.
No whole run was timed after these changes, so their sum is an estimate.

| Change | Gain |
|---|---|
| pip compiles no bytecode, and `compileall -j0` does | 114 s on one core, before the first test, is spread over all |
| The linters run beside the tests | their whole time, which wasn't measured |
| ccache, with a new folder for each run | Three of five installs compile nothing. An install with every extra took 423 s, most of it in the compiler. |
| The five cases with the address sanitizer share a build | four builds of 417 s |
| A command imports its modules with the collector off, and then freezes them | `join --help` 1.4 to 0.8 s, and `status` 1.0 to 0.7 s, by the median of five. Most of that was at the exit. Users gain it too. |
| Workers freeze what they have collected | not measured. A full collection no longer searches PyTorch in the midst of a test. |
| The simulator's ranks don't ask for this machine's free memory | 20% of a profile of the 10,000 schedules |
| Five more tests start first | not measured. Four of them took 125 to 440 s of wall time under load. |

These gave nothing, or were left:

- **Ranks that spin.** Each test's ranks think that they have the machine to themselves. But six copies of some training tests on six cores took 173 s without spinning, and 147 and 178 s with it.
- **The collector off during collection** saved 3 of 30 s for each worker.
- **Slower polling.** `wait_for` reads the log or all of `/proc` every 10 ms, and workers had about a quarter of the process tests' CPU time. But a later look could uncover races in hundreds of tests.
- **Bytecode for `tests/`** would save CPU time only while the cores are idle anyway, and put caches among the frozen files.

Outside CI, a venv without bytecode under `PYTHONDONTWRITEBYTECODE` made each process compile NumPy and samebits: 3.8 s for the imports of `train`, against 1.4 s.

The rest is spread widely. In a sample of 333 tests, without the storms, builds and `tests/fleet`, the simulator had 25% of the CPU time, `frozen` 18% and `training` 13%. The profile of a fleet's schedules
has no function over 7%. So 20 minutes will take a run's own figures, and `make test-all` now lists the 40 longest tests.

## From 26 minutes

**CI is probably limited by its CPU time, and 20 minutes would need about a quarter less.** A whole run took 1,569 s, with about 170 before the first test.
A random 169 tests took 2.9 CPU-seconds each, on two crowded cores. That makes 37,000 for the suite. With the builds and the fresh clone, it is about all that 32 cores give in that time.

In that sample the simulator had 33% of the time, and imports 17%. No function of the simulator had over 6% of its time by itself.

| Change | Gain |
|---|---|
| The packages are installed while the fresh clone compiles the C module. Before, both runs compiled it at once, and pip went on only then. | One compilation, and the shorter of the two waits. No whole run was timed. |
| Eight more cases of 90 to 120 s start first. | At most that long a tail. Not measured. |

These were tried and left:

- **Debian's Python.** The one on the PATH was built without profile guidance. 25 schedules took 3.2, 3.6 and 3.7 s with it, and 2.9, 2.8 and 3.1 s with Debian's 3.11.2.
  I took that for a sure gain, and was wrong: many tests train on `pydoc`, whose text differs between releases of Python.
  `test_fifty_steps_agree_with_pytorch[adamw]` then has an error of 3.3e-4, over its limit of 2e-4. It passes there with the text of 3.11.7.
  `PYTHON=/usr/bin/python3 .ci/run` would need tests with a text of their own.
- **Rarer collections** in the simulator: 3.1, 3.3 and 2.9 s, against 2.9, 2.8 and 3.1.
- **A tenth of the seeded schedules** would save about six minutes, by that share. But it tests less.
