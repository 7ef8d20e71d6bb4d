#!/usr/bin/env bash
# The primary is lost, and the store loses its newest objects. One standby node has applied them, and the others have not.
# CONTROL=1: the store keeps its objects.
set -u
BASE_PORT=${BASE_PORT:-24500} CONTROLLER_COUNT=3 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
commit_order() { run_verdict txn commit --json --key "$1" --record "orders:a:$1" | grep -oP '"handle" *: *"\Ktxn1-[^"]+'; }
list_objects() { find "$BACKUP_URL/chains" -type f | sort; }

start_cluster warm.up.enable=false state.shard.count=1 || fail_harness "the primary did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 && commit_order order-1 > /dev/null || fail_harness "no commit"
start_archiver
wait_for_restore_point
start_followers
read -r _ lagging_pids <<< "$FOLLOWER_PIDS"
kill -STOP $lagging_pids
sleep 2
kill -STOP "$ARCHIVER_PID"; list_objects > "$WORK_DIRECTORY/copied-objects"; kill -CONT "$ARCHIVER_PID"
handle=$(commit_order order-2) || fail_harness "no commit"
sleep 5
for id in $CONTROLLER_IDS $BROKER_IDS; do signal_node KILL "$id"; done
kill -KILL "$ARCHIVER_PID"
sleep 1
[ "${CONTROL:-0}" = 1 ] || list_objects | comm -13 "$WORK_DIRECTORY/copied-objects" - | xargs rm
kill -CONT $lagging_pids
run_backup promote --from "$BACKUP_URL" --standby west --confirm-primary-stopped || { echo "The promotion was refused"; exit 0; }
read -r first_pid _ <<< "$FOLLOWER_PIDS"
wait "$first_pid" || { echo "The follower of node 1 refused the promotion"; exit 0; }
FOLLOWER_PIDS=$lagging_pids wait_for_followers

# Node 1 starts a few seconds before the other nodes.
eval "$(declare -f start_node | sed 1s/start_node/start_node_now/)"
start_node() { [ "$1" != second1 ] || start_node_now "$1"; }
start_second_site 5 > /dev/null
first_answer=$(run_on_second_site txn resolve "$handle" 2>&1)
for id in 2 3 11; do start_node_now "second$id"; done
run_on_second_site health --wait 20
records=$(run_on_second_site consume orders --from-beginning --exit-at-end | grep -o 'order-[0-9]' | paste -sd' ')
printf '%s\n' "First answer for order-2: $first_answer" "Second answer: $(run_on_second_site txn resolve "$handle" 2>&1)" "Records: $records"
grep Halting "$WORK_DIRECTORY/second1.log" && exit 1
[[ $first_answer != *COMMITTED* || $records = *order-2* ]]
