#!/usr/bin/env bash
# Slow transactions exceed the burst of deferrals. With CONTROL=1, they stay within it.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27200} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
trap 'kill $(jobs -p) 2> /dev/null; stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false > /dev/null || exit 2
run_verdict topic create orders --partitions 200 --replication-factor 1 > /dev/null || exit 2
run_java "$here/SlowTransactions.java" "$BOOTSTRAP_SERVERS" "$([ -n "${CONTROL:-}" ] && echo 1 || echo 8)"
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
