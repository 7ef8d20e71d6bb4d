#!/usr/bin/env bash
# Returns two of three controllers to copies of replaced disks, in turn. With CONTROL=1, node 3 runs at the first return.
set -u
BASE_PORT=${BASE_PORT:-25800} BROKER_COUNT=0 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
eval "start_configured_node() $(declare -f start_node | tail -n +2)"
start_node() {
  sed -i 's/^process.roles=.*/process.roles=controller,broker/' "$WORK_DIRECTORY/$1.properties"
  start_configured_node "$1"
}
kill_node() { signal_node KILL "$1"; while is_running "$1"; do sleep 0.1; done; sleep 0.5; }
wait_until_healthy() { run_verdict health --wait 60 > /dev/null && sleep 3; }
save_copy() { kill_node "$1"; cp -a "$WORK_DIRECTORY/data$1" "$WORK_DIRECTORY/copy$1"; start_node "$1"; }
restore_copy() { kill_node "$1"; rm -r "$WORK_DIRECTORY/data$1"; mv "$WORK_DIRECTORY/copy$1" "$WORK_DIRECTORY/data$1"; }

start_cluster warm.up.enable=false > /dev/null && run_verdict topic create orders --partitions 3 > /dev/null || exit 2
for id in 1 2; do save_copy "$id"; wait_until_healthy || exit 2; done
for id in 1 2 3; do kill_node "$id"; rm -r "$WORK_DIRECTORY/data$id"; start_node "$id"; wait_until_healthy || exit 2; done

restore_copy 1
for id in 2 3; do kill_node "$id"; start_node "$id"; sleep 8; done
[ "${CONTROL:-0}" = 1 ] || kill_node 3
start_node 1
sleep 15
is_running 3 || start_node 3
wait_until_healthy || exit 2

restore_copy 2
start_node 2
sleep 10
grep -h -e 'old copy' -e 'Waiting for another' -e 'new member' "$WORK_DIRECTORY/1.log"
echo "Expected: node 1 keeps running, and the cluster becomes healthy"
is_running 1 && wait_until_healthy && { echo "Observed: the same"; exit 0; }
echo "Observed: node 1 has halted, or the cluster is not healthy"
exit 1
