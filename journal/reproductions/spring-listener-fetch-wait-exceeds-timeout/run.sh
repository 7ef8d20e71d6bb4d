#!/usr/bin/env bash
# One listener sets fetch.min.bytes and fetch.max.wait.ms. CONTROL=1 restores Kafka's default request.timeout.ms.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22200} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | xargs; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 1
create_topic charges 1
seq 3 | kcat -P -b "127.0.0.1:$((BASE_PORT + 11))" -t orders || fail_harness kcat
start_application $([ "${CONTROL:-0}" = 1 ] && echo -Dspring.kafka.consumer.properties.request.timeout.ms=30000)
for _ in $(seq 60); do [ "$(read_charges)" = "1 2 3" ] && break; sleep 1; done
grep -q "Successfully synced group" application.log || fail_harness "the listener did not start"

echo "Expected: 1 2 3"
echo "Observed: '$(read_charges)', and $(grep -c 'due to request timeout' application.log) request timeouts"
[ "$(read_charges)" = "1 2 3" ]
