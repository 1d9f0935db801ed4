#!/usr/bin/env bash
# Checks the deployment files with the real tools, and says what it could not run. Run it by `make deploy-check`.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

export BRAID_BINARY=$PWD/bin/braid
"$BRAID_BINARY" init examples/cluster.yaml --out "$scratch/cluster" >/dev/null
echo "ok: the binary accepts the example cluster"

if command -v systemd-analyze >/dev/null; then
	for source in deploy/systemd/*.service; do
		unit=$scratch/${source##*/}
		# verify wants the program to exist.
		sed "s|/usr/local/bin/braid|$BRAID_BINARY|" "$source" >"$unit"
		# It only warns of a misspelt setting, so any word about the unit fails.
		complaints=$(systemd-analyze verify "$unit" 2>&1) || { echo "$complaints"; exit 1; }
		if grep -F "${unit##*/}" <<<"$complaints"; then exit 1; fi
		# Exposure is out of 100; a unit with no sandbox scores over 90.
		systemd-analyze security --offline=true --threshold=25 "$unit" | tail -n 1
	done
	echo "ok: systemd-analyze verify and security"
else
	echo "NOT RUN: systemd-analyze is not installed"
fi

cd python
../.venv/bin/python -m pytest -q tests/chart.py
echo "ok: the image builds, the chart renders, and its containers train across two sites"
echo "NOT RUN: starting the units under systemd; installing the chart in Kubernetes"
