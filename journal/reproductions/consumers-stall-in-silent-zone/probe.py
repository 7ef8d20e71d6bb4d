"""Creates and writes the topics, runs librdkafka's consumers, and reports all consumers' delays."""
import collections
import os
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

BROKER_COUNT = 3 * int(os.environ["ZONE_SIZE"])
CONSUMER_COUNT = int(os.environ.get("CONSUMER_COUNT", 6))


def create_topics(bootstrap):
    admin = AdminClient({"bootstrap.servers": bootstrap})
    for _ in range(120):
        try:
            if len(admin.list_topics(timeout=1).brokers) == BROKER_COUNT:
                break
        except KafkaException:
            pass
        time.sleep(1)
    time.sleep(12)
    names = [f"topic{index}" for index in range(BROKER_COUNT)]
    for name in names:
        admin.create_topics([NewTopic(name, 1, 3)])[name].result()
    time.sleep(1)
    topics = admin.list_topics(timeout=10).topics
    for name in names:
        print(name, topics[name].partitions[0].replicas[0])


def check_leaders(bootstrap):
    topics = AdminClient({"bootstrap.servers": bootstrap}).list_topics(timeout=10).topics.values()
    sys.exit(any(partition.leader != partition.replicas[0] for topic in topics for partition in topic.partitions.values()))


def write_records(bootstrap, topics, value):
    producer = Producer({"bootstrap.servers": bootstrap, "message.timeout.ms": 0, "log_level": 0})
    for topic in topics.split(","):
        producer.produce(topic, value)
    sys.exit(producer.flush(20))


def run_consumer(name, config, topics, is_member, barrier):
    consumer = Consumer(config)
    if is_member:
        consumer.subscribe(topics)
    else:
        consumer.assign([TopicPartition(topic, 0, 0) for topic in topics])
    for value in (b"before", b"during"):
        remaining = set(topics)
        while remaining:
            record = consumer.poll(0.5)
            if record and record.value() == value:
                remaining.discard(record.topic())
        os.write(1, f"{value.decode()} {name} {int(time.time() * 1000)}\n".encode())
        if value == b"before":
            barrier.release()
    time.sleep(3600)


def run_consumers(bootstrap, topics, *paths):
    barrier = threading.Semaphore(0)
    for path in paths:
        settings = dict(line.strip().split("=") for line in open(path))
        for mode in ("assign", "classic"):
            name = f"{os.path.basename(path).split('.')[0]}/librdkafka-{mode}"
            for index in range(CONSUMER_COUNT):
                config = {"bootstrap.servers": bootstrap, "group.id": f"{name}-{index}",
                          "client.id": f"{name}-{index}", "auto.offset.reset": "earliest", **settings}
                arguments = (name, config, topics.split(","), mode == "classic", barrier)
                threading.Thread(target=run_consumer, args=arguments).start()
    for _ in range(len(paths) * 2 * CONSUMER_COUNT):
        barrier.acquire()
    os.write(1, b"ready\n")


def report_delays(start_millis, limit_seconds):
    counts, delays = collections.Counter(), collections.defaultdict(list)
    for fields in map(str.split, sys.stdin):
        if fields[0] == "before":
            counts[fields[1]] += 1
        elif fields[0] == "during":
            delays[fields[1]].append(round((int(fields[2]) - int(start_millis)) / 1000, 1))
    is_late = False
    for name, count in sorted(counts.items()):
        print(f"{name}: {count - len(delays[name])} of {count} stalled; seconds: {sorted(delays[name])}")
        is_late |= len(delays[name]) < count or max(delays[name]) > int(limit_seconds)
    sys.exit(int(is_late))


{"create": create_topics, "check": check_leaders, "write": write_records, "consume": run_consumers, "report": report_delays}[sys.argv[1]](*sys.argv[2:])
