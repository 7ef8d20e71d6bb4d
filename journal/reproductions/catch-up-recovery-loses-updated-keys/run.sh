#!/usr/bin/env bash
# Broker 13 has every key, and misses an update of each. It is the only survivor during its catch-up.
# CONTROL=1: the missed records have other keys.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27000} CONTROLLER_COUNT=1 BROKER_COUNT=3 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
KEY_COUNT=40000
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
# Arguments: the prefix of the keys, and the prefix of the values.
write_records() {
  seq $KEY_COUNT | sed "s/.*/$1&:$2$(printf '%01000d' 0)/" | kcat -P -b "$BOOTSTRAP_SERVERS" -t table -K: 2> /dev/null || fail_harness "a write has failed"
}
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false catch.up.rate.mib=1 > /dev/null || fail_harness "the cluster did not start"
for _ in $(seq 30); do [ "$(run_verdict broker list | grep -c " up ")" = 3 ] && break; sleep 1; done
run_verdict topic create table --partitions 1 --replication-factor 3 \
  --config cleanup.policy=compact --config segment.ms=1000 --config min.cleanable.dirty.ratio=0 > /dev/null || fail_harness "no topic"
write_records key old
sleep 20
run_verdict health --wait 90 > /dev/null || fail_harness "the replicas lag"
signal_node KILL 13
write_records "$([ "${CONTROL:-0}" = 1 ] && echo other || echo key)" new
sleep 40
start_node 13
timeout 60 grep -qm1 'Installing a snapshot' <(timeout 60 tail -f 13.log) || fail_harness "no snapshot was needed"
sleep 2
for id in 11 12; do signal_node KILL "$id"; done
ls -d data13/former-group-* || fail_harness "broker 13 has no former log"
sed -i /catch.up.rate.mib/d ./*.properties
recover_cluster 11 12 > plan.txt || fail_harness "the recovery has failed"
grep "lack.* compacted records" plan.txt || fail_harness "the catch-up had ended"
run_verdict health --wait 120 > /dev/null || fail_harness "the cluster did not recover"

timeout 90 kcat -C -b "$BOOTSTRAP_SERVERS" -t table -e -f '%k %s\n' 2> /dev/null | cut -c1-20 | grep '^key' > records.txt
count=$(cut -d' ' -f1 records.txt | sort -u | wc -l)
echo "Expected: $KEY_COUNT keys, each with its old or new value."
echo "Observed: $count keys ($(grep -c ' old' records.txt) old and $(grep -c ' new' records.txt) new values), and $(find . -maxdepth 2 -name 'former-group-*' | wc -l) remaining former logs."
[ "$count" = $KEY_COUNT ]
