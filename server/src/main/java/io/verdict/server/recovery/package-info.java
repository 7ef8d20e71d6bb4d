/**
 * Continues a cluster after groups have lost a majority of their disks. All nodes are stopped. Each
 * one is inspected, a pure function makes a plan, each node stores it, and a fence then separates
 * the new generation from the old one.
 */
@NullMarked
package io.verdict.server.recovery;

import org.jspecify.annotations.NullMarked;
