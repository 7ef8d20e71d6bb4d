#!/usr/bin/env bash
# TRIGGER=parameter (the default): an earlier call sets a custom parameter with SET LOCAL.
# TRIGGER=type: an earlier call uses another schema's type of the same name. CONTROL=1 leaves the earlier call out.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-22600} CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=384m WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/../jdbc-reset-drops-custom-setting/database.sh"
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2
start_services "$here/TenantCheckout.java"
run_sql "CREATE ROLE checkout LOGIN" || fail_harness psql
for schema in north south; do
  run_sql "CREATE SCHEMA $schema AUTHORIZATION checkout; SET ROLE checkout; SET search_path = $schema; CREATE TYPE label AS ENUM ('gift');
    CREATE TABLE orders (id text, labels label[], currency text DEFAULT coalesce(current_setting('shop.currency', true), 'EUR'))" || fail_harness psql
done
case ${CONTROL:-0}${TRIGGER:-parameter} in
  0parameter) calls=("order-1:SET LOCAL search_path = south; SET LOCAL shop.currency = 'USD'") ;;
  0type) calls=("order-1:SET LOCAL search_path = north") ;;
  *) calls=() ;;
esac
run_application TenantCheckout "${calls[@]}" "order-2:SET LOCAL search_path = south" > application.log 2>&1
result=$(grep ^order-2 application.log) || fail_harness "$(tail -n 3 application.log)"
currency=$(run_sql "SELECT currency FROM south.orders WHERE id = 'order-2'")
echo "Expected: order-2 Committed, with the currency 'EUR'"
echo "Observed: $result, with the currency '$currency'"
[ "$currency" = EUR ]
