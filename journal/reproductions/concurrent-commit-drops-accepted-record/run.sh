#!/usr/bin/env bash
# Commits a transaction while another thread sends to it without buffer.memory. With CONTROL=1 there is memory.
set -u
BASE_PORT=${BASE_PORT:-21300}
HEAP_SIZE=${HEAP_SIZE:-384m}
CONTROLLER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
"${JAVA}c" -proc:none -nowarn -cp "$VERDICT_HOME/lib/*" -d "$WORK_DIRECTORY" "$(dirname "$0")/DroppedRecord.java" || exit 2
start_cluster warm.up.enable=false > /dev/null || exit 2
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$id.log'; do sleep 0.2; done" || exit 2; done
run_verdict health --wait 30 > /dev/null || exit 2
echo "Expected: readers get every record that sendRecord accepted into a committed transaction"
for attempt in $(seq 20); do
  result=$(EXTRA_CLASSPATH=$WORK_DIRECTORY run_java DroppedRecord "$BOOTSTRAP_SERVERS" "${CONTROL:-0}" "orders-$attempt" | grep '^Observed: ') || exit 2
  echo "$result"
  [[ $result == "Observed: 0 "* ]] || exit 1
done
exit 0
