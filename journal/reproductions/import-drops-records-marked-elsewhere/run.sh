#!/usr/bin/env bash
# A transaction writes to two brokers, of which one fails before its marker. A recovery without that broker loses the commit,
# and a second recovery imports the broker. CONTROL=1 writes only to that broker.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25500} CONTROLLER_COUNT=3 BROKER_COUNT=2 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
get_leader() { kcat -L -J -b "$BOOTSTRAP_SERVERS" -t "$1" | grep -oP '"leader":\K\d+'; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
sleep 5
for topic in orders audit; do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"; done
broker_id=$(get_leader orders)
[ "$broker_id" != "$(get_leader audit)" ] || fail_harness "both topics are on broker $broker_id"
sleep 3
signal_node KILL 3
sleep 3
run_java "$here/LastCommit.java" "$BOOTSTRAP_SERVERS" "$(get_pid "$broker_id")" orders $([ "${CONTROL:-0}" = 1 ] || echo audit) > commit.log 2>&1
grep Committed commit.log || fail_harness "$(tail commit.log)"
sleep 5
echo later-audit | kcat -P -b "$BOOTSTRAP_SERVERS" -t audit 2> /dev/null || fail_harness kcat
sleep 3
cp -a "data$broker_id" excluded
recover_cluster 1 2 "$broker_id" > /dev/null || fail_harness "the first recovery has failed"
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not recover"
stop_all_nodes
rm -rf "data$broker_id"
mv excluded "data$broker_id"
"$VERDICT_HOME/bin/verdict" recover --data-dir data* --import-node "$broker_id" --accept-data-loss > plan.txt || fail_harness "$(cat plan.txt)"
for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not restart"
sleep 20

cat plan.txt
echo "The topic audit has: $(run_verdict consume audit --from-beginning --exit-at-end)"
echo "Expected: the imported last-order is delivered, or the plan lists it"
run_verdict consume __recovered-1 --from-beginning --exit-at-end | grep last-order || grep 'Undelivered.*last-order' plan.txt ||
  { echo "Observed: neither"; exit 1; }
