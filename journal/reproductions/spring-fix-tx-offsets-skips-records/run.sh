#!/usr/bin/env bash
# A listener with fixTxOffsets restarts while one of its two input partitions is offline, which lasts another 145 s.
# CONTROL=1 leaves fixTxOffsets off.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22500} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=3 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
SPRING_POM=$here/pom.xml KAFKA_CLIENTS_JAR=$VERDICT_KAFKA_CLIENTS/spring/kafka-clients-4.4.0.jar
write_records() { printf '%s\n' "${@:2}" | kcat -q -P -b "$BOOTSTRAP_SERVERS" -t "$1" 2> /dev/null || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges 2> /dev/null | sort | xargs; }
wait_for_charge() { for _ in $(seq 60); do read_charges | grep -q "$1" && return; sleep 1; done; fail_harness "$1 was not processed"; }
start_listener() {
  start_application "-Dfix.offsets=$([ "${CONTROL:-0}" = 0 ] && echo true)" -Dspring.kafka.consumer.properties.session.timeout.ms=6000
}

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic refunds 1
for topic in orders charges; do run_verdict topic create $topic --partitions 1 > /dev/null || fail_harness "topic create"; done
start_listener
write_records orders order-1
write_records refunds refund-1
wait_for_charge "order-1 refund-1"
broker_id=$(kcat -L -b "$BOOTSTRAP_SERVERS" -t refunds | grep -oP 'leader \K[0-9]+')
signal_node KILL "$broker_id"
stop_application
sleep 3
write_records orders order-2 order-3
start_listener
sleep 145
start_node "$broker_id"
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
write_records orders order-4
wait_for_charge order-4

echo "Expected: order-1 order-2 order-3 order-4 refund-1"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "order-1 order-2 order-3 order-4 refund-1" ]
