#!/usr/bin/env bash
# At cluster version 3, broker 11 has this release, and brokers 12 and 13 have release 0.4.0 ($VERDICT_RELEASE_0_4).
# No fault is injected. CONTROL=1 leaves broker 11 at release 0.4.0. VERSION_LIMIT=4 also passes.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-26000} CONTROLLER_COUNT=1 BROKER_COUNT=3 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
new_home=$VERDICT_HOME
VERDICT_HOME=${VERDICT_RELEASE_0_4:?}
start_cluster warm.up.enable=false "cluster.version.max=${VERSION_LIMIT:-3}" > /dev/null 2>&1 || exit 2
sleep 3
run_verdict topic create orders --partitions 6 > /dev/null 2>&1 || exit 2
if [ "${CONTROL:-0}" != 1 ]; then
  VERDICT_HOME=$new_home
  for id in 1 11; do
    signal_node TERM $id
    while is_running $id; do sleep 0.2; done
    start_node $id
    run_verdict health --wait 60 > /dev/null 2>&1 || exit 2
  done
fi
sleep 15
NODE_PATH=$VERDICT_KAFKA_CLIENTS/node/node_modules KAFKAJS_NO_PARTITIONER_WARNING=1 \
  timeout 150 node "$here/producer.js" "127.0.0.1:$((BASE_PORT + 11))" "127.0.0.1:$((BASE_PORT + 12))" "127.0.0.1:$((BASE_PORT + 13))"
case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
