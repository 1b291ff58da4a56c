#!/bin/sh
# Runs a command of mtca-sim on a copy of an aged population.
# Usage: run-bench.sh MTCA-SIM SIZE DIRECTORY COMMAND [FLAG...]
# A DIRECTORY that is not empty keeps the population, or has one already. Otherwise it is created for this run alone.
set -eu
simulator=$1 size=$2 directory=$3
shift 3
if [ -z "$directory" ]; then
	parent=$(mktemp -d "${TMPDIR:-/var/tmp}/mtca-bench-XXXXXX")
	trap 'rm -rf "$parent"' EXIT
	trap 'exit 130' INT TERM
	directory=$parent/population
fi
[ -e "$directory/population.json" ] || "$simulator" populate --out "$directory" --size "$size"
"$simulator" "$@" --dev --population "$directory"
