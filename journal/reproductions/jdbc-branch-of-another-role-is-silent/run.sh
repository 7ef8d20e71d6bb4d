#!/usr/bin/env bash
# An instance dies between its records' commit and its branch's commit. Its successor has another database role,
# as after a rotation of credentials. CONTROL=1 keeps the role.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22600} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../jdbc-reset-drops-custom-setting/database.sh"
stop_instance() { kill -9 "$(grep ^PID application.log | tail -n 1 | cut -d' ' -f2)"; }
trap 'stop_instance; clean_up' EXIT
cd "$WORK_DIRECTORY" || exit 2
start_instance() { (run_application StockCheckout "$1" >> application.log 2>&1 &); }
wait_for_order() { for _ in $(seq 45); do grep -q "$1 Committed" application.log && return; sleep 1; done; fail_harness "$1 did not commit"; }
count_branches() { run_sql "SELECT count(*) FROM pg_prepared_xacts"; }

start_services "$here/../jdbc-resolver-stops-after-return-to-former-primary/StockCheckout.java"
run_sql "CREATE ROLE shop; CREATE ROLE checkout LOGIN IN ROLE shop; CREATE ROLE rotated LOGIN IN ROLE shop;
  CREATE TABLE orders (id text); CREATE TABLE stock AS SELECT 100 AS item_count; GRANT ALL ON orders, stock TO shop" || fail_harness psql
start_instance 1
touch order-1.request
wait_for_order order-1

# The broker's pause and the database's restart only place the instance's death between the two commits.
signal_node STOP 11
touch order-2.request
for _ in $(seq 40); do [ "$(count_branches)" = 1 ] && break; sleep 0.02; done
[ "$(count_branches)" = 1 ] || fail_harness "no branch is prepared"
run_database_program pg_ctl stop --mode=immediate
signal_node CONT 11
wait_for_order order-2
stop_instance
run_database_program pg_ctl start "--log=$WORK_DIRECTORY/postgresql/log" \
  "--options=-h 127.0.0.1 -p $DATABASE_PORT -k '' -c max_prepared_transactions=100" || fail_harness "pg_ctl start"

[ "${CONTROL:-0}" = 1 ] || DATABASE_URL=${DATABASE_URL/user=checkout/user=rotated}
start_instance 3
sleep 30
rows=$(run_sql "SELECT id FROM orders" | xargs)
echo "Expected: a row or an alert for the committed order-2"
echo "Observed: the rows $rows, $(grep -c ^ALERT application.log) alerts, and $(count_branches) prepared branches"
[[ $rows = *order-2* ]] || grep -q ^ALERT application.log
