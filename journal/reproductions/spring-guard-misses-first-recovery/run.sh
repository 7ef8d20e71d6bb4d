#!/usr/bin/env bash
# The output partition of a constructed container is offline for 20 s, and the application then restarts.
# CONTROL=1 calls VerdictErrorHandler.installHandler.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22400} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=3 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
write_order() { echo "$1" | kcat -q -P -b "$BOOTSTRAP_SERVERS" -t orders 2> /dev/null || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges 2> /dev/null | xargs; }
wait_for_charge() { for _ in $(seq 90); do read_charges | grep -q "$1" && return; sleep 1; done; fail_harness "$1 was not processed"; }
start_listener() {
  start_application "-Dinstall.handler=$([ "${CONTROL:-0}" = 1 ] && echo true)" -Dspring.kafka.consumer.properties.session.timeout.ms=6000
}

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic charges 1
run_verdict topic create orders --partitions 1 > /dev/null || fail_harness "topic create"
start_listener
write_order order-1
wait_for_charge order-1
broker_id=$(kcat -L -b "$BOOTSTRAP_SERVERS" -t charges | grep -oP 'leader \K[0-9]+')
signal_node KILL "$broker_id"
sleep 3
write_order order-2
sleep 17
start_node "$broker_id"
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
stop_application
start_listener
write_order order-3
wait_for_charge order-3

echo "Expected: order-1 order-2 order-3"
echo "Observed: $(read_charges). $(grep ^RECOVERED application.log)"
[ "$(read_charges)" = "order-1 order-2 order-3" ]
