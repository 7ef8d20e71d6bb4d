#!/usr/bin/env bash
# A group with the offsets of a plain consumer declares them as its cutover. The operator then also declares --none.
# CONTROL=1 omits the second declaration.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25700}
CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
run_step() { run_java "$here/../cutover-none-rewinds-group-and-charges-again/ChargeOrders.java" "$BOOTSTRAP_SERVERS" "$1" >> application.log 2>&1 || fail_harness "$(tail -n 3 application.log)"; }
write_orders() { seq -f 'order-%02g' "$1" "$2" | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
for _ in $(seq 20); do run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null 2>&1 && break; sleep 1; done
write_orders 1 10
run_step plain
run_verdict cutover --group charges --topic orders --offsets 0=10 || fail_harness "cutover"
[ "${CONTROL:-0}" = 1 ] || run_verdict cutover --group charges --topic orders --none || echo "The command has refused --none"
write_orders 11 12
run_step at-most-once

duplicates=$(grep ^CHARGED application.log | cut -d' ' -f2 | sort | uniq -d | xargs)
echo "Expected: no order is charged twice"
echo "Observed: $(grep -c ^CHARGED application.log) charges for 12 orders; charged twice: ${duplicates:-none}"
[ -z "$duplicates" ]
