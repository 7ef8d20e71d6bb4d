#!/usr/bin/env bash
# Runs `verdict health --wait` on a new cluster whose broker has not started.
set -u
BASE_PORT=${BASE_PORT:-25700} CONTROLLER_COUNT=1 BROKER_COUNT=0 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT

BOOTSTRAP_SERVERS+=,127.0.0.1:$((BASE_PORT + 11))
report=$(start_cluster warm.up.enable=false)
echo "Expected: the command times out, and names the missing broker"
echo "Observed: $report"
case $report in Healthy.*) exit 1 ;; *"No broker has registered"*) exit 0 ;; *) exit 2 ;; esac
