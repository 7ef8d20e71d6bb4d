#!/usr/bin/env bash
# A transactional listener with group.protocol=consumer sometimes exceeds max.poll.interval.ms.
# CONTROL=1 uses the classic protocol. KAFKA_CLIENTS_JAR selects another kafka-clients than 4.2.0.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22300}
WORK_DIRECTORY=$(mktemp -d)
HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1
source "$here/../cluster.sh"
application_pid=
trap '{ [ -z "$application_pid" ] || kill -9 "$application_pid"; stop_cluster; [ -z "${LOG_DIRECTORY:-}" ] || cp ./*.log "$LOG_DIRECTORY"; rm -rf "$WORK_DIRECTORY"; } 2>/dev/null' EXIT
fail_harness() { echo "Harness failure: $1"; exit 2; }
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | sort; }
create_topic() {
  for _ in $(seq 20); do run_verdict topic create "$1" --partitions "$2" --replication-factor 1 >/dev/null 2>&1 && return; sleep 1; done
  fail_harness "topic create"
}
# Arguments: the JVM's options.
start_application() {
  "$JAVA" -Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 "$@" -cp "$class_path" example.OrderApplication \
    "--spring.kafka.bootstrap-servers=$BOOTSTRAP_SERVERS" --spring.kafka.producer.transaction-id-prefix=checkout- \
    --spring.kafka.consumer.auto-offset-reset=earliest >>application.log 2>&1 &
  application_pid=$!
  disown
}
cd "$WORK_DIRECTORY" || exit 2

version=$(basename "$VERDICT_HOME"/lib/verdict-cli-*.jar .jar | cut -d- -f3-)
mvn -q -B -f "$here/pom.xml" dependency:build-classpath "-Dmdep.outputFile=$WORK_DIRECTORY/classpath" >/dev/null 2>&1 || fail_harness mvn
class_path=classes:${KAFKA_CLIENTS_JAR:-$VERDICT_KAFKA_CLIENTS/flink/kafka-clients-4.2.0.jar}:$(cat classpath)
for artifact in verdict-client verdict-spring-boot-starter; do
  jar=${MAVEN_REPOSITORY:-$HOME/.m2/repository}/io/verdict/$artifact/$version/$artifact-$version.jar
  [ -f "$jar" ] || fail_harness "$jar is missing"
  class_path+=:$jar
done
"${JAVA}c" -proc:none -d classes -cp "$class_path" "$here/OrderApplication.java" || fail_harness javac
start_cluster warm.up.enable=false >/dev/null || fail_harness "the cluster did not start"
create_topic orders 16
create_topic charges 1
start_application -Dslow.call.ms=6000 -Dspring.kafka.consumer.properties.max.poll.interval.ms=3500 \
  -Dspring.kafka.consumer.max-poll-records=1 \
  "-Dspring.kafka.consumer.properties.group.protocol=$([ "${CONTROL:-0}" = 1 ] && echo classic || echo consumer)"
deadline=$((SECONDS + ${DURATION_SECONDS:-240}))
order_count=0
while [ $SECONDS -lt $deadline ] && [ -z "$(read_charges | uniq -d)" ]; do
  for _ in $(seq 100); do
    seq -f 'order-%g' $((order_count + 1)) $((order_count + 4)) | sed 's/.*/&:&/' | kcat -P -K: -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
    order_count=$((order_count + 4))
    sleep 0.2
  done
done
[ -n "$(read_charges)" ] || fail_harness "nothing was processed"
duplicates=$(read_charges | uniq -d | xargs)
echo "Expected: no order is in topic charges twice"
echo "Observed: $(read_charges | wc -l) charges for $order_count orders, $(grep -c 'poll timeout has expired' application.log) poll timeouts; duplicates: ${duplicates:-none}"
[ -z "$duplicates" ]
