#!/usr/bin/env bash
# The application is killed while the only replica of its output topic is down, and both then restart.
# CONTROL=1 sets a transaction-id-prefix.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22400} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=3 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
write_orders() { printf '%s\n' "$@" | kcat -q -P -b "$BOOTSTRAP_SERVERS" -t orders 2> /dev/null || fail_harness kcat; }
read_topic() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t "$1" 2> /dev/null | sort -u | xargs; }
wait_for_record() { for _ in $(seq 60); do read_topic "$1" | grep -q "$2" && return; sleep 1; done; fail_harness "$1 lacks $2"; }
start_listener() {
  "$JAVA" -Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$CLASS_PATH" example.OrderApplication \
    "--spring.kafka.bootstrap-servers=$BOOTSTRAP_SERVERS" --spring.kafka.consumer.auto-offset-reset=earliest \
    --spring.kafka.consumer.properties.session.timeout.ms=6000 \
    $([ "${CONTROL:-0}" = 0 ] || echo --spring.kafka.producer.transaction-id-prefix=checkout-) >> application.log 2>&1 &
  APPLICATION_PID=$!
  disown
}

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic receipts 1
for topic in orders charges; do run_verdict topic create $topic --partitions 1 > /dev/null || fail_harness "topic create"; done
start_listener
write_orders order-1
wait_for_record receipts order-1
broker_id=$(kcat -L -b "$BOOTSTRAP_SERVERS" -t receipts | grep -oP 'leader \K[0-9]+')
signal_node KILL "$broker_id"
sleep 3
write_orders order-2 order-3
wait_for_record charges order-2
sleep 5
stop_application
start_node "$broker_id"
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
start_listener
write_orders order-4
wait_for_record receipts order-4

echo "Expected receipts: order-1 order-2 order-3 order-4"
echo "Observed receipts: $(read_topic receipts)"
[ "$(read_topic receipts)" = "order-1 order-2 order-3 order-4" ]
