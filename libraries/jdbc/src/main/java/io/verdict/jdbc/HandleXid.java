package io.verdict.jdbc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.verdict.protocol.transaction.TransactionHandle;
import java.util.Arrays;
import java.util.Optional;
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
    if (xid.getFormatId() != FORMAT_ID) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          TransactionHandle.parse(
              new String(xid.getBranchQualifier(), US_ASCII)
                  + new String(xid.getGlobalTransactionId(), US_ASCII)));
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
