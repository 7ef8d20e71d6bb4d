# Functions for a Spring Boot application. Source this file after cluster.sh, in WORK_DIRECTORY.
# KAFKA_CLIENTS_JAR selects another kafka-clients than 4.2.0.
SPRING_POM=$(dirname "${BASH_SOURCE[0]}")/spring-repeats-records-after-second-departure/pom.xml
APPLICATION_PID=

fail_harness() { echo "Harness failure: $1"; exit 2; }
clean_up() {
  [ -z "$APPLICATION_PID" ] || kill -9 "$APPLICATION_PID"
  stop_cluster
  [ -z "${LOG_DIRECTORY:-}" ] || cp ./*.log "$LOG_DIRECTORY"
  rm -rf "$WORK_DIRECTORY"
} 2> /dev/null
trap clean_up EXIT

# Arguments: the name and the partition count.
create_topic() {
  for _ in $(seq 20); do run_verdict topic create "$1" --partitions "$2" --replication-factor 1 > /dev/null 2>&1 && return; sleep 1; done
  fail_harness "topic create"
}

# Argument: the source file of example.OrderApplication.
compile_application() {
  local version artifact jar
  version=$(basename "$VERDICT_HOME"/lib/verdict-cli-*.jar .jar | cut -d- -f3-)
  mvn -q -B -f "$SPRING_POM" dependency:build-classpath "-Dmdep.outputFile=$WORK_DIRECTORY/classpath" > /dev/null 2>&1 || fail_harness mvn
  CLASS_PATH=classes:${KAFKA_CLIENTS_JAR:-$VERDICT_KAFKA_CLIENTS/flink/kafka-clients-4.2.0.jar}:$(cat classpath)
  for artifact in verdict-client verdict-spring-boot-starter; do
    jar=${MAVEN_REPOSITORY:-$HOME/.m2/repository}/io/verdict/$artifact/$version/$artifact-$version.jar
    [ -f "$jar" ] || fail_harness "$jar is missing"
    CLASS_PATH+=:$jar
  done
  "${JAVA}c" -proc:none -d classes -cp "$CLASS_PATH" "$1" || fail_harness javac
}

# Arguments: the JVM's options.
start_application() {
  "$JAVA" -Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 "$@" -cp "$CLASS_PATH" example.OrderApplication \
    "--spring.kafka.bootstrap-servers=$BOOTSTRAP_SERVERS" --spring.kafka.producer.transaction-id-prefix=checkout- \
    --spring.kafka.consumer.auto-offset-reset=earliest >> application.log 2>&1 &
  APPLICATION_PID=$!
  disown
}

stop_application() { kill -9 "$APPLICATION_PID" 2> /dev/null; APPLICATION_PID=; }
