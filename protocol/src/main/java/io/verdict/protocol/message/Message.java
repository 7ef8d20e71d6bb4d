package io.verdict.protocol.message;

/** A message of the native protocol: a record in one of this package's sealed families. */
public interface Message {
  /** A message that is accepted from nodes only, never from clients. */
  interface NodeOnly extends Message {}
}
