#!/usr/bin/env bash
# The path to the store carries 250 kB/s per connection, and never stalls. CONTROL=1 makes it 2 MB/s. Needs kcat.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-21200}
CONTROLLER_COUNT=1 BROKER_COUNT=1 HEAP_SIZE=${HEAP_SIZE:-384m}
WORK_DIRECTORY=$(mktemp -d)
source "$here/../cluster.sh"
source "$here/store.sh"
trap clean_up EXIT
cd "$WORK_DIRECTORY" || exit 2

bytes_per_second=${BYTES_PER_SECOND:-250000}
[ "${CONTROL:-0}" = 1 ] && bytes_per_second=2000000
start_services "$here/relay.py" "$bytes_per_second"
head -c 5000000 /dev/urandom | base64 -w 10000 | kcat -b "$BOOTSTRAP_SERVERS" -P -t orders || fail_harness kcat

echo "Expected: backup create stores 7 MB at $bytes_per_second bytes/s"
SECONDS=0
timeout 150 "$VERDICT" backup create "${PROXY_OPTIONS[@]}" --bootstrap-server "$BOOTSTRAP_SERVERS" > create.log 2>&1
exit_code=$?
echo "Observed: exit code $exit_code after $SECONDS s: $(tail -n 1 create.log)"
[ "$exit_code" = 0 ] && exit 0
grep -qE 'no progress|timed out' create.log && exit 1
exit 2
