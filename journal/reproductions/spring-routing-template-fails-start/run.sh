#!/usr/bin/env bash
# An application has a RoutingKafkaTemplate bean, and uses the OutcomeProducer. CONTROL=1 does not use that producer.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22300} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 1
start_application "-Dcontrol=$([ "${CONTROL:-0}" = 1 ] && echo true)"
for _ in $(seq 60); do grep -q ^RESULT application.log && break; sleep 1; done
echo "Expected: the application works"
sed -n 's/^RESULT/Observed:/p' application.log
grep -q "^RESULT the application works" application.log && exit 0
grep -q UnsupportedOperationException application.log || fail_harness "$(tail -n 5 application.log)"
exit 1
