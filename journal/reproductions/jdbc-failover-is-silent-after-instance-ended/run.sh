#!/usr/bin/env bash
# An instance commits a row and ends. The database fails over to a standby that lacks the row, and two more instances run.
# CONTROL=1 only restarts the primary, after which no alert is expected.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25300} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../jdbc-reset-drops-custom-setting/database.sh"
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2
place_order() {
  run_application ShortCheckout "$1" > "$1.log" 2>&1
  grep -q "$1 Committed" "$1.log" || fail_harness "$(tail -n 3 "$1.log")"
}
count_alerts() { grep -c ^ALERT "$1.log"; }

start_services "$here/ShortCheckout.java"
run_sql "CREATE ROLE checkout LOGIN; CREATE TABLE orders (id text); GRANT ALL ON orders TO checkout" || fail_harness psql
run_database_program pg_basebackup "--pgdata=$WORK_DIRECTORY/postgresql/standby" --host=127.0.0.1 "--port=$DATABASE_PORT" \
  --username=postgres --checkpoint=fast --no-sync --write-recovery-conf || fail_harness pg_basebackup
place_order order-1
run_database_program pg_ctl stop --mode=immediate
[ "${CONTROL:-0}" = 1 ] || { rm -rf postgresql/files; mv postgresql/standby postgresql/files; }
run_database_program pg_ctl start "--log=$WORK_DIRECTORY/postgresql/log" \
  "--options=-h 127.0.0.1 -p $DATABASE_PORT -k '' -c max_prepared_transactions=100" || fail_harness "pg_ctl start"
[ "${CONTROL:-0}" = 1 ] || run_database_program pg_ctl promote || fail_harness "pg_ctl promote"
place_order order-2
place_order order-3

expected_counts="0 $((1 - ${CONTROL:-0})) 0"
alert_counts="$(count_alerts order-1) $(count_alerts order-2) $(count_alerts order-3)"
grep -h ^ALERT order-*.log
echo "Expected: the three instances have these counts of alerts: $expected_counts"
echo "Observed: $alert_counts, with the rows $(run_sql "SELECT id FROM orders" | xargs)"
[ "$alert_counts" = "$expected_counts" ]
