#!/usr/bin/env bash
# The application throws once after sendOffsetsToTransaction, and continues from the group's offsets. CONTROL=1 does not throw.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25700}
CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
for topic in orders audit; do
  for _ in $(seq 20); do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null 2>&1 && break; sleep 1; done
done
echo order-1 | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
run_java "$here/CopyOrders.java" "$BOOTSTRAP_SERVERS" "${CONTROL:-0}" "${DURATION_SECONDS:-30}" > application.log 2>&1
status=$?
echo "Expected: the next attempt commits"
echo "Observed: $(grep ^After application.log | tail -n 1)"
grep -q ^After application.log || fail_harness "$(tail -n 3 application.log)"
exit $status
