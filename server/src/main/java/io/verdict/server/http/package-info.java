/** A node's optional HTTP service: outcomes as JSON, metrics, probes and the status page. */
@NullMarked
package io.verdict.server.http;

import org.jspecify.annotations.NullMarked;
