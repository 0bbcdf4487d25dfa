# Second opinions on the last changed tests

A model that had not written the code judged these. Each row is model-labelled.

| Test | As strict? | How judged |
|---|---|---|
| A held rank's trap polls `os.access` (29ad5ab3) | Yes. No assertion changed. | Ran. The test of a hung rank's stack caught two planted bugs: the innermost frame dropped, and waiting ranks named too. |
| The earlier release begins an upgrade's reference (29ad5ab3) | Yes. The old reference had other arithmetic, so it could never pass. This release computes the reference from step 2, so only the steps that old hosts trained compare the two releases. | Ran the two commands, but no storm. With integer sums, their 8 digests equalled those of 0.5.0 alone, and a new run's all differed. |
| Storms: a `revived` checkpoint (08f10535) | Stricter than its first version: no kept checkpoint may be sound, even an older one. It still doesn't demand the newest retired one, which changes no bit. | Ran. Its test caught three planted loosenings: older kept checkpoints ignored, no flag needed, and no retirement needed. |
| SIGTERM in a first step that hangs (4b522994) | **Looser, but rightly.** The case of a resumed run had passed, and is an expected failure, since its fix dropped sound steps. Both cases fail at the intended line. | Ran |
| The test that guards that slow step | **Too loose as found.** It catches the first failed fix, but passed with the second put back, since all of its steps are equally slow. | Ran. With quick steps before the slow ones, it fails with that fix and passes without. That case is now in the test (4b0302e8). |
| The five former expected failures of `tests/store/test_open_limits.py` | [A later review](more-second-opinions.md#changed-tests) ran all five. The one case that it found weakened is a test again. | Read. No other row of the earlier opinions was left unchecked. |
