#!/usr/bin/env bash
# The database fails over to a standby, and that failover is reported. A later failover then loses a row.
# TRIGGER=second-standby (the default) promotes another standby of the first primary.
# TRIGGER=return goes back to the first primary, and then to the promoted standby again. CONTROL=1 only restarts that standby.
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
  echo "$1 has committed on $server_name, with $(grep -c ^ALERT "$1.log") alerts"
}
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

start_services "$here/ShortCheckout.java"
run_sql "CREATE ROLE checkout LOGIN; CREATE TABLE orders (id text); GRANT ALL ON orders TO checkout" || fail_harness psql
for name in standby-a standby-b; do
  run_database_program pg_basebackup "--pgdata=$WORK_DIRECTORY/postgresql/$name" --host=127.0.0.1 "--port=$DATABASE_PORT" \
    --username=postgres --checkpoint=fast --no-sync || fail_harness pg_basebackup
  touch "postgresql/$name/standby.signal"
done
server_name=primary
switch_server standby-a
place_order order-1
case ${CONTROL:-0}${TRIGGER:-second-standby} in
  0second-standby) place_order order-2; switch_server standby-b ;;
  0return) switch_server primary; place_order order-2; switch_server standby-a ;;
  *) place_order order-2; switch_server standby-a ;;
esac
place_order order-3

rows=$(run_sql "SELECT id FROM orders" | xargs)
echo "Expected: order-2 has a row, or the last instance alerts"
echo "Observed: the rows $rows, and $(grep -c ^ALERT order-3.log) alerts"
[[ $rows = *order-2* ]] || grep -q ^ALERT order-3.log
