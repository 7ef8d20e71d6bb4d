#!/usr/bin/env bash
# Hundreds of transactions on thousands of partitions must not stop another process's checkouts.
# Exits with 1 while the bug exists, 0 without it, and 2 if the harness fails. CONTROL=1 omits the trigger.
set -uo pipefail
directory=$(dirname "$(readlink -f "$0")")
BASE_PORT=${BASE_PORT:-23000} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=2g
WORK_DIRECTORY=$(mktemp -d) || exit 2
source "$directory/../cluster.sh"
trap 'kill ${producers_pid:-}; stop_cluster; [ -n "${KEEP_LOGS:-}" ] || rm -rf "$WORK_DIRECTORY"' EXIT
JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=2 start_cluster warm.up.enable=false > /dev/null 2>&1 || exit 2
run_verdict topic create sink --partitions 2000 --replication-factor 1 || exit 2
run_verdict topic create orders --partitions 6 --replication-factor 1 || exit 2
run_verdict health --wait 90 > /dev/null || exit 2
producer_count=$([ -n "${CONTROL:-}" ] && echo 10 || echo 320)
"$JAVA" -XX:+UseSerialGC -Xmx6g -Dverdict.log.level=OFF -cp "$VERDICT_HOME/lib/*" "$directory/WideProducers.java" "$BOOTSTRAP_SERVERS" "$producer_count" 2000 &
producers_pid=$!
run_java -Dverdict.log.level=OFF "$directory/Checkouts.java" "$BOOTSTRAP_SERVERS"
exit_code=$?
grep -E 'Broker 11 is (down|demoted)' "$WORK_DIRECTORY/1.log"
kill -0 "$producers_pid" || exit 2
case $exit_code in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
