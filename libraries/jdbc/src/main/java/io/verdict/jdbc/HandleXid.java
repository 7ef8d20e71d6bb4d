package io.verdict.jdbc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.verdict.protocol.transaction.TransactionHandle;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Supplier;
import javax.transaction.xa.Xid;

/**
 * Names a database transaction by the attempt that decides it. With the idempotency key instead, a
 * duplicate's rows would commit too. The handle's text is the branch qualifier followed by the
 * global id, which has room for only 64 bytes.
 */
record HandleXid(TransactionHandle handle) implements Xid {
  private static final int FORMAT_ID = 0x56524454; // "VRDT"
  private static final int QUALIFIER_LENGTH = "txn1-".length();

  /** Returns nothing for the XID of another transaction manager. */
  static Optional<TransactionHandle> parseHandle(Xid xid) {
    return xid.getFormatId() == FORMAT_ID
        ? parseText(() -> joinParts(xid.getBranchQualifier(), xid.getGlobalTransactionId()))
        : Optional.empty();
  }

  /** PostgreSQL's driver joins the format id, the global id and the qualifier, both in Base64. */
  static Optional<TransactionHandle> parsePostgresqlId(String preparedId) {
    String[] parts = preparedId.split("_", -1);
    Base64.Decoder decoder = Base64.getDecoder();
    return parts.length == 3 && parts[0].equals(Integer.toString(FORMAT_ID))
        ? parseText(() -> joinParts(decoder.decode(parts[2]), decoder.decode(parts[1])))
        : Optional.empty();
  }

  private static String joinParts(byte[] qualifier, byte[] globalId) {
    return new String(qualifier, US_ASCII) + new String(globalId, US_ASCII);
  }

  private static Optional<TransactionHandle> parseText(Supplier<String> text) {
    try {
      return Optional.of(TransactionHandle.parse(text.get()));
    } catch (IllegalArgumentException otherFormat) {
      return Optional.empty();
    }
  }

  @Override
  public int getFormatId() {
    return FORMAT_ID;
  }

  @Override
  public byte[] getGlobalTransactionId() {
    return handle.toString().substring(QUALIFIER_LENGTH).getBytes(US_ASCII);
  }

  @Override
  public byte[] getBranchQualifier() {
    return Arrays.copyOf(handle.toString().getBytes(US_ASCII), QUALIFIER_LENGTH);
  }
}
