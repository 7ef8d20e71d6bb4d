package io.verdict.protocol.codec;

/**
 * The superclass of the classes that {@link RecordCoderGenerator} defines. Those belong to their
 * records' packages, which is the only reason why this class and the types that it uses are public.
 */
public abstract class RecordCoder {
  /** Those of the components that the generated code does not encode itself. */
  protected final Format[] formats;

  protected RecordCoder(Format[] formats) {
    this.formats = formats;
  }

  protected abstract void writeComponents(ByteWriter writer, Object value);

  protected abstract Object readComponents(ByteReader reader);
}
