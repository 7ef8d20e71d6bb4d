#!/usr/bin/env bash
# Two producers of one transactional.id run through the restore of a point that precedes the second one's open.
# CONTROL=1 opens the second one before the backup.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22700} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
for library in cluster backup offline-recovery; do source "$here/../$library.sh"; done
wait_for_step() { timeout 90 sh -c "until [ -e '$WORK_DIRECTORY/$1.ready' ]; do sleep 0.1; done" || fail_harness "$1"; }

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null || fail_harness "topic create"
"$JAVA" -Xmx256m -cp "$VERDICT_HOME/lib/*" "$here/TwoInstances.java" "$BOOTSTRAP_SERVERS" "$WORK_DIRECTORY" "${CONTROL:-0}" 2> /dev/null &
client_pid=$!
wait_for_step backup
point=$(run_verdict backup create --to "$BACKUP_URL" | grep -oP 'restore point \K[0-9-]+') || fail_harness "backup create"
touch "$WORK_DIRECTORY/backup.done"
wait_for_step restore
stop_all_nodes
for id in $CONTROLLER_IDS $BROKER_IDS; do
  rm -rf "${WORK_DIRECTORY:?}/data$id"
  run_backup restore --from "$BACKUP_URL" --point "$point" --node-id "$id" --data-dir "$WORK_DIRECTORY/data$id" > /dev/null || fail_harness restore
done
for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
run_verdict health --wait 60 > /dev/null && acknowledge_loss > /dev/null || fail_harness "the restored cluster did not start"
sleep 3
touch "$WORK_DIRECTORY/restore.done"
wait $client_pid
exit_code=$?
echo "Records: $(kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t orders | xargs)"
case $exit_code in 0) exit 0 ;; 10) exit 1 ;; *) fail_harness "the client failed" ;; esac
