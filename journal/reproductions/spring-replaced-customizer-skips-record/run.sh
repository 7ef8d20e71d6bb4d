#!/usr/bin/env bash
# A listener without an error handler fails for one order. Another bean has set the container customizer of the factory.
# CONTROL=1 sets no customizer.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25200}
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
has_ended() { has_charge order-3 || grep -q 'Stopping the container' application.log; }
for topic in orders charges; do create_topic $topic 1; done
seq -f 'order-%g' 3 | kcat -P -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
start_application "-Dhas.customizer=$([ "${CONTROL:-0}" = 1 ] && echo false || echo true)"
wait_until has_ended
sleep 2

echo "Expected: the container stops at order-2, so topic charges has only order-1"
echo "Observed: topic charges has [$(read_charges | xargs)], and the container stopped $(grep -c 'Stopping the container' application.log) times"
! has_charge order-3
