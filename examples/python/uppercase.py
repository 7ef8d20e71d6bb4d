"""Copies a topic in upper case, exactly once: BOOTSTRAP_SERVERS INPUT_TOPIC OUTPUT_TOPIC.

It needs confluent-kafka 2.0 or later. After a fatal error it exits, and is safe to restart.
"""

import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def call_with_retries(function, *arguments):
    while True:
        try:
            return function(*arguments)
        except KafkaException as failure:
            if failure.args[0].txn_requires_abort() or not failure.args[0].retriable():
                raise


def copy_until_abort(consumer, producer, output_topic):
    while True:
        messages = [message for message in consumer.consume(100, timeout=0.1) if not message.error()]
        if not messages:
            continue
        # Must identify the membership that polled, so it is read before the transform.
        group_metadata = consumer.consumer_group_metadata()
        producer.begin_transaction()
        try:
            for message in messages:
                value = None if message.value() is None else message.value().upper()
                producer.produce(output_topic, key=message.key(), value=value)
            next_offsets = {message.partition(): message.offset() + 1 for message in messages}
            offsets = [TopicPartition(messages[0].topic(), *entry) for entry in next_offsets.items()]
            call_with_retries(producer.send_offsets_to_transaction, offsets, group_metadata)
            call_with_retries(producer.commit_transaction)
        except KafkaException as failure:
            print(f"Aborting: {failure}", file=sys.stderr)
            # Raises if the error was fatal, in which case the transaction may have committed.
            call_with_retries(producer.abort_transaction)
            return


def main(servers, input_topic, output_topic):
    producer = Producer({"bootstrap.servers": servers, "transactional.id": "uppercase-1"})
    call_with_retries(producer.init_transactions)
    while True:
        # A new consumer starts at the committed offsets, and so repeats an aborted transaction's input.
        consumer = Consumer({
            "bootstrap.servers": servers,
            "group.id": "uppercase",
            "enable.auto.commit": False,
            "auto.offset.reset": "earliest",
            "session.timeout.ms": 10_000,
        })
        try:
            consumer.subscribe([input_topic])
            copy_until_abort(consumer, producer, output_topic)
        finally:
            consumer.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
