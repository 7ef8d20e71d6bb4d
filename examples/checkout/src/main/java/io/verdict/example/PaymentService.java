package io.verdict.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;

/** A payment service that is not idempotent: every request adds a charge to its ledger. */
public final class PaymentService {
  private PaymentService() {}

  /** Arguments: port, ledger file. */
  public static void main(String[] arguments) throws IOException {
    FileOutputStream ledger = new FileOutputStream(arguments[1], true);
    Http.startServer(
        Integer.parseInt(arguments[0]),
        orderId -> {
          ledger.write((orderId + "\n").getBytes(UTF_8));
          return Http.OK;
        });
  }
}
