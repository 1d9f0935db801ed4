#!/usr/bin/env bash
# Times a scenario's steps in the simulator, or compares two such studies. docs/lab.md has the flags.
#
#   scripts/study.sh SCENARIO [-out FILE] [-against FILE] [FLAGS...]
#   scripts/study.sh compare BEFORE AFTER
set -euo pipefail

usage() {
	sed -n '4,5s/^# *//p' "$0" >&2
	exit 2
}
(($# > 0)) || usage
if [[ $1 == compare ]]; then
	(($# == 3)) || usage
	flags=(-against "$2" -from "$3")
else
	# The shapes are as scenarios/FORMAT.md runs them on real processes.
	case $(basename -- "$1" .json) in
	cloud) shape=(-shrink 20 -relays 4 -hosts 2) ;;
	sixteen) shape=(-shrink 100 -relays 2 -hosts 1) ;;
	thirty-two) shape=(-shrink 25 -relays 1 -hosts 1) ;;
	two-slow-hosts | full-relays | blinking-link-of-six | long-bursts | swings) shape=(-shrink 100 -relays 4 -hosts 2 -lane 20) ;;
	noisy-tenth | full-hosts) shape=(-shrink 100 -relays 4 -hosts 4 -lane 20) ;;
	full-relays-wide) shape=(-shrink 100 -relays 10 -hosts 2 -lane 8) ;;
	stolen-host | stolen-for-long) shape=(-shrink 100 -relays 4 -hosts 10 -lane 20) ;;
	busy-relays) shape=(-shrink 100 -relays 8 -hosts 2 -lane 10) ;;
	packet-bound) shape=(-shrink 25 -relays 4 -hosts 2 -lane 80) ;;
	metros) shape=(-shrink 50 -relays 2 -hosts 1) ;;
	billed | bond | congested-routes | flow-limit | shaped-udp | sprayed) shape=(-shrink 100 -relays 2 -hosts 1) ;;
	uneven-machines) shape=(-shrink 25 -relays 10 -hosts 7 -lane 32) ;;
	hot-shards) shape=(-shrink 50 -relays 4 -hosts 5 -lane 40) ;;
	relay-only-site*) shape=(-shrink 25 -relays 2 -hosts 2 -lane 200) ;;
	blinking-link) shape=(-shrink 25 -relays 2 -hosts 2 -lane 400) ;;
	many-operations) shape=(-shrink 10 -relays 2 -hosts 2) ;;
	fragments) shape=(-shrink 5 -relays 2 -hosts 2) ;;
	eight) shape=(-shrink 250 -relays 5 -hosts 5 -lane 25) ;;
	*) shape=(-shrink 40 -relays 4 -hosts 2 -lane 125) ;;
	esac
	flags=(-dtype f32 -shrunk 0.85 -worlds 8 -steps 6 "${shape[@]}" -scenario "$@")
fi

built=$(mktemp -d)
trap 'rm -r "$built"' EXIT
go -C "$(dirname "$0")/.." test -c -o "$built/sim" ./internal/lab/sim
"$built/sim" -test.run '^TestStudy$' "${flags[@]}"
