#!/usr/bin/env bash
# One producer commits to two brokers, of which one runs for only 4 ms in every 600 ms.
# A few of its transactions use beginTransaction. CONTROL=1 replaces those by commitRecords calls.
set -u
BASE_PORT=${BASE_PORT:-22100} HEAP_SIZE=384m CONTROLLER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
get_leader_id() { run_verdict topic describe "$1" | awk 'END { print $2 }'; }
start_cluster warm.up.enable=false > /dev/null || exit 2
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$id.log'; do sleep 0.2; done" || exit 2; done
for topic in slow fast; do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null || exit 2; done
slow_id=$(get_leader_id slow)
[ "$slow_id" != "$(get_leader_id fast)" ] || exit 2
run_java "$(dirname "$0")/CommitsWithFlush.java" "$BOOTSTRAP_SERVERS" "$WORK_DIRECTORY/ready" "${CONTROL:-0}" > "$WORK_DIRECTORY/output" 2>&1 &
timeout 60 sh -c "until [ -e '$WORK_DIRECTORY/ready' ]; do sleep 0.05; done" || exit 2
slow_pid=$(get_pid "$slow_id")
for step in $(seq 23); do kill -STOP "$slow_pid"; sleep 0.6; kill -CONT "$slow_pid"; sleep 0.004; done
wait
grep -E '^(Expected|Observed)' "$WORK_DIRECTORY/output" || exit 2
! grep -q '^Observed: 0 refusals ' "$WORK_DIRECTORY/output" && exit 1
exit 0
