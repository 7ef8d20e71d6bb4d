#!/usr/bin/env bash
# The primary crashes with one prepared branch, its standby is promoted, and the application later returns to the primary.
# One instance runs throughout. CONTROL=1 restarts it at the return.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22300} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../jdbc-reset-drops-custom-setting/database.sh"
stop_instance() { kill -9 "$(grep ^PID application.log | tail -n 1 | cut -d' ' -f2)"; }
trap 'stop_instance; clean_up' EXIT
cd "$WORK_DIRECTORY" || exit 2
start_instance() { (run_application StockCheckout "$1" >> application.log 2>&1 &); }
wait_for_order() { touch "$1.request"; for _ in $(seq 45); do grep -q "$1 Committed" application.log && return; sleep 1; done; return 1; }
count_branches() { run_sql "SELECT count(*) FROM pg_prepared_xacts"; }
# Argument: the name of the server that becomes the primary.
switch_server() {
  run_database_program pg_ctl stop --mode=immediate
  mv postgresql/files "postgresql/$server_name"
  server_name=$1
  mv "postgresql/$server_name" postgresql/files
  run_database_program pg_ctl start "--log=$WORK_DIRECTORY/postgresql/log" \
    "--options=-h 127.0.0.1 -p $DATABASE_PORT -k '' -c max_prepared_transactions=100" || fail_harness "pg_ctl start"
  [ ! -f postgresql/files/standby.signal ] || run_database_program pg_ctl promote || fail_harness "pg_ctl promote"
}

start_services "$here/StockCheckout.java"
run_sql "CREATE ROLE checkout LOGIN; CREATE TABLE orders (id text); CREATE TABLE stock AS SELECT 100 AS item_count;
  GRANT ALL ON orders, stock TO checkout" || fail_harness psql
start_instance 1
wait_for_order order-1 || fail_harness "order-1 did not commit"
run_database_program pg_basebackup "--pgdata=$WORK_DIRECTORY/postgresql/standby" --host=127.0.0.1 "--port=$DATABASE_PORT" \
  --username=postgres --checkpoint=fast --no-sync || fail_harness pg_basebackup
touch postgresql/standby/standby.signal

# The broker's pause only makes the crash coincide with a call in flight.
signal_node STOP 11
touch order-2.request
for _ in $(seq 40); do [ "$(count_branches)" = 1 ] && break; sleep 0.02; done
[ "$(count_branches)" = 1 ] || fail_harness "no branch is prepared"
run_database_program pg_ctl stop --mode=immediate
signal_node CONT 11
server_name=primary
switch_server standby
wait_for_order order-3 || fail_harness "order-3 did not commit"
sleep 5

earlier_alert_count=$(grep -c ^ALERT application.log)
[ "${CONTROL:-0}" = 0 ] || stop_instance
switch_server primary
[ "${CONTROL:-0}" = 0 ] || start_instance 4
wait_for_order order-4
sleep 3
alert_count=$(($(grep -c ^ALERT application.log) - earlier_alert_count))
echo "Expected: an alert for the return, no prepared branch, and a commit of order-4"
echo "Observed: $alert_count alerts, $(count_branches) prepared branches, the rows $(run_sql "SELECT id FROM orders" | xargs)," \
  "and: $(grep ^order-4 application.log | tail -n 1)"
[ "$alert_count" -gt 0 ] && [ "$(count_branches)" = 0 ]
