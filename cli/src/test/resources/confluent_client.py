"""Drives confluent-kafka for ExternalClientsIT: COMMAND BOOTSTRAP_SERVERS TOPIC [ARGUMENT...]."""

import sys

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


def init_transactions(servers, transactional_id):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": transactional_id})
    try:
        producer.init_transactions(TIMEOUT_SECONDS)
    except KafkaException as failure:
        print(f"fatal={failure.args[0].fatal()} {failure.args[0].str()}")


COMMANDS = {
    "consume": consume_to_end,
    "group": consume_in_group,
    "produce": produce_value,
    "init": init_transactions,
}
COMMANDS[sys.argv[1]](*sys.argv[2:])
