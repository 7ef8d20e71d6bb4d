package io.verdict.server.broker;

import io.verdict.protocol.net.EventLoop;
import java.util.function.Consumer;

/** What the partitions of one event loop share. */
record BrokerContext(
    EventLoop loop,
    BrokerConfig config,
    ProducerRegistry producers,
    TransactionMonitor monitor,
    Consumer<Partition> changeSink,
    Consumer<PartitionLeader> markerSink) {}
