#!/usr/bin/env bash
# A listener without transactions fails, and its dead-letter topic is missing. CONTROL=1 creates it.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27100} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
for topic in orders charges ${CONTROL:+orders-dlt}; do create_topic "$topic" 1; done
echo order | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
start_application -Dspring.kafka.producer.properties.max.block.ms=2000
for _ in $(seq 50); do
  grep -m1 'Stopping the container' application.log && break
  [ -n "${CONTROL:-}" ] && [ -n "$(kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t orders-dlt)" ] && exit 0
  sleep 1
done
grep -m1 'request.timeout.ms = ' <(grep -A200 ConsumerConfig application.log)
echo "The listener was called $(grep -c '^CALLED' application.log) times"
grep -q '^CALLED' application.log || fail_harness "no call"
grep -q 'Stopping the container' application.log
