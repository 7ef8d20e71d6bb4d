#!/usr/bin/env bash
# An order writes to the topics orders and stock. Every node then crashes, and two controllers and two brokers lose their disks.
# The survivors have the commit's decision and its marker in orders, but not its record in stock. `verdict audit` must name that loss.
# CONTROL=1: later commits follow, so the surviving controller has stored that the decision is committed.
set -u
BASE_PORT=${BASE_PORT:-23200} BROKER_COUNT=4 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
source "$(dirname "$0")/../offline-recovery.sh"
# Arguments: the key, and the topics.
commit_order() {
  local records
  records=$(for topic in "${@:2}"; do echo "{\"topic\": \"$topic\", \"value\": \"$1\"}"; done | paste -sd,)
  curl -sf "http://127.0.0.1:$((BASE_PORT + 64))/v1/commit" -H 'Content-Type: application/json' \
    -d "{\"key\": \"$1\", \"records\": [$records]}" | grep '"COMMITTED"' || fail_harness "no commit"
}

start_cluster warm.up.enable=false state.shard.count=1 || fail_harness "the cluster did not start"
until [ "$(run_verdict broker list | grep -c ' up ')" = 4 ]; do [ $SECONDS -lt 120 ] || fail_harness "a broker is missing"; done
run_verdict topic create orders --partitions 1 && run_verdict topic create stock --partitions 1 &&
  run_verdict broker reassign orders 0 --to 14 && run_verdict broker reassign stock 0 --to 11,12,13 &&
  sleep 3 && run_verdict health --wait 60 || fail_harness "no topics"
commit_order order-1 orders stock > /dev/null
sleep 1
signal_node KILL 13
sleep 1
commit_order order-2 orders stock
if [ "${CONTROL:-0}" = 1 ]; then for number in {3..6}; do commit_order order-$number orders > /dev/null; done; fi
for id in $CONTROLLER_IDS; do signal_node KILL "$id"; done
sleep 1
for id in 11 12; do signal_node KILL "$id"; done
recover_cluster 2 3 11 12 && run_verdict health --wait 90 > /dev/null || fail_harness "the recovery has failed"

for topic in orders stock; do echo "$topic has: $(run_verdict consume $topic --from-beginning --exit-at-end | grep -o 'order-[0-9]' | paste -sd' ')"; done |
  tee "$WORK_DIRECTORY/records"
grep -q 'orders has.*order-2' "$WORK_DIRECTORY/records" && ! grep -q 'stock has.*order-2' "$WORK_DIRECTORY/records" || fail_harness "order-2 is not partial"
run_verdict audit > "$WORK_DIRECTORY/audit"
exit_code=$?
cat "$WORK_DIRECTORY/audit"
echo "Expected: the audit exits with 1, and names the lost record of stock. Observed: it exits with $exit_code"
[ $exit_code = 1 ] && grep -q '^stock.*lost its records' "$WORK_DIRECTORY/audit"
