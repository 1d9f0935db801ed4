#!/usr/bin/env bash
# Checks the deployment files with the real tools, and says what it could not run.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

tool() { go tool -modfile=tools/go.mod "$@"; }

CGO_ENABLED=0 go build -trimpath -o "$scratch/braid" ./cmd/braid
"$scratch/braid" init examples/cluster.yaml --out "$scratch/cluster" >/dev/null
echo "ok: a static binary builds, and accepts the example cluster"

if command -v systemd-analyze >/dev/null; then
	for source in deploy/systemd/*.service; do
		unit=$scratch/${source##*/}
		# verify wants the program to exist.
		sed "s|/usr/local/bin/braid|$scratch/braid|" "$source" >"$unit"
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

chart=deploy/helm/braid
full=(--set site=Us_East --set controller=true --set-json 'relays=[{"id":0},{"id":7,"annotations":{"a":"b"}}]')
tool helm lint --strict --quiet $chart "${full[@]}"
tool helm template braid $chart "${full[@]}" | go -C tools run ./manifests
tool helm template braid $chart --set site=tokyo,serviceType=ClusterIP | go -C tools run ./manifests
if tool helm template braid $chart >/dev/null 2>&1; then
	echo "the chart rendered without a site"
	exit 1
fi
echo "ok: helm lint and helm template"

if docker info >/dev/null 2>&1; then
	docker run --rm "$(docker build -q -f deploy/Dockerfile .)" version
	echo "ok: the image builds and runs"
else
	echo "NOT RUN: docker build, as there is no Docker engine"
fi
echo "NOT RUN: starting the units under systemd; installing the chart in Kubernetes"
