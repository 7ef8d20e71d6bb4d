#!/usr/bin/env bash
# A broker fails while a slow transaction is deferred on it, and the transaction commits. A recovery excludes that broker,
# and a second recovery imports it. CONTROL=1 turns deferrals off.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-23500} CONTROLLER_COUNT=1 BROKER_COUNT=2 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
get_leader() { kcat -L -J -b "$BOOTSTRAP_SERVERS" -t "$1" | grep -oP '"leader":\K\d+'; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false $([ "${CONTROL:-0}" = 1 ] && echo transaction.deferral.delay.percent=-1) > /dev/null || fail_harness "the cluster did not start"
sleep 5
for topic in orders audit; do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"; done
broker_id=$(get_leader orders)
[ "$broker_id" != "$(get_leader audit)" ] || fail_harness "both topics are on broker $broker_id"
run_java "$here/SlowCommit.java" "$BOOTSTRAP_SERVERS" "$(get_pid "$broker_id")" 2000 > commit.log 2>&1
grep Committed commit.log || fail_harness "$(tail commit.log)"
sleep 5
cp -a "data$broker_id" excluded
recover_cluster "$broker_id" > /dev/null || fail_harness "the first recovery has failed"
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not recover"
stop_all_nodes
rm -rf "data$broker_id"
mv excluded "data$broker_id"
"$VERDICT_HOME/bin/verdict" recover --data-dir data* --import-node "$broker_id" --accept-data-loss > plan.txt || fail_harness "$(cat plan.txt)"
for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not restart"
sleep 15

cat plan.txt
run_verdict txn resolve "$(grep -oP 'txn1-[\w-]+' commit.log | head -1)"
run_verdict consume audit --from-beginning --exit-at-end | grep -q slow-order || fail_harness "the topic audit lacks the commit"
imported_records=$(run_verdict consume __recovered-1 --from-beginning --exit-at-end)
echo "Expected: __recovered-1 has slow-order, whose commit marker is in the topic audit"
echo "Observed: $imported_records"
grep -q slow-order <<< "$imported_records"
