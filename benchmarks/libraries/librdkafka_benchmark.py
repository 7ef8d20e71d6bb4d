"""Times serial three-topic transactions with default properties: BOOTSTRAP_SERVERS VARIANT SECONDS."""

import statistics
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition


def run_transaction(producer, group_metadata, kind, number):
    producer.begin_transaction()
    for topic in ["orders", "stock", "audit"]:
        producer.produce(topic, key=f"order-{number}", value="x" * 256)
    if kind == "with offsets":
        producer.send_offsets_to_transaction([TopicPartition("orders", 0, number)], group_metadata)
    if kind == "aborted":
        producer.flush()
        producer.abort_transaction()
    else:
        producer.commit_transaction()


def main(servers, seconds):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": "benchmark"})
    producer.init_transactions()
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "benchmark"})
    summaries = {}
    # The first pass is the warm-up.
    for kind in ["committed", "with offsets", "aborted"] * 2:
        latencies = []
        deadline = time.monotonic() + seconds / 3
        while (start := time.monotonic()) < deadline or len(latencies) < 2:
            run_transaction(producer, consumer.consumer_group_metadata(), kind, len(latencies))
            latencies.append((time.monotonic() - start) * 1000)
        percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
        summaries[kind] = f"{kind}: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"
    print("; ".join(summaries.values()))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[3]))
