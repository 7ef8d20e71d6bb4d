#!/usr/bin/env bash
# An AtMostOnceConsumer with group.protocol=consumer and kafka-clients 4.2 exceeds max.poll.interval.ms in one call.
# CONTROL=1 keeps the call within the interval. KAFKA_CLIENTS_JAR selects another version of kafka-clients.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22100}
WORK_DIRECTORY=$(mktemp -d)
HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1
source "$here/../cluster.sh"
trap '{ stop_cluster; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
version=$(basename "$VERDICT_HOME"/lib/verdict-cli-*.jar .jar | cut -d- -f3-)
client_jar=${MAVEN_REPOSITORY:-$HOME/.m2/repository}/io/verdict/verdict-client/$version/verdict-client-$version.jar
kafka_jar=${KAFKA_CLIENTS_JAR:-$VERDICT_KAFKA_CLIENTS/flink/kafka-clients-4.2.0.jar}
[ -f "$client_jar" ] && [ -f "$kafka_jar" ] || fail_harness "$client_jar or $kafka_jar is missing"
"${JAVA}c" -proc:none -d "$WORK_DIRECTORY/classes" -cp "$VERDICT_HOME/lib/*" "$here/StalledConsumer.java" || fail_harness javac
start_cluster warm.up.enable=false >/dev/null || fail_harness "the cluster did not start"
for _ in $(seq 20); do run_verdict topic create orders --partitions 1 --replication-factor 1 >/dev/null 2>&1 && break; sleep 1; done
EXTRA_CLASSPATH=$WORK_DIRECTORY/classes:$kafka_jar:$client_jar run_java StalledConsumer "$BOOTSTRAP_SERVERS" orders \
  "${GROUP_PROTOCOL:-consumer}" "$([ "${CONTROL:-0}" = 1 ] && echo 500 || echo 3000)" 25 >"$WORK_DIRECTORY/output" 2>&1
grep -E '^(Round|processRecords|Observed)' "$WORK_DIRECTORY/output" | tail -n 4
grep -q '^Observed: 0 ' "$WORK_DIRECTORY/output" && exit 0
grep -q '^Observed: ' "$WORK_DIRECTORY/output" && exit 1
fail_harness "$(tail -n 5 "$WORK_DIRECTORY/output")"
