#!/usr/bin/env bash
# A recovery loses a commit whose only marker is on the excluded broker, and a second recovery imports that broker.
# CONTROL=1 runs the audit without the import.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-23500} CONTROLLER_COUNT=3 BROKER_COUNT=2 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
get_leader() { kcat -L -J -b "$BOOTSTRAP_SERVERS" -t "$1" | grep -oP '"leader":\K\d+'; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false transaction.deferral.delay.percent=-1 > /dev/null || fail_harness "the cluster did not start"
sleep 5
for topic in orders stock; do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"; done
excluded_id=$(get_leader orders) surviving_id=$(get_leader stock)
[ "$excluded_id" != "$surviving_id" ] || fail_harness "both topics are on broker $excluded_id"
signal_node KILL 3
sleep 3
run_java "$here/LastCommit.java" "$BOOTSTRAP_SERVERS" "$(get_pid "$surviving_id")" > commit.log 2>&1
grep Committed commit.log || fail_harness "$(tail commit.log)"
sleep 5
stop_all_nodes
cp -a "data$excluded_id" excluded
recover_cluster 1 2 "$excluded_id" > /dev/null || fail_harness "the first recovery has failed"
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not recover"
sleep 10
if [ "${CONTROL:-0}" != 1 ]; then
  stop_all_nodes
  rm -rf "data$excluded_id"
  mv excluded "data$excluded_id"
  "$VERDICT_HOME/bin/verdict" recover --data-dir data* --import-node "$excluded_id" --accept-data-loss > plan.txt || fail_harness "$(cat plan.txt)"
  for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
  run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not restart"
fi

run_verdict audit > audit.txt
exit_code=$?
cat audit.txt
echo "Expected: the audit exits with 4, because an outcome is lost and no marker contradicts the state log"
echo "Observed: $exit_code"
[ $exit_code = 4 ]
