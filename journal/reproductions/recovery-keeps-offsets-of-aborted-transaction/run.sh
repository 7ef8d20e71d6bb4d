#!/usr/bin/env bash
# A broker crashes directly after a checkpoint, and two controllers lose their disks. After the recovery, a group's offset must
# match the delivered output of the same transactions. CONTROL=1: the broker crashes 1 s after the checkpoint.
# The crash must precede the next marker flush, so the script makes up to eight attempts of a minute each.
set -u
BASE_PORT=${BASE_PORT:-23300} BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
source "$(dirname "$0")/../offline-recovery.sh"
client=("$JAVA" -Xmx256m -XX:TieredStopAtLevel=1 -cp "$VERDICT_HOME/lib/*" "$(dirname "$0")/Transform.java")

for attempt in {1..8}; do
  start_cluster warm.up.enable=false state.shard.count=1 > /dev/null || fail_harness "the cluster did not start"
  for _ in {1..20}; do run_verdict topic create input --partitions 1 --replication-factor 1 && break; done
  for topic in output __consumer_offsets; do run_verdict topic create $topic --partitions 1 --replication-factor 1 || fail_harness "no topic"; done
  rm -rf "$WORK_DIRECTORY/running"
  "${client[@]}" load "$BOOTSTRAP_SERVERS" "$WORK_DIRECTORY/running" > "$WORK_DIRECTORY/load.log" 2>&1 &
  load_pid=$!
  until [ -d "$WORK_DIRECTORY/running" ]; do kill -0 $load_pid || fail_harness "the load has ended"; sleep 0.2; done
  signal_node KILL 1
  sleep 2
  python3 - "$WORK_DIRECTORY/data11/checkpoint/current" "$(get_pid 11)" "${CONTROL:-0}" <<'PYTHON' || fail_harness "no checkpoint"
import os, sys, time
path, pid, delay_seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
inode, deadline = os.stat(path).st_ino, time.time() + 60
while os.stat(path).st_ino == inode:
    assert time.time() < deadline
    time.sleep(0.0005)
time.sleep(delay_seconds)
os.kill(pid, 9)
PYTHON
  kill -KILL $load_pid
  for id in 2 3; do signal_node KILL $id; done
  recover_cluster 2 3 | grep -c Undelivered
  run_verdict health --wait 90 > /dev/null || fail_harness "the recovery has failed"
  sleep 3
  run_verdict consume output --from-beginning --exit-at-end | grep -oE 'group-[0-9] [0-9]+' |
    awk '{last[$1] = $2} END {for (group in last) print group, last[group]}' | sort > "$WORK_DIRECTORY/outputs"
  "${client[@]}" offsets "$BOOTSTRAP_SERVERS" 2> /dev/null | grep '^group-' > "$WORK_DIRECTORY/offsets"
  [ "$(join "$WORK_DIRECTORY"/{outputs,offsets} | wc -l)" = 10 ] || fail_harness "a group has no output or no offset"
  join "$WORK_DIRECTORY"/{outputs,offsets} | awk '$2 != $3 {print $1 " has output up to input " $2 ", but continues after input " $3}' | grep . && exit 1
  echo "Attempt $attempt: every offset matches its output."
  [ "${CONTROL:-0}" = 1 ] && exit 0
  stop_cluster
done
