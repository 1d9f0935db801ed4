#!/bin/sh
# Runs the main job twice on the same emulated links: as a ring on direct paths,
# which is what a job does without Braid, and then as Braid plans it.
set -eu
braid=$1
reports=$(mktemp -d)
trap 'rm -rf "$reports"' EXIT
trap 'exit 130' INT TERM

run() {
	report=$reports/$1
	shift
	"$braid" lab --steps 2 --compute 1 --report "$report" "$@"
}
mean() { sed -n 's/^  "mean_s": \(.*\),$/\1/p' "$reports/$1"; }

echo "== 1 of 2: a ring on direct paths"
run direct --schedule ring --paths direct
echo
echo "== 2 of 2: Braid"
run braid
echo
awk -v direct="$(mean direct)" -v braid="$(mean braid)" 'BEGIN {
	printf "direct paths %.2f s a step, Braid %.2f s: %.1f times as fast, with every sum verified\n", direct, braid, direct / braid
}'
