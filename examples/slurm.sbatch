#!/bin/bash
# One samebits host on each node. UNTRIED: this has not been run under a real Slurm.
#
#   sbatch examples/slurm.sbatch job.toml /shared/runs/first
#
#SBATCH --job-name=samebits
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=24:00:00
#SBATCH --requeue
#SBATCH --open-mode=append
# A node that fails doesn't end the job: the others go on without it.
#SBATCH --no-kill
# SIGTERM two minutes before the time limit, so that the last step is saved.
#SBATCH --signal=TERM@120

config=${1:?Give a config file}
store=${2:?Give a directory that every node mounts, or s3://bucket/prefix}

srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    samebits join "$config" --run "$store" --ranks 16 \
    --min-hosts $((SLURM_JOB_NUM_NODES / 2 + 1))
code=$?

# 75 means "try again", and over 128 means that a host was killed. The same line then resumes,
# or exits with 0 at once if the other hosts had finished. Any other failure would repeat.
if ((code == 75 || code > 128)) && ((${SLURM_RESTART_COUNT:-0} < 100)); then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
