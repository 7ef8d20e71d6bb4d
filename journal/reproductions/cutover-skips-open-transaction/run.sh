#!/usr/bin/env bash
# The operator declares --end-offsets while order 3 is in an open transaction, which commits afterwards.
# CONTROL=1 begins that transaction after the declaration.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22700} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap '{ touch commit; stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
write_orders() { seq -f 'order-%02g' "$1" "$2" | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat; }
declare_cutover() { run_verdict cutover --group charges --topic orders --end-offsets; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
for _ in $(seq 20); do run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null 2>&1 && break; sleep 1; done
write_orders 1 2
[ "${CONTROL:-0}" = 0 ] || declare_cutover
run_java "$here/OpenTransaction.java" "$BOOTSTRAP_SERVERS" > producer.log 2>&1 &
timeout 60 sh -c 'until [ -f written ]; do sleep 0.1; done' || fail_harness "order 3 was not written"
[ "${CONTROL:-0}" = 1 ] || declare_cutover
touch commit
wait $! || fail_harness "order 3 did not commit"
write_orders 4 4
run_java "$here/../cutover-none-rewinds-group-and-charges-again/ChargeOrders.java" "$BOOTSTRAP_SERVERS" at-most-once > application.log 2>&1

grep -q order-04 application.log || fail_harness "order 4 was not processed"
echo "Expected: orders 3 and 4 are charged or reconciled"
echo "Observed: $(grep '^CHARGED\|^RECONCILED' application.log | xargs)"
grep -q order-03 application.log
