#!/usr/bin/env bash
# The operator deletes a topic at time T while a broker is slow, and restores the last point at or before T. It must have the topic.
# CONTROL=1: each deletion begins 2 s after T, so it overlaps no cut that began before T.
set -u
BASE_PORT=${BASE_PORT:-23700} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"

start_cluster warm.up.enable=false fault.injection.enable=true || fail_harness "the cluster did not start"
until run_verdict topic create other --partitions 1 --replication-factor 1; do [ $SECONDS -lt 90 ] || fail_harness "no topic"; done
start_archiver --interval 0.1
wait_for_restore_point
run_verdict fault inject delay target=11 min=100ms max=100ms || fail_harness "no fault"
"$JAVA" -cp "$VERDICT_HOME/lib/*" "$(dirname "$0")/DeleteTopics.java" "$BOOTSTRAP_SERVERS" $((2000 * ${CONTROL:-0})) > "$WORK_DIRECTORY/deletions" || fail_harness "no deletion"
kill $ARCHIVER_PID
for id in 1 11; do signal_node KILL $id; done

while read -r topic time; do
  point=$(run_backup list --from "$BACKUP_URL" --time "$time" --json | grep -oP '"point" *: *"\K[^"]+') || fail_harness "no point"
  rm -rf "$WORK_DIRECTORY/second11"
  run_backup restore --from "$BACKUP_URL" --point "$point" --node-id 11 --data-dir "$WORK_DIRECTORY/second11" > /dev/null || fail_harness "no restore"
  grep -rqs "record-of-$topic" "$WORK_DIRECTORY/second11" && continue
  rm -rf "$WORK_DIRECTORY/second11"
  restore_second_site "$point" > "$WORK_DIRECTORY/restore" || fail_harness "no restore"
  grep -m1 -o "^Restored node 1 as of [^ ]*" "$WORK_DIRECTORY/restore"
  start_second_site > /dev/null || fail_harness "the restored cluster did not start"
  echo "Expected: the point $point has $topic, whose deletion was requested after $time"
  echo "Observed: it has the topics $(run_on_second_site topic list | paste -sd' ')"
  run_on_second_site topic list | grep -qx "$topic" && fail_harness "the topic exists without its record"
  exit 1
done < "$WORK_DIRECTORY/deletions"
echo "Every point has the topics that were deleted after its time."
