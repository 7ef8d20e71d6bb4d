#!/usr/bin/env bash
# An admin client and kcat start while the only broker is down. CONTROL=1 leaves it running.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-27000} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
trap 'kill $(jobs -p) 2> /dev/null; stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
start_cluster warm.up.enable=false > /dev/null || exit 2
run_verdict topic create orders --partitions 1 --replication-factor 1 > /dev/null || exit 2
run_verdict topic create __consumer_offsets --partitions 1 --replication-factor 1 > /dev/null || exit 2
echo order | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || exit 2
[ -n "${CONTROL:-}" ] || { signal_node KILL 11; sleep 4; }
controller=127.0.0.1:$((BASE_PORT + 1))
timeout 45 kcat -q -b "$controller" -G billing -X auto.offset.reset=earliest -c 1 orders > kcat.out &
kcat_pid=$!
"$VERDICT_KAFKA_CLIENTS/python/bin/python" - "$controller" <<'PYTHON' &
import sys, time
from confluent_kafka.admin import AdminClient
admin, start = AdminClient({"bootstrap.servers": sys.argv[1]}), time.time()
future = admin.describe_consumer_groups(["shipping"], request_timeout=40)["shipping"]
print(f"The admin call ended after {(future.exception(), time.time() - start)[1]:.0f} s, with the error {future.exception()}")
sys.exit(future.exception() is not None)
PYTHON
admin_pid=$!
[ -n "${CONTROL:-}" ] || { sleep 8; start_node 11; }
wait $admin_pid; admin_status=$?
wait $kcat_pid
echo "kcat has read: $(cat kcat.out)"
[ $admin_status = 0 ] && [ "$(cat kcat.out)" = order ]
