#!/usr/bin/env bash
# A cluster with over 1 MiB of metadata restarts while its archiver runs and is current. Nothing is rolled back.
# CONTROL=1: the cluster has 500 ACLs instead of 8,000.
set -u
BASE_PORT=${BASE_PORT:-26100} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
source "$(dirname "$0")/../offline-recovery.sh"

start_cluster warm.up.enable=false state.shard.count=1 || fail_harness "the cluster did not start"
start_archiver
wait_for_restore_point
run_java "$(dirname "$0")/CreateAcls.java" "$BOOTSTRAP_SERVERS" "$([ "${CONTROL:-0}" = 1 ] && echo 500 || echo 8000)" || fail_harness "no ACLs"
kill -0 "$ARCHIVER_PID" || fail_harness "the archiver has exited before the restart"

sleep 35 # A checkpoint makes the deletion of the metadata log's segments durable.
stop_all_nodes
for id in $CONTROLLER_IDS $BROKER_IDS; do start_node "$id"; done
run_verdict health --wait 60 || fail_harness "the cluster did not restart"
timeout 40 tail --pid "$ARCHIVER_PID" -f /dev/null
tail -n 3 "$WORK_DIRECTORY/archiver.log"
kill -0 "$ARCHIVER_PID" 2> /dev/null && { echo "The archiver continues."; exit 0; }
echo "The archiver has exited. A new one prints:"
timeout 20 "$VERDICT_HOME/bin/verdict" backup run --to "$BACKUP_URL" --bootstrap-server "$BOOTSTRAP_SERVERS"
exit 1
