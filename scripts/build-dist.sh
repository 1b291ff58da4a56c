#!/bin/sh
# Usage: build-dist.sh VERSION OS/ARCH...
# Writes one archive of static binaries, deployment examples and the manual per platform to dist/.
set -eu
version=$1
shift
mkdir -p dist
for platform in "$@"; do
	name=mtca-$version-${platform%/*}-${platform#*/}
	rm -rf "dist/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} "${GO:-go}" build -buildvcs=false -pgo=cmd/mtca/cpu.pgo -trimpath \
		-ldflags="-s ${LDFLAGS:-}" -o "dist/$name/" ./cmd/...
	cp -R README.md LICENSE CHANGELOG.md deploy docs "dist/$name/"
	tar -C dist -czf "dist/$name.tar.gz" "$name"
	rm -rf "dist/$name"
	echo "dist/$name.tar.gz"
done
cd dist
sha256sum "mtca-$version"-*.tar.gz >SHA256SUMS
