package io.verdict.runtime;

import java.io.IOException;

/**
 * A background thread for blocking I/O. Tasks run one at a time, in submission order, and report
 * results with {@code EventLoop.execute}. An exception that escapes a task halts the node.
 */
public interface Worker {
  /** Queues {@code task}. May be called from any thread. */
  void submit(Task task);

  /** Delays the next task by about {@code nanos}, to save work. Only a task may call it. */
  default void pauseFor(long nanos) {}

  /** Blocking work. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  /** Creates the workers of one node. */
  @FunctionalInterface
  interface Factory {
    Worker createWorker(String name);
  }
}
