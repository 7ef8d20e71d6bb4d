#!/usr/bin/env bash
# One cluster has two backups at different URLs, whose restore points have the same id. The operator interrupts the restore of the
# later backup, and restores the earlier one into the same directories. The result must be the earlier backup, or a refusal.
# CONTROL=1: the directory is emptied in between. INTERRUPTED_ID=11 interrupts a broker's restore instead of the controller's.
set -u
BASE_PORT=${BASE_PORT:-23100} CONTROLLER_COUNT=1 BROKER_COUNT=${BROKER_COUNT:-1} HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
commit_orders() {
  for key in "$@"; do
    curl -sf "http://127.0.0.1:$((BASE_PORT + 61))/v1/commit" -H 'Content-Type: application/json' \
      -d "{\"key\": \"$key\", \"records\": [{\"topic\": \"orders\", \"value\": \"$key\"}]}" | grep -q '"COMMITTED"' || fail_harness "no commit"
  done
}
create_point() { run_verdict backup create --to "$WORK_DIRECTORY/$1" --json | grep -oP '"point" *: *"\K[^"]+'; }

start_cluster warm.up.enable=false state.shard.count=1 || fail_harness "the cluster did not start"
until run_verdict topic create orders --partitions 1 --replication-factor "$BROKER_COUNT"; do [ $SECONDS -lt 90 ] || fail_harness "no topic"; done
commit_orders monday-{1..3}
point=$(create_point monday)
commit_orders tuesday-{1..60}
[ "$(create_point tuesday)" = "$point" ] || fail_harness "the point ids differ"
for id in $CONTROLLER_IDS $BROKER_IDS; do signal_node KILL "$id"; done

id=${INTERRUPTED_ID:-1}
directory=$WORK_DIRECTORY/second$id
has_imported_data() {
  if [ "$id" = 1 ]; then tables=("$directory"/state/*/*.sst); [ ${#tables[@]} -ge 4 ]; else grep -rqs tuesday-3 "$directory"; fi
}
start_in_background restore backup restore --from "$WORK_DIRECTORY/tuesday" --point "$point" --node-id "$id" --data-dir "$directory"
until has_imported_data; do kill -0 $LAST_PID || fail_harness "the restore has ended"; done
kill -KILL $LAST_PID
wait $LAST_PID && fail_harness "the restore was not interrupted"
[ "${CONTROL:-0}" = 1 ] && rm -rf "$directory"
BACKUP_URL=$WORK_DIRECTORY/monday
restore_second_site "$point" 2>&1 | grep -v '^Unstored' | cut -c1-120
[ "${PIPESTATUS[0]}" = 0 ] || { echo "The restore has refused the directory."; exit 0; }
for id in $CONTROLLER_IDS $BROKER_IDS; do sed -i "s/^data.dir=.*/data.dir=second$id/" "$WORK_DIRECTORY/$id.properties"; start_node "$id"; done
run_verdict health --wait 30
health_exit_code=$?
orders=$(timeout 30 "$VERDICT_HOME/bin/verdict" consume orders --from-beginning --exit-at-end --bootstrap-server "$BOOTSTRAP_SERVERS" | grep -oE '[a-z]+day-[0-9]' | paste -sd' ')
grep -h -m2 -E 'ERROR|Invariant' "$WORK_DIRECTORY"/[0-9]*.log | cut -c1-250
committed_count=$(for key in tuesday-{1..60}; do
  curl -s -m 2 "http://127.0.0.1:$((BASE_PORT + 61))/v1/commit" -H 'Content-Type: application/json' \
    -d "{\"key\": \"$key\", \"records\": [{\"topic\": \"orders\", \"value\": \"$key\"}]}" || break
  echo
done | tee "$WORK_DIRECTORY/retries" | grep -c '"COMMITTED"')
grep -m1 '"COMMITTED"' "$WORK_DIRECTORY/retries"
[ $health_exit_code != 0 ] || grep -q OUTCOME_LOST "$WORK_DIRECTORY/retries" || [ "$committed_count" != 0 ] || fail_harness "no retry was answered"
echo "Expected: a healthy cluster with monday-1 monday-2 monday-3, in which no retry of Tuesday's orders gets COMMITTED"
echo "Observed: verdict health exits with $health_exit_code; a consumer gets ${orders:-nothing}; $committed_count retries get COMMITTED"
[ $health_exit_code = 0 ] && [ "$orders" = "monday-1 monday-2 monday-3" ] && [ "$committed_count" = 0 ]
