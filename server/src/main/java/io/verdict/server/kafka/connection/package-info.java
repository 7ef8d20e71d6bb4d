/**
 * Connections: decoding, authentication, authorization, and the dispatch to the handler of an API.
 */
@NullMarked
package io.verdict.server.kafka.connection;

import org.jspecify.annotations.NullMarked;
