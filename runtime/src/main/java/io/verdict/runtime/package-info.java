/**
 * Access to the operating system, apart from the network: disks, worker threads, key-value stores
 * and process signals. Each interface has a real and a simulated implementation.
 */
@NullMarked
package io.verdict.runtime;

import org.jspecify.annotations.NullMarked;
