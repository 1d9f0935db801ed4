#!/bin/sh
# Lints every Python file that unlinted.txt does not name, and checks the types of those that are not tests.
set -eu
cd "$(dirname "$0")/.."
python=$1

files=$(find . -name '.?*' -prune -o -name '*.py' -printf '%P\n' | grep -vxFf scripts/unlinted.txt | sort)
echo "$files" | xargs "$python" -m ruff check --no-cache
echo "$files" | grep -v '^python/tests/' | xargs "$python" -m mypy
