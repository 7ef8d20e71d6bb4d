package io.verdict.server.kafka.fetch;

/** Sends the updates of the watches that one event loop serves. */
interface Watcher {
  void startWatch(PartitionWatch watch);

  /** Continues a watch whose last update was suspended. */
  void resumeWatch(PartitionWatch watch);

  void cancelWatch(PartitionWatch watch);
}
