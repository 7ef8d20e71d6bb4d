#!/usr/bin/env bash
# A listener with fixTxOffsets and seekAfterError=false gets SIGTERM while it retries a record, and restarts.
# CONTROL=1 leaves fixTxOffsets off. POM_FILE selects another Spring Boot release.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22500} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
SPRING_POM=${POM_FILE:-$here/../spring-fix-tx-offsets-skips-records/pom.xml}
: "${KAFKA_CLIENTS_JAR:=$VERDICT_KAFKA_CLIENTS/spring/kafka-clients-4.4.0.jar}"
write_orders() { seq "$1" "$2" | kcat -P -b "127.0.0.1:$((BASE_PORT + 11))" -t orders || fail_harness kcat; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | sort -nu | xargs; }
wait_for_charge() { for _ in $(seq 60); do read_charges | grep -qw "$1" && return; sleep 1; done; fail_harness "$1 was not processed"; }
wait_for_log() { for _ in $(seq 600); do grep -q "$1" application.log && return; sleep 0.1; done; fail_harness "the log lacks '$1'"; }
start_listener() { start_application "-Dfail=$1" "-Dfix.offsets=$([ "${CONTROL:-0}" = 0 ] && echo true)"; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 1
create_topic charges 1
write_orders 1 20
start_listener true
wait_for_log TRIGGERED
sleep 2
kill -TERM "$APPLICATION_PID"
wait_for_log "Consumer stopped"
stop_application
start_listener false
write_orders 21 21
wait_for_charge 21

echo "Expected: $(seq 21 | xargs)"
echo "Observed: $(read_charges)"
[ "$(read_charges)" = "$(seq 21 | xargs)" ]
