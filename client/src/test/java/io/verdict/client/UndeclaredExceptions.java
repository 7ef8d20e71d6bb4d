package io.verdict.client;

import java.io.IOException;

/** Throws as Kotlin and Scala code can. */
public final class UndeclaredExceptions {
  private UndeclaredExceptions() {}

  @SuppressWarnings("unchecked")
  public static <E extends Exception> void throwIoException() throws E {
    throw (E) new IOException("Injected");
  }
}
