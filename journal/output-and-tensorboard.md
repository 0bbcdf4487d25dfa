# Output that can't stop training

## The problem

`samebits train | tee log` and Ctrl-C saved nothing: `tee` died first, the next line raised
`BrokenPipeError` in the launcher, and the launcher killed its agents. A reader that stopped reading
was worse. The launcher sat in `write`, and its signal handlers only queued work for its loop.

## What was chosen

- Lines go through a bounded queue to a thread that writes to the raw file. Catching `OSError` around
  `print` was not enough: it doesn't help with a reader that never reads, and Python's buffer keeps the
  refused text, tries again at exit, and turns the exit code into 120.
- `O_NONBLOCK` on stdout was rejected without a trial. The flag is shared with every other process on
  that pipe or terminal.
- The thread starts at the first line. A process with threads can't fork its agents, and would start a
  new interpreter for them.
- The launcher passes signals on from the handler itself, so a user's stuck callback can't delay a save.
- A callback's exception stops the job with a checkpoint, and is then raised. Going on for weeks with
  the exception held back would break scripts that raise in order to stop early.

## TensorBoard

TensorBoard's Python reader follows only a folder's last file, so with a file for each host the curves
froze when that host left. One elected writer would freeze them too while it hung. So all hosts append
to one file under a lock that they only try, and skip the steps that are there already.

Its default reader, written in Rust, ignores start markers, and cuts a curve only when that curve goes
back. So `eval/loss` kept voided points until the next evaluation. A restart now reaches back to the last
sound held-out point, and writes the steps since then again. If there is none, a NaN cuts the curve, and
that reader shows the NaN.

Checked against TensorBoard 2.22, running with each reader, through a host's leaving and two rewinds.
