#!/usr/bin/env bash
# `verdict consume` reads a record of 4 MB over a link of 5 Mbit/s. Needs root, for a network namespace.
# CONTROL=1: the same bytes are 8 records. CONSUMER_HOME selects another build for the consumer.
set -u
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net "$0"
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27300} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
cd "$WORK_DIRECTORY" && ip link set lo up mtu 1500 || exit 2
record_count=$([ "${CONTROL:-0}" = 1 ] && echo 8 || echo 1)

start_cluster warm.up.enable=false > /dev/null || exit 2
run_verdict topic create documents --partitions 1 --replication-factor 1 --config max.message.bytes=8388608 > /dev/null || exit 2
head -c $((4000000 / record_count)) /dev/zero | tr '\0' x > record
for _ in $(seq $record_count); do kcat -P -b "$BOOTSTRAP_SERVERS" -t documents -X message.max.bytes=8388608 record || exit 2; done
# Only the packets from the broker's listener are limited.
tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 5mbit &&
  tc qdisc add dev lo parent 1:1 bfifo limit 100000 &&
  tc filter add dev lo parent 1: protocol ip u32 match ip sport $((BASE_PORT + 11)) 0xffff flowid 1:1 || exit 2

start_seconds=$SECONDS
count=$(timeout 60 "${CONSUMER_HOME:-$VERDICT_HOME}/bin/verdict" consume documents --from-beginning --exit-at-end --bootstrap-server "$BOOTSTRAP_SERVERS" | wc -l)
echo "Expected: $record_count records. Observed: $count after $((SECONDS - start_seconds)) s."
[ "$count" = $record_count ]
