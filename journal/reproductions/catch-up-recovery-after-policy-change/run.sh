#!/usr/bin/env bash
# A follower misses a topic's first compaction pass, and the policy then returns to `delete`.
# It is the only survivor directly after its snapshot. CONTROL=1 keeps the policy `compact`.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27000} CONTROLLER_COUNT=1 BROKER_COUNT=3 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
KEY_COUNT=40000
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
write_records() { kcat -P -b "$BOOTSTRAP_SERVERS" -t table -K: 2> /dev/null || fail_harness "a write has failed"; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false catch.up.rate.mib=1 > /dev/null || fail_harness "the cluster did not start"
for _ in $(seq 30); do [ "$(run_verdict broker list | grep -c " up ")" = 3 ] && break; sleep 1; done
run_verdict topic create table --partitions 1 --replication-factor 3 > /dev/null || fail_harness "no topic"
seq $KEY_COUNT | sed "s/.*/key&:$(printf '%01000d' 0)/" | write_records
run_verdict health --wait 90 > /dev/null || fail_harness "the replicas lag"
signal_node KILL 13
echo later:value | write_records
run_verdict topic alter table --config cleanup.policy=compact --config segment.ms=1000 > /dev/null || fail_harness "no compaction"
sleep 45
[ "${CONTROL:-0}" = 1 ] || run_verdict topic alter table --config cleanup.policy=delete > /dev/null || fail_harness "no policy change"
start_node 13
timeout 60 grep -qm1 'Installing a snapshot' <(timeout 60 tail -f 13.log) || fail_harness "no snapshot was needed"
for id in 11 12; do signal_node KILL "$id"; done
sed -i /catch.up.rate.mib/d ./*.properties
sleep 1
du -sh data13/former-group-* || fail_harness "broker 13 has no former log"
recover_cluster 11 12 > plan.txt || fail_harness "the recovery has failed"
grep '^Group' plan.txt
run_verdict health --wait 60

count=$(timeout 40 kcat -C -b "$BOOTSTRAP_SERVERS" -t table -e -f '%k\n' 2> /dev/null | sort -u | grep -c '^key')
echo "Expected: $KEY_COUNT keys. Observed: $count keys, and $(find . -maxdepth 2 -name 'former-group-*' | wc -l) remaining former logs."
[ "$count" = $KEY_COUNT ]
