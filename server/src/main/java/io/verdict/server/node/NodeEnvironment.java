package io.verdict.server.node;

import io.verdict.protocol.net.Network;
import io.verdict.runtime.Disk;
import io.verdict.runtime.KeyValueStore;
import io.verdict.runtime.Worker;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Everything through which a node reaches the world: real in a process, or simulated.
 *
 * @param stores keeps its files in {@code DataDirectory.STATE_DIRECTORY}
 * @param random used for the directory and incarnation ids
 * @param cpuNanos the CPU time of the process
 */
public record NodeEnvironment(
    Network network,
    Disk disk,
    Worker.Factory workers,
    KeyValueStore.Factory stores,
    RandomGenerator random,
    LongSupplier cpuNanos) {}
