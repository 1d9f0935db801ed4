#!/bin/bash
# Usage: timed.sh FILE NAME COMMAND...
# Runs a suite, and appends its verdict, wall time and CPU time to a file.
set -u
file=$1 name=$2
shift 2

TIMEFORMAT='%0R %0U %0S'
exec {out}>&1 {err}>&2
spent=$({ time "$@" >&$out 2>&$err; } 2>&1)
status=$?
read -r wall user system <<<"$spent"
[ $status = 0 ] && verdict=ok || verdict=FAILED
printf '%-14s %-6s %5d s, and %5d s of CPU\n' "$name" $verdict "$wall" $((user + system)) | tee -a "$file"
exit $status
