#!/bin/sh
# Makes .venv hold exactly the packages of python/requirements.txt. Given a suffix such as -oldest, it adds that to both names.
#
# PyTorch and its CUDA libraries take about 5 GB. uv keeps one copy in the user's cache and
# links to it, so only a machine's first checkout downloads them or needs the room.
set -eu
cd "$(dirname "$0")/.."

venv=.venv${1:-}
pins=python/requirements${1:-}.txt
installed=$venv/requirements.txt

# Two makes may run at once in one checkout.
exec 9<"$pins"
flock 9
if cmp -s "$pins" "$installed" && [ -x "$venv/bin/python" ]; then
	exit 0
fi

echo "Installing $pins into $venv"
if ! [ -x "$venv/bin/python" ] || ! [ -x "$venv/bin/uv" ]; then
	python3 -m venv --clear "$venv"
	"$venv/bin/python" -m pip install --quiet "$(grep '^uv==' "$pins")"
fi
"$venv/bin/uv" pip sync --quiet --compile-bytecode --python "$venv/bin/python" "$pins"
cp "$pins" "$installed"
