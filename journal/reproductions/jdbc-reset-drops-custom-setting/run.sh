#!/usr/bin/env bash
# The data source sets a custom parameter on each new connection, and a column's default reads it.
# CONTROL=1 uses the built-in parameter application_name instead.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25300}
CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/database.sh"
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2

parameter=$([ "${CONTROL:-0}" = 1 ] && echo application_name || echo shop.tenant)
start_services "$here/TenantCheckout.java"
run_sql "CREATE ROLE checkout LOGIN; CREATE TABLE orders (id text, tenant text NOT NULL DEFAULT current_setting('$parameter'));
  GRANT ALL ON orders TO checkout" || fail_harness psql
run_application TenantCheckout "SET $parameter = 'acme'" > application.log 2>&1
grep -q 'order-3 Committed' application.log || fail_harness "$(tail -n 3 application.log)"

echo "Expected: three rows with tenant acme"
echo "Observed: $(run_sql "SELECT id || '=[' || tenant || ']' FROM orders ORDER BY id" | xargs)"
[ "$(run_sql "SELECT count(*) FROM orders WHERE tenant = 'acme'")" = 3 ]
