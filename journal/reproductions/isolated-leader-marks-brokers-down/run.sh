#!/usr/bin/env bash
# Holds the metadata leader's inbound traffic in each round. The controllers are the brokers. CONTROL=1 holds nothing.
set -u
BASE_PORT=${BASE_PORT:-25700} BROKER_COUNT=0 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
eval "start_configured_node() $(declare -f start_node | tail -n +2)"
start_node() {
  sed -i 's/^process.roles=.*/process.roles=controller,broker/' "$WORK_DIRECTORY/$1.properties"
  start_configured_node "$1"
}

start_cluster warm.up.enable=false fault.injection.enable=true > /dev/null || exit 2
run_verdict topic create orders --partitions 6 > /dev/null || exit 2
false_count=0
for _ in $(seq "${ROUND_COUNT:-12}"); do
  run_verdict health --wait 60 > /dev/null || exit 2
  # The failure detector remembers late heartbeats for up to 20 s.
  sleep 20
  leader_id=$(curl -s "http://127.0.0.1:$((BASE_PORT + 51))/v1/cluster" | python3 -c 'import json, sys; print(json.load(sys.stdin)["leaders"][0]["node_id"])') || exit 2
  : > "$WORK_DIRECTORY/$leader_id.log"
  [ "${CONTROL:-0}" = 1 ] || run_verdict fault inject partition "target=$leader_id" from=others direction=in for=3s > /dev/null
  sleep 3
  if grep -E "Broker [^$leader_id] is down" "$WORK_DIRECTORY/$leader_id.log"; then false_count=$((false_count + 1)); fi
done
echo "Expected: the isolated leader marks no other broker as down"
echo "Observed: it did so in $false_count rounds"
[ "$false_count" = 0 ]
