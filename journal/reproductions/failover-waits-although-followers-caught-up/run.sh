#!/usr/bin/env bash
# The last controller is killed during its start. The others, which never restarted, then lose a leader.
# CONTROL=1: the last controller stays down instead. FAULT is depose or a signal for controller 1.
set -u
BASE_PORT=${BASE_PORT:-25500} CONTROLLER_COUNT=${CONTROLLER_COUNT:-3} BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
resolve_key() { curl -sf -m 30 -H 'Content-Type: application/json' "http://127.0.0.1:$((BASE_PORT + 61))/v1/resolve" -d '{"key": "'"$1"'"}' > /dev/null; }
last_id=$CONTROLLER_COUNT

start_cluster warm.up.enable=false fault.injection.enable=true ${NODE_SETTINGS:-} > /dev/null || fail_harness "no cluster"
signal_node KILL "$last_id"
sleep 2
if [ "${CONTROL:-0}" != 1 ]; then
  # The paused broker only prolongs the startup check, so that the signal arrives within it.
  signal_node STOP 11
  start_node "$last_id"
  until (: > "/dev/tcp/127.0.0.1/$((BASE_PORT + last_id))") 2> /dev/null; do sleep 0.02; done
  sleep 0.9
  signal_node KILL "$last_id"
  signal_node CONT 11
  [ "$(grep -c 'serves as' "$WORK_DIRECTORY/$last_id.log")" = 1 ] || fail_harness "controller $last_id completed its start"
fi
sleep 10

if [ "${FAULT:-depose}" = depose ]; then run_verdict fault inject depose target=1,2 > /dev/null; else signal_node "$FAULT" 1; fi
start_millis=$(date +%s%3N)
for index in $(seq 30); do
  (for _ in $(seq 200); do resolve_key "key-$index" && break; sleep 0.2; done) &
done
wait
elapsed_millis=$(($(date +%s%3N) - start_millis))
echo "Expected: 30 keys resolve within 4000 ms of the leader's loss. Observed: $elapsed_millis ms"
[ "$elapsed_millis" -le 4000 ]
