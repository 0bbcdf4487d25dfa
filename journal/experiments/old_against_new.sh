#!/bin/bash
# One round of journal/old-against-new-0.7.0.md on 32 cores, for the release that `python` has.
# The arguments are that release's fastest precision, and `late` if it has integer sums.
here=$(dirname "$(realpath "$0")"); cd "$(mktemp -d)"; trap 'rm -r "$PWD"' EXIT
python "$here/unseen_jobs.py" .
on() { echo "$1 $2 $(taskset -c "$1" python "$here/time_a_release.py" 32 "$2$3" | cut -d' ' -f2-)"; }
bf16=:train.precision=bf16 best=:train.precision=$1
late=:train.gradients=integer:train.delay=1:optimizer.kind=muon

on 0 packed.toml:1:10 :train.batch=4 &
on 2 ragged.toml:1:6$bf16 :train.batch=2 &
on 4-7 tiny.toml:1:600 &
on 16-23 packed.toml:1:6$bf16 &
wait
on 0-31 packed.toml:1:16 :checkpoint.every=5
on 0-31 ragged.toml:1:7$bf16
on 0-31 packed.toml:4:12
on 0-31 ragged.toml:4:6$bf16
on 0-31 ragged.toml:1:7$best
if [ "$2" = late ]; then
    on 0-31 packed.toml:4:16:train.precision=int8-full $late
    on 0-31 wide.toml:4:4:train.precision=int8-full $late
else
    on 0-31 packed.toml:1:16$best
fi
