#!/usr/bin/env bash
# One exception occurs between the fetch and the listener. TRIGGER is interceptor (the default) or deserializer.
# CONTROL=1 throws it in the listener instead.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22200} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
# Arguments: the partition, and the first and last order numbers.
write_orders() { seq "$2" "$3" | kcat -P -b "127.0.0.1:$((BASE_PORT + 11))" -t orders -p "$1" || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | sort -n | xargs; }
wait_for_charge() { for _ in $(seq 60); do read_charges | grep -qw "$1" && return; sleep 1; done; fail_harness "$1 was not processed"; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 2
create_topic charges 1
write_orders 0 1 10
write_orders 1 11 20
start_application "-Dtrigger=$([ "${CONTROL:-0}" = 1 ] && echo listener || echo "${TRIGGER:-interceptor}")" \
  '-Dspring.kafka.consumer.value-deserializer=example.OrderApplication$OrderDeserializer'
for _ in $(seq 60); do grep -q "has timed out\|closed the connection" application.log && break; sleep 1; done
# A stopped container is a correct result if its restart skips and repeats nothing.
sleep 3
if grep -q "Stopping the container" application.log; then
  [ "${CONTROL:-0}" = 0 ] || { echo "The listener's own failure has stopped the container"; exit 1; }
  sleep 5
  stop_application
  start_application
fi
write_orders 0 21 21
write_orders 1 22 22
wait_for_charge 21
wait_for_charge 22

echo "Expected: $(seq 22 | xargs)"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "$(seq 22 | xargs)" ]
