# One samebits host on a spot machine. UNTRIED: SkyPilot has parsed this, but never launched it.
# Run `make wheel`, put a job.toml from `samebits init --fleet` here, and start one job a host:
#
#   for host in $(seq 16); do sky jobs launch --yes --detach-run examples/skypilot.yaml; done
#
# One job of many nodes would restart all of them whenever one is preempted.
# The machines need a role for the bucket, and a security group that lets them reach each other.
name: samebits

resources:
  infra: aws/us-east-1/us-east-1a  # One zone: clouds charge for traffic between zones.
  cpus: 8
  memory: 32+
  disk_size: 100
  use_spot: true
  job_recovery:
    recover_on_exit_codes: [75]

envs:
  RUN: s3://my-bucket/runs/first
  AWS_REGION: us-east-1

file_mounts:
  ~/dist: ./dist
  ~/job.toml: ./job.toml

setup: |
  uv venv --python 3.11 ~/samebits
  uv pip install --python ~/samebits "$(ls ~/dist/samebits-*.whl)[hf,s3]"

run: |
  exec ~/samebits/bin/samebits join ~/job.toml --run "$RUN" --min-hosts 8 --notices aws
