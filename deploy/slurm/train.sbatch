#!/bin/bash
# One site's part of a training run. Submit it at every site:
#
#   BRAID_SITE=tokyo BRAID_JOB=run-17 sbatch --nodes 64 train.sbatch --nproc-per-node 8 train.py
#
# Its arguments are torchrun's. docs/launching.md has the rest.
#SBATCH --job-name=braid
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --requeue
#SBATCH --open-mode=append
set -euo pipefail

export BRAID_SITE=${BRAID_SITE:?set it to this site\'s name in the cluster file}
export BRAID_KEYS=${BRAID_KEYS:-$HOME/braid}   # where the output of braid export was unpacked
export BRAID_FIRST_HOST=${BRAID_FIRST_HOST:-0} # jobs that run at once need different hosts
# The ranks also read BRAID_SITES and BRAID_JOB. An elastic run needs that name: the same at every site, and new for each run.

# torchrun takes its options from these. Its ranks meet at the job's first node.
first=$(scontrol show hostnames | sed -n 1p)
PET_MASTER_ADDR=$(sinfo --noheader --Node --nodes="$first" --format=%o | sed -n 1p)
export PET_MASTER_ADDR PET_MASTER_PORT=$((20000 + SLURM_JOB_ID % 10000)) PET_NNODES=$SLURM_JOB_NUM_NODES

# Each agent ends after its torchrun, once the other sites have what it owes them, and the first to fail ends
# the others. In an outage that can take up to the process group's timeout, so no task is given a limit (--wait).
# Without --export, srun would take a list that sbatch was given, and drop the variables above.
# shellcheck disable=SC2016 # each node expands these for itself
exec srun --export=ALL --kill-on-bad-exit --wait=0 --whole bash -c '
  host=host-$BRAID_SITE-$((10#$BRAID_FIRST_HOST + SLURM_NODEID)) # 010 is ten
  exec braid agent --config "$BRAID_KEYS/$host/node.yaml" -- torchrun --node-rank "$SLURM_NODEID" "$@"' node "$@"
