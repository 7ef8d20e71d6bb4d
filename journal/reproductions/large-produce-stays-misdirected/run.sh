#!/usr/bin/env bash
# A client keeps sending 200 partitions to a broker that leads none. CONTROL=1 sends 10.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27300} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=2 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
trap 'kill $(jobs -p) 2> /dev/null; stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false > /dev/null || exit 2
sleep 3
run_java "$here/MisdirectedProducer.java" $((BASE_PORT + 11)) $((BASE_PORT + 12)) "$([ -n "${CONTROL:-}" ] && echo 10 || echo 200)"
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
