#!/usr/bin/env bash
# While one input partition is offline, the group rebalances, and the application pauses and resumes its listener.
# CONTROL=1 leaves the pause out.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22500} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=3 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
SPRING_POM=$here/../spring-fix-tx-offsets-skips-records/pom.xml KAFKA_CLIENTS_JAR=$VERDICT_KAFKA_CLIENTS/spring/kafka-clients-4.4.0.jar
write_records() { printf '%s\n' "${@:2}" | kcat -q -P -b "$BOOTSTRAP_SERVERS" -t "$1" -X linger.ms=200 2> /dev/null || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges 2> /dev/null | sort | xargs; }
wait_for_charge() { for _ in $(seq 90); do read_charges | grep -q "$1" && return; sleep 1; done; fail_harness "$1 was not processed"; }
count_assignments() { grep -c "Adding newly assigned partitions" application.log; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' $id.log; do sleep 0.2; done" || fail_harness "broker $id"; done
create_topic refunds 1
for topic in orders charges invoices; do run_verdict topic create $topic --partitions 1 > /dev/null || fail_harness "topic create"; done
start_application -Dspring.kafka.listener.poll-timeout=20s
write_records refunds refund-1
wait_for_charge refund-1
broker_id=$(kcat -L -b "$BOOTSTRAP_SERVERS" -t refunds | grep -oP 'leader \K[0-9]+')
signal_node KILL "$broker_id"
sleep 5
write_records orders order-1 order-2
wait_for_charge order-2
assignment_count=$(count_assignments)
timeout 30 kcat -q -b "$BOOTSTRAP_SERVERS" -G charges invoices > /dev/null 2>&1 &
for _ in $(seq 150); do [ "$(count_assignments)" = "$assignment_count" ] && sleep 0.1; done
[ "$(count_assignments)" != "$assignment_count" ] || fail_harness "the group did not rebalance"
sleep 1
[ "${CONTROL:-0}" = 1 ] || touch pause
sleep 5
start_node "$broker_id"
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"
write_records orders order-3
wait_for_charge order-3
kill $! 2> /dev/null

echo "Expected: order-1 order-2 order-3 refund-1"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "order-1 order-2 order-3 refund-1" ]
