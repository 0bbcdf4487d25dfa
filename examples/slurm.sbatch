#!/bin/bash
# One samebits host on each node. Arguments after the first two go to `samebits join`.
#
#   samebits init --fleet job.toml    # and put in your model and data
#   sbatch examples/slurm.sbatch job.toml /shared/runs/first --ranks 16 --set cluster.notice=25
#
# That notice is within the 30 s that Slurm allows on a requeue.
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
# SIGTERM to the hosts ten minutes before the time limit. Allow for two steps and two saves.
#SBATCH --signal=TERM@600

config=${1:?Give a config file}
store=${2:?Give a directory that every node mounts, or s3://bucket/prefix}

# The task on each node. srun never restarts a task, so this restarts its host.
# It ends with 0 if the run is finished, 75 to be run again, or 2 for a failure that would repeat.
host() {
    local stopping=0 pid='' code
    # Where Slurm tracks tasks by cgroup, it signals only this shell, and not its children.
    trap 'stopping=1; [[ -z $pid ]] || kill -TERM "$pid" 2>/dev/null' TERM HUP INT USR1 USR2
    until ((stopping)); do
        samebits join "$@" &
        pid=$!
        ((stopping)) && kill -TERM "$pid"
        while kill -0 "$pid" 2>/dev/null; do wait "$pid"; done # A signal ends a wait early.
        wait "$pid"
        code=$? pid=''
        ((code == 0)) && return 0
        echo "The host on $SLURMD_NODENAME ended with code $code."
        ((code == 75 || code > 128)) || return 2
        ((stopping)) || sleep 10
    done
    return 75
}

# This shell gets SIGTERM only when Slurm ends the job. It stays, so that the hosts can save.
ended_by_slurm=0
trap 'ended_by_slurm=1' TERM

srun --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    bash -c "$(declare -f host); host \"\$@\"" host \
    "$config" --run "$store" --min-hosts $((SLURM_JOB_NUM_NODES / 2 + 1)) "${@:3}"
code=$?

# A host that failed for good doesn't fail a run that the others finished.
if ((code == 2)) && [[ $(samebits status "$store" --json) == *'"condition":"finished"'* ]]; then
    code=0
fi

# srun gives its tasks' highest code, or 1 after any out-of-memory kill. The requeued job resumes,
# or ends with 0 at once if the run was finished.
if ((code != 0 && code != 2 && !ended_by_slurm && ${SLURM_RESTART_COUNT:-0} < 1000)); then
    scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
