/**
 * The metadata log's state machine, broker liveness, replica placement and the appointment of
 * partition leaders, together with the broker's side of these protocols.
 */
@NullMarked
package io.verdict.server.controller;

import org.jspecify.annotations.NullMarked;
