#!/usr/bin/env bash
# A producer commits large transactions over an uplink of 2 Mbit/s. CONTROL=1 leaves the link unlimited.
# It needs root, ip and tc, and uses two network namespaces of its own.
set -u
if [ -z "${IN_NAMESPACE:-}" ]; then
  IN_NAMESPACE=1 exec unshare --net bash "$0"
fi
BASE_PORT=${BASE_PORT:-26000}
HEAP_SIZE=${HEAP_SIZE:-384m}
CONTROLLER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
source <(sed 's/127\.0\.0\.1/10.0.0.1/g' "$(dirname "$0")/../cluster.sh")
unshare --net sleep 600 &
namespace_pid=$!
trap 'kill $namespace_pid; stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
run_as_client() { nsenter --target "$namespace_pid" --net "$@"; }
sleep 1
ip link set lo up && ip link add name nodes type veth peer name uplink netns "$namespace_pid" &&
  ip address add 10.0.0.1/24 dev nodes && ip link set nodes up &&
  run_as_client sh -c 'ip link set lo up && ip address add 10.0.0.2/24 dev uplink && ip link set uplink up' || exit 2
[ "${CONTROL:-0}" = 1 ] || run_as_client tc qdisc add dev uplink root tbf rate 2mbit burst 8k latency 100ms || exit 2

"${JAVA}c" -proc:none -nowarn -cp "$VERDICT_HOME/lib/*" -d "$WORK_DIRECTORY" "$(dirname "$0")/SlowUplink.java" || exit 2
start_cluster warm.up.enable=false allow.unauthenticated=true > /dev/null || exit 2
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$id.log'; do sleep 0.2; done" || exit 2; done
run_verdict topic create uploads --partitions 3 > /dev/null || exit 2
run_as_client "$JAVA" -Xmx256m -cp "$WORK_DIRECTORY:$VERDICT_HOME/lib/*" SlowUplink "$BOOTSTRAP_SERVERS" | tee "$WORK_DIRECTORY/output"
grep -q '^Observed: 0 ' "$WORK_DIRECTORY/output" && exit 0
grep -q '^Observed: ' "$WORK_DIRECTORY/output" && exit 1
exit 2
