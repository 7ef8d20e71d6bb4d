#!/usr/bin/env bash
# A kafkajs producer with a quota of 512 KiB/s makes one call of 24 MB. CONTROL=1 omits the quota.
# RECORD_BYTES=340000 makes a call of 16 MB, which is not split, and passes with the quota.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-26400} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false > /dev/null 2>&1 || exit 2
sleep 3
run_verdict topic create exports --partitions 48 --replication-factor 1 > /dev/null 2>&1 || exit 2
if [ "${CONTROL:-0}" != 1 ]; then
  run_java -Dverdict.log.level=OFF "$here/SetQuota.java" "$BOOTSTRAP_SERVERS" || exit 2
fi
run_verdict health --wait 60 > /dev/null 2>&1 || exit 2
NODE_PATH=$VERDICT_KAFKA_CLIENTS/node/node_modules KAFKAJS_NO_PARTITIONER_WARNING=1 \
  timeout 300 node "$here/producer.js" "127.0.0.1:$((BASE_PORT + 11))" "${RECORD_BYTES:-500000}"
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
