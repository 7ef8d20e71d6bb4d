#!/usr/bin/env bash
# A commitRecords call waits for credit behind a flush of the same producer. CONTROL=1 replaces the flushes by commitRecords calls.
set -u
BASE_PORT=${BASE_PORT:-21300} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false > /dev/null || exit 2
for topic in imports orders; do run_verdict topic create $topic --partitions 1 --replication-factor 1 > /dev/null || exit 2; done
VERDICT_HOME=${CLIENT_HOME:-$VERDICT_HOME} run_java "$(dirname "$0")/CallBehindFlush.java" "$BOOTSTRAP_SERVERS" "${CONTROL:-0}"
case $? in 0) exit 0 ;; 3) exit 1 ;; *) exit 2 ;; esac
