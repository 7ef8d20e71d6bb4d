#!/usr/bin/env bash
# The primary is lost. The store has the last manifest, but lacks its data objects, as a copy that replicates objects in any order can.
# CONTROL=1: the store lacks that manifest too.
set -u
BASE_PORT=${BASE_PORT:-24600} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
create_point() { run_verdict txn commit --record orders:a:b > /dev/null && run_verdict backup create --to "$BACKUP_URL" || fail_harness "no restore point"; }

start_cluster warm.up.enable=false || fail_harness "the primary did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 || fail_harness "no topic"
for _ in 1 2 3; do create_point; done
start_followers
kill -STOP $FOLLOWER_PIDS
create_point
for id in 1 11; do signal_node KILL $id; done
last_manifest=$(find "$BACKUP_URL/chains" -name '*.manifest' | sort | tail -n 1)
rm "${last_manifest%.manifest}"-*.data || fail_harness "no data object"
[ "${CONTROL:-0}" = 1 ] && rm "$last_manifest"
kill -CONT $FOLLOWER_PIDS

run_backup promote --from "$BACKUP_URL" --standby west --confirm-primary-stopped || { echo "The promotion was refused"; exit 0; }
exit_code=0
for pid in $FOLLOWER_PIDS; do wait "$pid" || exit_code=1; done
tail -qn 1 "$WORK_DIRECTORY"/follow*.log
echo "Expected: after a successful promotion, each follower exits with 0. Observed: $exit_code"
[ $exit_code = 0 ] && { start_second_site || exit 2; }
exit $exit_code
