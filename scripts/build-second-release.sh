#!/bin/sh
# Builds what a comparison with the second release needs, from the git history: its unchanged mtca, and an mtca-sim whose
# "populate" writes that release's formats. The latter is the release plus the two commits that added the storm mix and "populate".
# Usage: build-second-release.sh OUTPUT-DIRECTORY
set -eu
release=72de1a0 generator_commits='53d338d 9e75f57'
mkdir -p "$1"
output=$(cd "$1" && pwd) source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive -o "$source/source.tar" $release
tar -xf "$source/source.tar" -C "$source"
make -C "$source" build VERSION=$release
cp "$source/bin/mtca" "$output"
for commit in $generator_commits; do
	git diff "$commit^" "$commit" -- '*.go' ':!*_test.go' | patch --silent -p1 -d "$source"
done
make -C "$source" build VERSION=$release
cp "$source/bin/mtca-sim" "$output"
