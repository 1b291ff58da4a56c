#!/bin/sh
# Records the CPU profile with which the compiler optimizes both programs: a renewal storm at RATE/3, and pooled orders at RATE.
# Usage: record-profile.sh MTCA_SIM RATE OUTPUT [FLAG OF mtca-sim load...]
set -eu
simulator=$1 rate=$2 output=$3
shift 3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
set -- load --dev --ramp 4s --warm-up 6s "$@"

"$simulator" populate --out "$directory/population" --size $((rate * 50))
"$simulator" "$@" --profile-nodes "$directory/storm" --rate $((rate / 3)) --duration 30s --population "$directory/population" --storm-mix --renewal-fraction 1
"$simulator" "$@" --profile-nodes "$directory/pooled" --rate "$rate" --duration 10s --accounts 2000 --reuse-fraction 0.2 --reuse-sites 2000

# With SHA-2 in the profile, the compiler inlines Reset into New, which is then too large to be
# inlined into Sum256, and every hash allocates its state. The program's name replaces the absolute paths of both programs.
"${GO:-go}" tool pprof -proto -symbolize=none -hide '^crypto/internal/fips140/sha(256|512)\.' -output "$output" "$simulator" "$directory"/*/*.pprof
