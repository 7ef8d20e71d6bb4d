#!/usr/bin/env bash
# A transaction commits offsets while an earlier one with offsets of that partition is open, and that one then aborts.
# CONTROL=1 commits the earlier one first.
set -u
BASE_PORT=${BASE_PORT:-22500}
WORK_DIRECTORY=$(mktemp -d)
HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
"${JAVA}c" -proc:none -cp "$VERDICT_HOME/lib/*" -d "$WORK_DIRECTORY" "$(dirname "$0")/OpenOffsets.java" || exit 2
start_cluster warm.up.enable=false >/dev/null || exit 2
for topic in orders audit; do
  for _ in $(seq 20); do run_verdict topic create $topic --partitions 1 --replication-factor 1 >/dev/null 2>&1 && break; sleep 1; done
done
EXTRA_CLASSPATH=$WORK_DIRECTORY run_java OpenOffsets "$BOOTSTRAP_SERVERS" "${CONTROL:-0}" | tee "$WORK_DIRECTORY/output"
offset=$(sed -n 's/^OFFSET //p' "$WORK_DIRECTORY/output")
[ -n "$offset" ] || exit 2
record_count=$(run_verdict consume audit --from-beginning --exit-at-end | grep -c order-)
echo "Observed: the group's offset is $offset, and the output has $record_count records"
[ "$offset" = "$record_count" ]
