#!/usr/bin/env bash
# A node of release 0.4.0 has run with "data.dir=data ; NVMe". If the new release refuses the comment, the operator removes it.
# CONTROL=1 has no comment. RELEASE_0_4_HOME names release 0.4.0.
set -u
: "${RELEASE_0_4_HOME:?}"
BASE_PORT=${BASE_PORT:-25900}
CONTROLLER_COUNT=1 BROKER_COUNT=0 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
commit_order() { run_verdict txn commit --key order-1 --record orders:1:paid; }
create_topic() { for _ in $(seq 20); do run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null 2>&1 && return; sleep 1; done; return 1; }
cd "$WORK_DIRECTORY" || exit 2

printf '%s\n' node.id=1 process.roles=broker,controller "controllers=1@$BOOTSTRAP_SERVERS" "listener=$BOOTSTRAP_SERVERS" \
  "http.listener=127.0.0.1:$((BASE_PORT + 51))" warm.up.enable=false "data.dir=data$([ "${CONTROL:-0}" = 1 ] || echo ' ; NVMe')" > 1.properties
VERDICT_HOME=$RELEASE_0_4_HOME start_node 1
VERDICT_HOME=$RELEASE_0_4_HOME create_topic && VERDICT_HOME=$RELEASE_0_4_HOME commit_order > /dev/null || fail_harness "release 0.4.0"
signal_node TERM 1
while is_running 1; do sleep 0.5; done

start_node 1
sleep 8
if ! is_running 1; then
  tail -n 1 1.log
  # An error that names the existing directory tells the operator where the data is.
  ! tail -n 3 1.log | grep -qF 'data ; NVMe' || exit 0
  sed -i 's/ ; NVMe//' 1.properties
  start_node 1
fi
run_verdict health --wait 60 > /dev/null || { echo "Observed: the node does not serve"; exit 0; }
answer=$(run_verdict txn lookup --key order-1 2>&1 | head -n 1)
echo "Expected: order-1 is COMMITTED, or the node refuses to start"
echo "Observed: $answer"
[[ $answer = *COMMITTED* ]]
