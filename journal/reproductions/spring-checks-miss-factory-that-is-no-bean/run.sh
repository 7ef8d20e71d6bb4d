#!/usr/bin/env bash
# The only transactional producer factory is no bean. The controller is paused for 30 s while the listener has input.
# TRIGGER=manual (the default) has a @KafkaListener with manual acknowledgements.
# TRIGGER=constructed has a constructed container with an event publisher. CONTROL=1 also declares the factory as a bean.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22100} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
write_orders() { printf '%s\n' "$@" | kcat -P -b "127.0.0.1:$((BASE_PORT + 11))" -t orders || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | xargs; }
wait_for_charge() {
  for _ in $(seq 60); do
    read_charges | grep -q "$1" && return
    grep -m1 -o "could skip or repeat records.*\|UnhandledRollbackError" application.log && exit 0
    sleep 1
  done
  fail_harness "$1 was not processed"
}

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 1
create_topic charges 1
"$JAVA" -Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$CLASS_PATH" example.OrderApplication \
  "--spring.kafka.bootstrap-servers=$BOOTSTRAP_SERVERS" --spring.kafka.consumer.auto-offset-reset=earliest \
  --spring.kafka.listener.ack-mode=manual "--trigger=${TRIGGER:-manual}" \
  "--factory.is.bean=$([ "${CONTROL:-0}" = 1 ] && echo true || echo false)" > application.log 2>&1 &
APPLICATION_PID=$!
disown
write_orders order-1
wait_for_charge order-1
signal_node STOP 1
sleep 3
write_orders order-2 order-3
sleep 27
signal_node CONT 1
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
write_orders order-4
wait_for_charge order-4

echo "Expected: a refusal of the listener, or order-1 order-2 order-3 order-4"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "order-1 order-2 order-3 order-4" ]
