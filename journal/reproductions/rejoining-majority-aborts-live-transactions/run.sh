#!/usr/bin/env bash
# Two of three brokers lose all packets for some seconds, seven times, while 18 producers each have an open transaction.
# CONTROL=1 drops no packet. It needs root, ip and nft, and uses its own network namespace.
set -u
if [ -z "${IN_NAMESPACE:-}" ]; then
  IN_NAMESPACE=1 exec unshare --net bash "$0"
fi
# Kernels before 6.5 double the interval of a handshake's retransmissions from the first one on.
ip link set lo up && sysctl -qe net.ipv4.tcp_syn_linear_timeouts=0 || exit 2
BASE_PORT=${BASE_PORT:-26100}
HEAP_SIZE=${HEAP_SIZE:-384m}
CONTROLLER_COUNT=1
WORK_DIRECTORY=$(mktemp -d)
# Each node runs with the group id 5000 + its node id, by which the rules recognize its packets.
source <(sed 's|\("$VERDICT_HOME/bin/verdict" server\)|setpriv --regid $((5000 + $1)) --clear-groups \1|' "$(dirname "$0")/../cluster.sh")
trap 'stop_cluster; rm -rf "$WORK_DIRECTORY"' EXIT
"${JAVA}c" -proc:none -nowarn -cp "$VERDICT_HOME/lib/*" -d "$WORK_DIRECTORY" "$(dirname "$0")/OpenTransactions.java" || exit 2
start_cluster warm.up.enable=false > /dev/null || exit 2
for id in $BROKER_IDS; do timeout 60 sh -c "until grep -q 'serves as' '$WORK_DIRECTORY/$id.log'; do sleep 0.2; done" || exit 2; done
run_verdict topic create orders --partitions 18 > /dev/null || exit 2
nft -f - <<RULES || exit 2
table inet outage {
  chain output { type filter hook output priority 0; meta skgid { 5011, 5012 } ct mark set 1; tcp dport { $((BASE_PORT + 11)), $((BASE_PORT + 12)) } ct mark set 1; }
  chain input { type filter hook input priority 0; }
}
RULES
EXTRA_CLASSPATH=$WORK_DIRECTORY run_java OpenTransactions "$BOOTSTRAP_SERVERS" "${CONTROL:-0}" | tee "$WORK_DIRECTORY/output"
grep -q '^Observed: 0 ' "$WORK_DIRECTORY/output" && exit 0
grep -q '^Observed: ' "$WORK_DIRECTORY/output" && exit 1
exit 2
