#!/usr/bin/env bash
# Every node returns to a snapshot while the archiver is down, and retention deletes the entries at the backup's end.
# CONTROL=1 only restarts the nodes, after which the backup must continue.
set -u
BASE_PORT=${BASE_PORT:-25500} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
cd "$WORK_DIRECTORY" || exit 2
signal_nodes() { for id in 1 11; do signal_node "$1" "$id"; done; }
create_point() { run_backup create --to "$BACKUP_URL" --bootstrap-server "$BOOTSTRAP_SERVERS" 2>&1; }

start_cluster warm.up.enable=false state.shard.count=1 state.log.retention.bytes=16384 > /dev/null || fail_harness "the cluster did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"
sleep 5
signal_nodes STOP
for id in 1 11; do cp -a "data$id" "copy$id"; done
signal_nodes CONT
echo lost-order > keys.txt
run_verdict key import keys.txt > /dev/null || fail_harness "no commit"
create_point || fail_harness "no restore point"
signal_nodes KILL
sleep 1
[ "${CONTROL:-0}" = 1 ] || for id in 1 11; do rm -rf "data$id"; mv "copy$id" "data$id"; done
for id in 1 11; do start_node "$id"; done
run_verdict health --wait 60 > /dev/null || fail_harness "the cluster did not restart"
for round in 1 2 3 4; do
  seq -f "order-$round-%g" 5000 > keys.txt
  run_verdict key import keys.txt > /dev/null || fail_harness "key import"
  sleep 16
done

report=$(create_point)
exit_code=$?
echo "Expected: the archiver refuses the cluster only after a rollback"
echo "Observed: $report"
if [ "${CONTROL:-0}" = 1 ]; then [ $exit_code = 0 ]; else grep -q 'rolled back' <<< "$report"; fi
