#!/usr/bin/env bash
# Controller 3 restarts while controller 1 is paused. Later, a majority of 1 and a restarted 2 waits for the killed 3.
set -u
BASE_PORT=${BASE_PORT:-25100} CONTROLLER_COUNT=3 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
post_json() { curl -s -m 15 -H 'Content-Type: application/json' "http://127.0.0.1:$((BASE_PORT + 51))/v1/$1" -d "$2"; }
commit_key() { post_json commit '{"key": "'"$1"'", "records": [{"topic": "orders", "value": "order"}]}'; }
start_and_wait() {
  : > "$WORK_DIRECTORY/$1.log"
  start_node "$1"
  timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$1.log'; do sleep 0.05; done" || fail_harness "node $1 did not start"
}

start_cluster warm.up.enable=false ${NODE_SETTINGS-timing.round.trip.ms=300 timing.disk.stall.ms=500 timing.process.pause.ms=200} > /dev/null || fail_harness "no cluster"
run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"
signal_node KILL 3
[ "${CONTROL:-0}" = 1 ] || signal_node STOP 1
sleep 1
start_and_wait 3
signal_node CONT 1
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not recover"

signal_node KILL 2
sleep 3
for index in $(seq 40); do commit_key "order-$index" | grep -q COMMITTED || fail_harness "order-$index did not commit"; done
signal_node KILL 3
sleep 5
handle=$(commit_key last | grep -o 'txn1-[^"]*\|key1-[^"]*' | head -1)
[ -n "$handle" ] || fail_harness "no handle"
start_and_wait 2
start_millis=$(date +%s%3N)
for _ in $(seq 100); do post_json resolve '{"handle": "'"$handle"'"}' | grep -q 'ABORTED\|COMMITTED' && break; sleep 0.1; done
elapsed_millis=$(($(date +%s%3N) - start_millis))
echo "Expected: a final answer within 10000 ms after controllers 1 and 2 serve. Observed: $elapsed_millis ms"
[ "$elapsed_millis" -le 10000 ]
