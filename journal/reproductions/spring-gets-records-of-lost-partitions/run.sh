#!/usr/bin/env bash
# Eight transactional consumers with group.protocol=consumer keep exceeding max.poll.interval.ms. CONTROL=1 has no slow call.
# The same consumers must then process the remaining orders. GROUP_PROTOCOL selects another protocol.
set -u
here=$(cd "$(dirname "$0")" && pwd)
BASE_PORT=${BASE_PORT:-25100} HEAP_SIZE=384m CONTROLLER_COUNT=1 BROKER_COUNT=1 WORK_DIRECTORY=$(mktemp -d)
cd "$WORK_DIRECTORY" || exit 2
source "$here/../cluster.sh"
source "$here/../spring.sh"
order_count=4000
read_charges() { kcat -q -C -e -b "$BOOTSTRAP_SERVERS" -t charges | sort; }

compile_application "$here/OrderApplication.java"
start_cluster warm.up.enable=false > /dev/null || fail_harness "the cluster did not start"
create_topic orders 32
create_topic charges 1
seq -f 'order-%g' $order_count | sed 's/.*/&:&/' | kcat -P -K: -b "$BOOTSTRAP_SERVERS" -t orders || fail_harness kcat
[ "${CONTROL:-0}" = 1 ] || touch slow
start_application -Dspring.kafka.consumer.max-poll-records=1 -Dspring.kafka.consumer.properties.max.poll.interval.ms=1500 \
  "-Dspring.kafka.consumer.properties.group.protocol=${GROUP_PROTOCOL:-consumer}"
sleep "${DURATION_SECONDS:-90}"
rm -f slow
for _ in $(seq 120); do [ "$(read_charges | uniq | wc -l)" = $order_count ] && break; sleep 1; done

unowned_count=$(grep -c ^UNOWNED application.log)
echo "Expected: $order_count charges of $order_count orders, and no record of a lost partition"
echo "Observed: $(read_charges | wc -l) charges of $(read_charges | uniq | wc -l) orders, and $unowned_count such records" \
  "after $(grep -c 'poll timeout has expired' application.log) poll timeouts"
diff <(read_charges) <(seq -f 'order-%g' $order_count | sort) | grep '^[<>]' | head -n 3
[ "$unowned_count" = 0 ] && [ "$(read_charges)" = "$(seq -f 'order-%g' $order_count | sort)" ]
