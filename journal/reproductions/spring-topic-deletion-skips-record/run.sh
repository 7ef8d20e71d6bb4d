#!/usr/bin/env bash
# An output topic of a busy transactional listener is deleted and created again, and the application restarts.
# CONTROL=1 deletes the topic before the application starts.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22400}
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
class_path=classes:${KAFKA_CLIENTS_JAR:+$KAFKA_CLIENTS_JAR:}$(cat classpath)
for artifact in verdict-client verdict-spring-boot-starter; do
  jar=${MAVEN_REPOSITORY:-$HOME/.m2/repository}/io/verdict/$artifact/$version/$artifact-$version.jar
  [ -f "$jar" ] || fail_harness "$jar is missing"
  class_path+=:$jar
done
"${JAVA}c" -proc:none -d classes -cp "$class_path" "$here/OrderApplication.java" || fail_harness javac
start_cluster warm.up.enable=false >/dev/null || fail_harness "the cluster did not start"
wait_until() { for _ in $(seq 120); do "$@" && return; sleep 0.5; done; fail_harness "timeout in $*"; }
has_charge() { read_charges | grep -qx "$1"; }
for topic in orders charges receipts; do create_topic $topic 1; done
seq -f 'order-%02g' 80 | tee written | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
[ "${CONTROL:-0}" = 1 ] || { start_application; timeout 90 kcat -q -C -c 1 -b "$BOOTSTRAP_SERVERS" -t charges >/dev/null; }
run_verdict topic delete receipts >/dev/null || fail_harness "topic delete"
[ "${CONTROL:-0}" != 1 ] || start_application
wait_until grep -q 'Stopping the container' application.log
kill "$application_pid"
create_topic receipts 1
start_application
wait_until has_charge order-80

grep RECOVERED application.log
skipped=$(comm -23 written <(read_charges) | xargs)
echo "Expected: each of the 80 orders is in topic charges"
echo "Observed: $(read_charges | wc -l) are; the group's offset has passed these without output: ${skipped:-none}"
[ -z "$skipped" ]
