#!/usr/bin/env bash
# Usage: [FAULT=drop|pause] [ZONE_SIZE=3] [LEADER_COUNT=3] [CONTROL=1] run.sh [SETTINGS_FILE...]; needs root.
set -u
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --net bash "$0" "$@"
: "${VERDICT_HOME:?}" "${VERDICT_KAFKA_CLIENTS:?}"
HERE=$(dirname "$(readlink -f "$0")")
WORK=${WORK_DIRECTORY:-$(mktemp -d)}
FAULT=${FAULT:-drop} FAULT_SECONDS=${FAULT_SECONDS:-40} LIMIT_SECONDS=15
export ZONE_SIZE=${ZONE_SIZE:-3}
PYTHON=$VERDICT_KAFKA_CLIENTS/python/bin/python
[ $# -gt 0 ] || set -- "$HERE"/recommended.*.properties
mkdir -p "$WORK"
trap 'kill -KILL $(jobs -p) 2> /dev/null; wait 2> /dev/null; rm -rf "$WORK"/data*' EXIT

# The first of three zones falls silent, and has a network namespace of its own.
unshare --net sleep 3600 &
ZONE_PID=$!
sleep 0.5
ip link set lo up
ip link add outside type veth peer name inside netns $ZONE_PID
ip address add 10.9.0.1/24 dev outside && ip link set outside up
nsenter -n -t $ZONE_PID sh -c 'ip link set lo up; ip address add 10.9.0.2/24 dev inside; ip link set inside up'

HEALTHY=10.9.0.1:$((9011 + ZONE_SIZE))
BOOTSTRAP=10.9.0.2:9011,$HEALTHY,10.9.0.1:$((9011 + 2 * ZONE_SIZE))
for id in 1 $(seq 11 $((10 + 3 * ZONE_SIZE))); do
  host=10.9.0.1 prefix=() role=broker
  [ "$id" = 1 ] && role=controller
  ((id > 10 && id <= 10 + ZONE_SIZE)) && host=10.9.0.2 prefix=(nsenter -n -t $ZONE_PID)
  printf '%s\n' "node.id=$id" "process.roles=$role" controllers=1@10.9.0.1:9001 "data.dir=data$id" \
    "listener=$host:$((9000 + id))" "http.listener=127.0.0.1:$((9100 + id))" event.loop.count=1 \
    "broker.rack=zone$((id > 10 ? (id - 11) / ZONE_SIZE : 1))" allow.unauthenticated=true > "$WORK/$id.properties"
  VERDICT_JAVA_OPTS="-Xms384m -Xmx384m -XX:TieredStopAtLevel=1" "${prefix[@]}" "$VERDICT_HOME/bin/verdict" server \
    --config "$WORK/$id.properties" > "$WORK/$id.log" 2>&1 &
  PIDS[id]=$!
done
"$PYTHON" "$HERE/probe.py" create $HEALTHY > "$WORK/topics" 2> "$WORK/create.log" || exit 2
# Every consumer reads the partitions of that zone's first LEADER_COUNT brokers.
TOPICS=$(awk -v last=$((10 + ${LEADER_COUNT:-3})) '$2 <= last { print $1 }' "$WORK/topics" | paste -sd,)

# Each probe runs several consumers for each settings file, and prints their states.
JAVA_FILES=$(printf '%s\n' "$@" | grep '\.java\.properties$')
start_java() {
  nice -n 19 java -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Dorg.slf4j.simpleLogger.showDateTime=true \
    -Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS \
    -Dorg.slf4j.simpleLogger.log.org.apache.kafka.clients.NetworkClient="${LOG_LEVEL:-info}" \
    -cp "$(ls "$VERDICT_KAFKA_CLIENTS/kafka-$1/kafka-clients-$1.jar" "$VERDICT_KAFKA_CLIENTS"/kafka-streams/slf4j* | paste -sd:)" \
    "$HERE/Probe.java" $BOOTSTRAP "$TOPICS" "java-$1-$2" "$2" $JAVA_FILES > "$WORK/java-$1-$2.out" 2> "$WORK/java-$1-$2.log" &
}
start_java 3.9.1 assign; start_java 3.9.1 classic
start_java 4.4.0 assign; start_java 4.4.0 classic; start_java 4.4.0 consumer
nice -n 19 "$PYTHON" "$HERE/probe.py" consume $BOOTSTRAP "$TOPICS" $(printf '%s\n' "$@" | grep '\.librdkafka\.properties$') \
  > "$WORK/librdkafka.out" 2> "$WORK/librdkafka.log" &
"$PYTHON" "$HERE/probe.py" write $HEALTHY "$TOPICS" before || exit 2
for attempt in $(seq 120); do
  [ "$(cat "$WORK"/*.out | grep -c ^ready)" = 6 ] && break
  [ "$attempt" = 120 ] && exit 2
  sleep 1
done
# A consumer that still has a connection to a former leader outside the zone would not stall.
for attempt in $(seq 40); do
  move_count=$(grep -c 'Moving' "$WORK/1.log")
  "$PYTHON" "$HERE/probe.py" check $HEALTHY 2> /dev/null && sleep 15 &&
    [ "$(grep -c 'Moving' "$WORK/1.log")" = "$move_count" ] && break
  [ "$attempt" = 40 ] && exit 2
  sleep 3
done

START_MILLIS=$(date +%s%3N)
echo "The fault '$FAULT' starts at $(date +%T.%3N)."
if [ -n "${CONTROL:-}" ]; then :
elif [ "$FAULT" = drop ]; then
  nft 'add table ip zone; add chain ip zone in { type filter hook input priority 0; }; add rule ip zone in ip saddr 10.9.0.2 drop'
  nsenter -n -t $ZONE_PID nft 'add table ip zone; add chain ip zone in { type filter hook input priority 0; }; add rule ip zone in ip saddr 10.9.0.1 drop'
else
  for id in $(seq 11 $((10 + ZONE_SIZE))); do kill -STOP "${PIDS[id]}"; done
fi
sleep 2
"$PYTHON" "$HERE/probe.py" write $HEALTHY "$TOPICS" during || exit 2
sleep $((FAULT_SECONDS - ($(date +%s%3N) - START_MILLIS) / 1000))
cat "$WORK"/*.out | "$PYTHON" "$HERE/probe.py" report "$START_MILLIS" $LIMIT_SECONDS
