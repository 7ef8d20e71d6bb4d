#!/usr/bin/env bash
# `verdict user set` replaces a leaked password that was set with --mechanism SCRAM-SHA-256. That password must stop working.
# CONTROL=1: the first password has the default mechanism.
set -u
BASE_PORT=${BASE_PORT:-23000} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$(dirname "$0")/../cluster.sh"
source "$(dirname "$0")/../backup.sh"
cd "$WORK_DIRECTORY" || exit 2
run_verdict() { "$VERDICT_HOME/bin/verdict" "$@" --command-config admin.properties; }
# Arguments: the mechanism and the password.
commit_as_user() {
  { cat common.properties; printf '%s\n' security.protocol=SASL_SSL "sasl.mechanism=$1" \
    "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username=\"checkout\" password=\"$2\";"; } > user.properties
  "$VERDICT_HOME/bin/verdict" txn commit --record orders:k:paid --command-config user.properties
}

key_options="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
openssl req -x509 $key_options -subj /CN=ca -keyout ca.key -out ca.pem 2> /dev/null || fail_harness "no certificate"
for name in node admin; do
  openssl req -x509 $key_options -subj /CN=$name -CA ca.pem -CAkey ca.key -keyout $name.key -out $name.crt \
    -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1 2> /dev/null
  cat $name.key $name.crt > $name.pem
done
printf '%s\n' "bootstrap.servers=$BOOTSTRAP_SERVERS" ssl.truststore.type=PEM "ssl.truststore.location=$PWD/ca.pem" | tee common.properties > admin.properties
printf '%s\n' security.protocol=SSL ssl.keystore.type=PEM "ssl.keystore.location=$PWD/admin.pem" >> admin.properties
start_cluster warm.up.enable=false security.protocol=SASL_SSL ssl.keystore.type=PEM ssl.keystore.location=node.pem ssl.truststore.type=PEM \
  ssl.truststore.location=ca.pem node.principals=User:CN=node super.users=User:CN=admin || fail_harness "the cluster did not start"
until run_verdict topic create orders --partitions 1 --replication-factor 1; do [ $SECONDS -lt 90 ] || fail_harness "no topic"; done

mechanism=$([ "${CONTROL:-0}" = 1 ] && echo SCRAM-SHA-512 || echo SCRAM-SHA-256)
echo old-password > old; echo new-password > new
run_verdict acl add --principal User:checkout --operation write --topic orders &&
  run_verdict user set checkout --mechanism "$mechanism" --password-file old && commit_as_user "$mechanism" old-password &&
  run_verdict user set checkout --password-file new && commit_as_user SCRAM-SHA-512 new-password || fail_harness "a valid password does not commit"
echo "Expected: the replaced password is refused. Observed:"
! commit_as_user "$mechanism" old-password
