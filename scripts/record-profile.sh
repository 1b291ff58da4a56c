#!/bin/sh
# Records the CPU profile with which the compiler optimizes both programs, from three workloads.
# Usage: record-profile.sh MTCA_SIM RATE OUTPUT [FLAG OF mtca-sim load...]
set -eu
simulator=$1 rate=$2 output=$3
shift 3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
set -- load --dev --ramp 4s --warm-up 6s --duration 10s --accounts 2000 "$@"

"$simulator" "$@" --profile-nodes "$directory/pooled" --rate "$rate" --reuse-fraction 0.2 --reuse-sites 2000
"$simulator" "$@" --profile-nodes "$directory/new" --rate $((rate / 3)) --clients new
"$simulator" "$@" --profile-nodes "$directory/mix" --rate $((rate / 3)) --storm-mix

# With SHA-2 in the profile, the compiler inlines Reset into New, which is then too large to be
# inlined into Sum256, and every hash allocates its state.
"${GO:-go}" tool pprof -proto -hide '^crypto/internal/fips140/sha(256|512)\.' -output "$output" "$directory"/*/*.pprof
