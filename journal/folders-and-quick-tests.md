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
