#!/usr/bin/env bash
# With a key retention, a key handle is first resolved on the fenced primary, within its window. The standby must repeat that answer permanently.
# CONTROL=1: the first resolution precedes the planned promotion.
set -u
BASE_PORT=${BASE_PORT:-24300} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
create_unknown_handle() { run_verdict txn commit --json --key "$1" --record missing:a:b | grep -oP '"handle" *: *"\Kkey1-[^"]+'; }
resolve_on_primary() { run_verdict txn resolve "$key_handle" || fail_harness "the first answer is not COMMITTED"; }

start_cluster warm.up.enable=false state.shard.count=1 key.retention.ms=60000 key.resolve.window.ms=60000 || fail_harness "the primary did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 || fail_harness "no topic"
start_archiver
wait_for_restore_point
start_followers
# A missing topic gives UNKNOWN with a key handle, and a retry commits the key. The key "unresolved" shows when keys have expired.
key_handle=$(create_unknown_handle order-1) || fail_harness "no key handle"
for key in order-1 unresolved; do run_verdict txn commit --key $key --record orders:a:paid > /dev/null || fail_harness "no commit"; done

[ "${CONTROL:-0}" = 1 ] && resolve_on_primary
run_verdict backup promote --from "$BACKUP_URL" --standby west || fail_harness "no promotion"
run_verdict txn resolve "$key_handle" || { echo "The fenced primary gives no answer, so none can change"; exit 0; }
wait_for_followers
for id in 1 11; do signal_node TERM $id; done
start_second_site || fail_harness "the standby did not start"
while run_on_second_site txn lookup --key unresolved > /dev/null 2>&1; do
  [ $SECONDS -lt 400 ] || fail_harness "no key has expired"
  run_on_second_site txn commit --key "later-$SECONDS" --record orders:a:later > /dev/null
  sleep 3
done
echo "Expected: COMMITTED again. Observed:"
run_on_second_site txn resolve "$key_handle" || exit 1
