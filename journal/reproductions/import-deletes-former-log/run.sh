#!/usr/bin/env bash
# Broker 13 stops during the catch-up of a compacted partition, is excluded from a recovery, and is imported later.
# CONTROL=1: it is imported without having begun the catch-up.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27100} CONTROLLER_COUNT=1 BROKER_COUNT=4 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
KEY_COUNT=40000
source "$here/../cluster.sh"
source "$here/../offline-recovery.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
write_records() { kcat -P -b "$BOOTSTRAP_SERVERS" -t table -K: 2> /dev/null || fail_harness "a write has failed"; }
cd "$WORK_DIRECTORY" || exit 2

BROKER_IDS="11 12 13" start_cluster warm.up.enable=false catch.up.rate.mib=1 > /dev/null || fail_harness "the cluster did not start"
for _ in $(seq 30); do [ "$(run_verdict broker list | grep -c " up ")" = 3 ] && break; sleep 1; done
run_verdict topic create table --partitions 1 --replication-factor 3 \
  --config cleanup.policy=compact --config segment.ms=1000 --config min.cleanable.dirty.ratio=0 > /dev/null || fail_harness "no topic"
sed "s/=13$/=14/; s/data13/data14/; s/:$((BASE_PORT + 13))/:$((BASE_PORT + 14))/; s/:$((BASE_PORT + 63))/:$((BASE_PORT + 64))/" 13.properties > 14.properties
start_node 14
seq $KEY_COUNT | sed "s/.*/key&:$(printf '%01000d' 0)/" | write_records
sleep 20
run_verdict health --wait 90 > /dev/null || fail_harness "the replicas lag"
signal_node KILL 13
echo later:value | write_records
sleep 40
if [ "${CONTROL:-0}" = 0 ]; then
  start_node 13
  timeout 60 grep -qm1 'Installing a snapshot' <(timeout 60 tail -f 13.log) || fail_harness "no snapshot was needed"
  sleep 1
  du -sh data13/former-group-* || fail_harness "broker 13 has no former log"
fi
for id in 13 11 12; do signal_node KILL "$id"; done
sleep 1
cp -a data13 excluded
sed -i /catch.up.rate.mib/d ./*.properties
recover_cluster 11 12 13 > /dev/null || fail_harness "the first recovery has failed"
run_verdict health --wait 120 > /dev/null || fail_harness "the cluster did not recover"
stop_all_nodes
rm -rf data13
mv excluded data13
"$VERDICT_HOME/bin/verdict" recover --data-dir data* --import-node 13 --accept-data-loss || fail_harness "the import has failed"
for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
run_verdict health --wait 120

count=$(timeout 60 kcat -C -b "$BOOTSTRAP_SERVERS" -t __recovered-1 -e -f '%k\n' 2> /dev/null | sort -u | grep -c '^key')
echo "Expected: $KEY_COUNT keys in __recovered-1. Observed: $count keys, and $(find . -maxdepth 2 -name 'former-group-*' | wc -l) remaining former logs"
[ "$count" = $KEY_COUNT ]
