#!/bin/sh
# Writes a release to dist/: for each processor a wheel, and an archive of the same binary; and their checksums.
# Built again from the same commit with the same Go, every file is the same.
set -eu
cd "$(dirname "$0")/.."
python=$PWD/.venv-build/bin/python
version=$("$python" -m hatchling version)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
rm -rf dist
mkdir dist

for arch in amd64 arm64; do
	GOARCH=$arch "$python" -m hatchling build --target wheel --directory "$scratch/wheel"
	name=braid-$version-linux-$arch
	mkdir -p "$scratch/$name/bin"
	"$python" -m zipfile --extract "$scratch"/wheel/*.whl "$scratch/$arch"
	mv "$scratch"/wheel/*.whl dist
	install -m 755 "$scratch/$arch"/*.data/scripts/braid "$scratch/$name/bin"
	cp -r CHANGELOG.md LICENSE README.md deploy docs examples "$scratch/$name"
	tar -C "$scratch" --sort=name --owner=0 --group=0 --numeric-owner --mode=go=rX --mtime=2020-02-02T00:00Z -c "$name" |
		gzip -n >"dist/$name.tar.gz"
done

cd dist
sha256sum -- *.whl *.tar.gz | tee SHA256SUMS
