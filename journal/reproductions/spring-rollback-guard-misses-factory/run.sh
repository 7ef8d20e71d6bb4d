#!/usr/bin/env bash
# The controller is paused for 30 s while a constructed container has input. TRIGGER is copied (the default) or constructed.
# CONTROL=1 uses the producer factory bean.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25100} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
write_orders() { printf '%s\n' "$@" | kcat -P -b "127.0.0.1:$((BASE_PORT + 11))" -t orders || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | xargs; }
wait_for_charge() { for _ in $(seq "$2"); do read_charges | grep -q "$1" && return; sleep 1; done; return 1; }
option=-Dfactory.origin=$([ "${CONTROL:-0}" = 1 ] && echo bean || echo "${TRIGGER:-copied}")
start_listener() { start_application "$option" -Dspring.kafka.consumer.properties.session.timeout.ms=6000; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 1
create_topic charges 1
start_listener
write_orders order-1
wait_for_charge order-1 60 || fail_harness "nothing was processed"
signal_node STOP 1
sleep 3
write_orders order-2 order-3
sleep 27
signal_node CONT 1
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
write_orders order-4
if ! wait_for_charge order-4 10; then
  grep -m1 UnhandledRollbackError application.log || fail_harness "the container has stalled"
  stop_application
  start_listener
  wait_for_charge order-4 60 || fail_harness "the restarted container has stalled"
fi

echo "Expected: order-1 order-2 order-3 order-4"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "order-1 order-2 order-3 order-4" ]
