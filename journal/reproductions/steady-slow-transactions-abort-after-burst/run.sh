#!/usr/bin/env bash
# 20 workers each commit one small transaction per 15 s, without a fault. With CONTROL=1, 5 workers stay within the burst of deferrals.
set -u
BASE_PORT=${BASE_PORT:-21300}
HEAP_SIZE=${HEAP_SIZE:-384m}
CONTROLLER_COUNT=1 BROKER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
"${JAVA}c" -proc:none -nowarn -cp "$VERDICT_HOME/lib/*" -d "$WORK_DIRECTORY" "$(dirname "$0")/SlowWorkers.java" || exit 2
start_cluster warm.up.enable=false > /dev/null || exit 2
timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/11.log'; do sleep 0.2; done" || exit 2
run_verdict health --wait 30 > /dev/null || exit 2
run_verdict topic create orders --partitions 200 --replication-factor 1 > /dev/null || exit 2
EXTRA_CLASSPATH=$WORK_DIRECTORY run_java SlowWorkers "$BOOTSTRAP_SERVERS" "${CONTROL:-0}" | tee "$WORK_DIRECTORY/output"
grep -q '^Observed: 0 ' "$WORK_DIRECTORY/output" && exit 0
grep -q '^Observed: ' "$WORK_DIRECTORY/output" && exit 1
exit 2
