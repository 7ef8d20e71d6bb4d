#!/usr/bin/env bash
# With 0 to 50 ms of jitter, a new producer makes 3,000 calls per second on a cluster that has just carried 5,000.
# CONTROL=1 omits the jitter. CLIENT_HOME selects the client of another release.
set -u
BASE_PORT=${BASE_PORT:-21300} HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false fault.injection.enable=true > /dev/null || exit 2
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$id.log'; do sleep 0.2; done" || exit 2; done
for topic in orders stock audit; do run_verdict topic create $topic --partitions 6 > /dev/null || exit 2; done
[ "${CONTROL:-0}" = 1 ] || run_verdict fault inject delay target=all min=0ms max=50ms > /dev/null || exit 2
run_load() { VERDICT_HOME=${CLIENT_HOME:-$VERDICT_HOME} run_java "$(dirname "$0")/CommitLoad.java" "$BOOTSTRAP_SERVERS" "$@" | tail -1; }
capacity_counts=$(run_load 500 2000 3500 5000 5000)
echo "After a ramp to 5,000 calls per second: $capacity_counts"
[[ $capacity_counts =~ ^\{COMMITTED=[0-9]+\}$ ]] || exit 2
sleep 2
counts=$(run_load 3000 3000)
echo "Expected: a new producer commits all 18,000 calls at 3,000 per second"
echo "Observed: $counts"
case $counts in *OVERLOADED*) exit 1 ;; "{COMMITTED=18000}") exit 0 ;; *) exit 2 ;; esac
