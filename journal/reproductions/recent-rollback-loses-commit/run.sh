#!/usr/bin/env bash
# One of the two controllers that stored the last commits returns to a copy from directly before them.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-28100} CONTROLLER_COUNT=3 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2> /dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
cd "$WORK_DIRECTORY" || exit 2

start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null || fail_harness "no topic"
signal_node KILL 3
sleep 3
copy_command="kill -STOP $(get_pid 1); cp -a data1 copy; kill -CONT $(get_pid 1)"
run_java "$here/LastCommits.java" "$BOOTSTRAP_SERVERS" "$copy_command" "$(get_pid 1)" "$(get_pid 2)" "$(get_pid 11)" > handles 2> client.log ||
  fail_harness "$(tail -3 client.log)"
sleep 1
rm -rf data1
mv copy data1
# Each process waits for the others once it listens, as if they had started at the same speed.
for id in $BROKER_IDS $CONTROLLER_IDS; do
  start_node "$id"
  until (: > "/dev/tcp/127.0.0.1/$((BASE_PORT + id))") 2> /dev/null; do sleep 0.05; done
  signal_node STOP "$id"
done
kill -CONT "$(get_pid 1)" "$(get_pid 2)" "$(get_pid 3)"
# The paused broker prolongs the startup checks to 1 s. Controller 2 answers them, and then starts slowly.
sleep 0.7
signal_node STOP 2
signal_node CONT 11
sleep 4
signal_node CONT 2
sleep 20
grep -q 'old copy' 1.log && fail_harness "a peer had stored the later position"

count=$(for handle in $(grep txn1- handles); do run_verdict txn resolve "$handle"; done 2>&1 | grep -c 'outcome: COMMITTED')
echo "Expected: 20 commits. Observed: $count"
[ "$count" = 20 ]
