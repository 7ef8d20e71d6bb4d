package io.verdict.server.broker;

/** One epoch of one producer. */
record ProducerEpoch(long producerId, int epoch) {}
