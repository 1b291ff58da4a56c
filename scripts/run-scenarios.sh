#!/bin/bash
# Runs scenarios side by side on a quiet machine, each with its servers and its generator on cores of their own.
#
# Usage: scripts/run-scenarios.sh DIRECTORY LANE...
#
# A lane is SERVER_CPUS:GENERATOR_CPUS:SCENARIO,SCENARIO,... with an optional :GREEDY_CPUS, as in 0-1:2-4:mirror-backlog,leader-faults.
# Its scenarios run one after the other. DIRECTORY receives the populations, which later calls reuse, and a report for each run.
# POPULATION is their size, and CAPACITY_DURATION the length of each measurement of the capacity.
set -u
directory=$1
shift
simulator=$(dirname "$0")/../bin/mtca-sim
mkdir -p "$directory"

# count_shards prints the shards of a scenario that runs the renewal storm, and nothing for one that fixes its workload.
count_shards() {
	case $1 in
	overload* | flood | slow-mirror) ;;
	shard-outage) echo 4 ;;
	leader-faults | sequencer-kills | greedy-*) echo 1 ;;
	*) echo 2 ;;
	esac
}

run_lane() {
	local index=$1 server_cpus generator_cpus scenarios greedy_cpus scenario shard_count flags run
	IFS=: read -r server_cpus generator_cpus scenarios greedy_cpus <<<"$2"
	for scenario in ${scenarios//,/ }; do
		shard_count=$(count_shards "$scenario")
		flags=(--scenario "$scenario" --server-cpus "$server_cpus" --greedy-cpus "${greedy_cpus:-$generator_cpus}")
		[[ -z $shard_count ]] || flags+=(--storm-mix --renewal-fraction 1 --population "$directory/population-$shard_count")
		[[ $scenario =~ ^(overload|flood|greedy-) ]] || flags+=(--capacity-fraction 0.8)
		run=$(mktemp -u "$directory/$scenario-XXXX")
		taskset -c "$generator_cpus" "$simulator" chaos "${flags[@]}" --capacity-duration "${CAPACITY_DURATION:-200s}" --ramp 8s --warm-up 15s \
			--base-port $((13000 + 500 * index)) --directory "$run" --json "$run.json" >"$run.txt" 2>&1
		rm -rf "$run/cluster" "$run/history"
	done
}

for shard_count in $(for lane; do cut -d: -f3 <<<"$lane" | tr , '\n'; done | while read -r scenario; do count_shards "$scenario"; done | sort -u); do
	[[ -e $directory/population-$shard_count/population.json ]] ||
		"$simulator" populate --out "$directory/population-$shard_count" --size "${POPULATION:-2000000}" --shards "$shard_count" \
			--base-port $((13000 + 500 * shard_count)) >"$directory/population-$shard_count.log" 2>&1 &
done
wait
index=0
for lane; do
	run_lane "$index" "$lane" &
	index=$((index + 1))
done
wait
grep -E '^(The capacity|PASS|FAIL)' "$directory"/*.txt
