package io.verdict.protocol.codec;

/** A type that is encoded through a serialization proxy, so its structure is not its format. */
public interface Proxied {
  /** An override must declare the proxy's record as its return type. */
  Proxy createProxy();

  /** The record that {@link Codec} encodes in place of a value. */
  interface Proxy {
    Proxied resolveValue();
  }
}
