"""Drives confluent-kafka for the tests: COMMAND BOOTSTRAP_SERVERS TOPIC [ARGUMENT...]."""

import itertools
import os
import sys
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

TIMEOUT_SECONDS = 60


def consume_to_end(servers, topic, isolation_level, offset, fetch_bytes):
    consumer = Consumer({
        "bootstrap.servers": servers,
        "group.id": "unused",
        "enable.auto.commit": False,
        "enable.partition.eof": True,
        "check.crcs": True,
        "fetch.wait.max.ms": 50,
        "isolation.level": isolation_level,
        "max.partition.fetch.bytes": int(fetch_bytes),
    })
    consumer.assign([TopicPartition(topic, 0, int(offset))])
    while True:
        message = consumer.poll(TIMEOUT_SECONDS)
        if message is None:
            sys.exit(f"No message within {TIMEOUT_SECONDS} s")
        if message.error() is None:
            print(message.value().decode())
        elif message.error().code() == KafkaError._PARTITION_EOF:
            break
        else:
            raise KafkaException(message.error())
    _, end_offset = consumer.get_watermark_offsets(TopicPartition(topic, 0), TIMEOUT_SECONDS)
    if message.offset() != end_offset:
        sys.exit(f"Stopped at offset {message.offset()}, expected {end_offset}")
    consumer.close()


def consume_in_group(servers, topic, group_id, isolation_level, fetch_bytes, protocol):
    """Consumes until the group's committed offset is the end offset."""
    consumer = Consumer({
        "bootstrap.servers": servers,
        "group.id": group_id,
        "group.protocol": protocol,
        "auto.commit.interval.ms": 100,
        "fetch.wait.max.ms": 50,
        "isolation.level": isolation_level,
        "max.partition.fetch.bytes": int(fetch_bytes),
    })
    consumer.subscribe([topic])
    partition = TopicPartition(topic, 0)
    _, end_offset = consumer.get_watermark_offsets(partition, TIMEOUT_SECONDS)
    while consumer.committed([partition], TIMEOUT_SECONDS)[0].offset != end_offset:
        message = consumer.poll(0.1)
        if message is not None and message.error() is not None:
            raise KafkaException(message.error())
        if message is not None:
            print(message.value().decode())
    consumer.close()


def produce_value(servers, topic, codec, value):
    producer = Producer(
        {"bootstrap.servers": servers, "enable.idempotence": True, "compression.type": codec})
    errors = []
    producer.produce(topic, value, on_delivery=lambda error, _: errors.append(error))
    producer.flush(TIMEOUT_SECONDS)
    if errors != [None]:
        sys.exit(f"Delivery reports: {errors}")


def produce_after_refusal(servers, topic, is_gapless):
    """Prints whether the producer continues after a record that exceeds the topic's limit."""
    producer = Producer({
        "bootstrap.servers": servers,
        "enable.idempotence": True,
        "enable.gapless.guarantee": is_gapless,
        "message.timeout.ms": 0,
        "message.max.bytes": 4 << 20,
    })
    try:
        for value in ("a" * (2 << 20), "next"):
            producer.produce(topic, value)
            producer.flush(TIMEOUT_SECONDS)
        print("continued")
    except (KafkaException, SystemError) as failure:
        print((failure.__cause__ or failure).args[0].name())


def write_transactions(servers, topic, stop_file):
    """Writes each number to three partitions and prints its outcome, until stop_file exists."""
    producer = None
    for number in itertools.count():
        if os.path.exists(stop_file):
            return
        if producer is None:
            producer = Producer({"bootstrap.servers": servers, "transactional.id": topic})
            producer.init_transactions(TIMEOUT_SECONDS)
        outcome = write_transaction(producer, topic, number)
        print(f"{outcome} n{number}", flush=True)
        if outcome == "UNKNOWN":
            producer = None


def write_transaction(producer, topic, number):
    try:
        producer.begin_transaction()
        for partition in range(3):
            producer.produce(topic, f"n{number}", partition=partition)
        if number % 10 != 9:
            producer.commit_transaction()
            return "COMMITTED"
        producer.flush()
    except KafkaException as failure:
        print(failure, file=sys.stderr)
    try:
        producer.abort_transaction()
        return "ABORTED"
    except KafkaException as failure:
        print(failure, file=sys.stderr)
        return "UNKNOWN"


def recover_from_errors(servers, topic):
    """Prints the errors of a transaction that timed out, and of one that was fenced."""
    settings = {"bootstrap.servers": servers, "transactional.id": topic}
    first = Producer({**settings, "transaction.timeout.ms": 3000})
    first.init_transactions(TIMEOUT_SECONDS)
    begin_transaction(first, topic, "expired")
    consumer = Consumer({"bootstrap.servers": servers, "group.id": "unused"})
    while consumer.get_watermark_offsets(TopicPartition(topic, 0), TIMEOUT_SECONDS)[1] == 0:
        time.sleep(0.1)
    print_error(first.commit_transaction)
    first.abort_transaction(TIMEOUT_SECONDS)
    begin_transaction(first, topic, "recovered")
    first.commit_transaction(TIMEOUT_SECONDS)

    begin_transaction(first, topic, "fenced")
    second = Producer(settings)
    second.init_transactions(TIMEOUT_SECONDS)
    print_error(first.commit_transaction)
    print_error(first.abort_transaction)
    begin_transaction(second, topic, "replacement")
    second.commit_transaction(TIMEOUT_SECONDS)


def begin_transaction(producer, topic, value):
    producer.begin_transaction()
    producer.produce(topic, value)
    producer.flush(TIMEOUT_SECONDS)


def print_error(function):
    try:
        function(TIMEOUT_SECONDS)
    except KafkaException as failure:
        error = failure.args[0]
        print(f"{error.name()} abortable={error.txn_requires_abort()} fatal={error.fatal()}")


COMMANDS = {
    "consume": consume_to_end,
    "group": consume_in_group,
    "produce": produce_value,
    "refusal": produce_after_refusal,
    "transactions": write_transactions,
    "recover": recover_from_errors,
}
COMMANDS[sys.argv[1]](*sys.argv[2:])
