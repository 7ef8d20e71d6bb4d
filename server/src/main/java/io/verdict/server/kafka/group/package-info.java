/**
 * Consumer groups and their offsets. Kafka's group state machine runs on the event loop of each led
 * partition of the offsets topic; "group id" alone means that partition's Raft group.
 */
@NullMarked
package io.verdict.server.kafka.group;

import org.jspecify.annotations.NullMarked;
