#!/bin/sh
# Usage: build-dist.sh VERSION OS/ARCH...
# Writes one archive of static binaries, deployment examples and the manual per platform to dist/. A Linux archive also has mtca-pkcs11,
# which is dynamic and needs that platform's gcc, such as the Debian package gcc-aarch64-linux-gnu.
set -eu
version=$1
shift
mkdir -p dist
for platform in "$@"; do
	name=mtca-$version-${platform%/*}-${platform#*/}
	rm -rf "dist/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} "${GO:-go}" build -buildvcs=false -pgo=cmd/mtca/cpu.pgo -trimpath \
		-ldflags="-s ${LDFLAGS:-}" -o "dist/$name/" ./cmd/...
	if [ "${platform%/*}" = linux ]; then
		CGO_ENABLED=1 GOOS=linux GOARCH=${platform#*/} CC=$(echo "${platform#*/}" | sed 's/amd64/x86_64/; s/arm64/aarch64/')-linux-gnu-gcc \
			"${GO:-go}" build -buildvcs=false -trimpath -ldflags=-s -o "dist/$name/" ./cmd/mtca-pkcs11 ||
			echo "warning: $name has no mtca-pkcs11" >&2
	fi
	cp -R README.md LICENSE CHANGELOG.md deploy docs "dist/$name/"
	tar -C dist -czf "dist/$name.tar.gz" "$name"
	rm -rf "dist/$name"
	echo "dist/$name.tar.gz"
done
cd dist
sha256sum "mtca-$version"-*.tar.gz >SHA256SUMS
