#!/usr/bin/env bash
# Imports an excluded node that is a broker and a controller.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-28500} CONTROLLER_COUNT=3 BROKER_COUNT=0 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
commit_order() { run_verdict txn commit --key "$1" --record "orders:key:$1" --json; }
cd "$WORK_DIRECTORY" || exit 2

for id in $CONTROLLER_IDS; do
  printf '%s\n' "node.id=$id" process.roles=broker,controller "data.dir=data$id" "listener=127.0.0.1:$((BASE_PORT + id))" \
    "controllers=$(for other in $CONTROLLER_IDS; do echo "$other@127.0.0.1:$((BASE_PORT + other))"; done | paste -sd,)" \
    "http.listener=127.0.0.1:$((BASE_PORT + 50 + id))" event.loop.count=2 warm.up.enable=false > "$id.properties"
  start_node "$id"
done
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not start"
run_verdict topic create orders --partitions 1 > /dev/null || fail_harness "no topic"
run_verdict health --wait 90 > /dev/null || fail_harness "the topic is unhealthy"
signal_node KILL 1
sleep 3
commit_order lost > /dev/null || fail_harness "no commit"
# A checkpoint moves the key into the key stores.
sleep 35
stop_all_nodes
cp -a data3 excluded
recover_cluster 2 3 > /dev/null || fail_harness "the first recovery has failed"
run_verdict health --wait 90 > /dev/null || fail_harness "the cluster did not recover"
acknowledge_loss > /dev/null || fail_harness "no loss was declared"
stop_all_nodes
rm -rf data3
mv excluded data3
"$VERDICT_HOME/bin/verdict" recover --data-dir data* --import-node 3 --accept-data-loss || exit 1
for id in $CONTROLLER_IDS; do start_node "$id"; done
run_verdict health --wait 90 || exit 1

echo "Expected: the record is served, and the key commits anew while the majority needs node 3"
run_verdict consume __recovered-1 --from-beginning --exit-at-end | grep -a lost || exit 1
signal_node KILL 1
sleep 3
commit_order lost | tee /dev/stderr | grep -qE '"duplicate" *: *false'
