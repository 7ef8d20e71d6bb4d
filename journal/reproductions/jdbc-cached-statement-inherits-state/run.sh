#!/usr/bin/env bash
# A call executes a statement that earlier calls have prepared in another time zone. CONTROL=1 uses UTC for every call.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25300} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../jdbc-reset-drops-custom-setting/database.sh"
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2

start_services "$here/TenantCheckout.java"
run_sql "CREATE ROLE checkout LOGIN; CREATE TABLE orders (id text, due timestamptz); GRANT ALL ON orders TO checkout" || fail_harness psql
run_application TenantCheckout "$([ "${CONTROL:-0}" = 1 ] && echo UTC || echo Asia/Tokyo)" > application.log 2>&1
[ "$(grep -c Committed application.log)" = 7 ] || fail_harness "$(tail -n 3 application.log)"
due_time=$(run_sql "SELECT due AT TIME ZONE 'UTC' FROM orders WHERE id = 'order-7'")
echo "Expected: order-7 is due at 2027-02-01 00:00:00 UTC"
echo "Observed: $due_time UTC"
[ "$due_time" = "2027-02-01 00:00:00" ]
