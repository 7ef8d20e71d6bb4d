package io.verdict.bench.fault;

import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.codec.Codec;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Map;

/**
 * The main class of a process that flushes one transaction, prints its handle and never ends it. It
 * exits when its standard input closes.
 */
public final class HangingProducer {
  static final Codec<Launch> LAUNCH_CODEC = Codec.of(Launch.class);

  /** The start of the process's standard input, after its length. */
  public record Launch(
      Map<String, String> workloadEntries,
      String bootstrapServers,
      long runId,
      String transactionalId,
      long checkoutId,
      int partitionCount) {}

  private HangingProducer() {}

  public static void main(String[] arguments) throws IOException {
    DataInputStream input = new DataInputStream(System.in);
    Launch launch = LAUNCH_CODEC.decode(input.readNBytes(input.readInt()));
    Workload workload = Workload.parse(launch.workloadEntries());
    Payloads payloads = new Payloads(workload, launch.runId());
    VerdictProducer<byte[], byte[]> producer =
        HangingTransactions.openProducer(
            workload, launch.bootstrapServers(), launch.transactionalId());
    Transaction transaction = producer.beginTransaction();
    payloads
        .createPartitionRecords(launch.checkoutId(), launch.partitionCount())
        .forEach(record -> producer.sendRecord(transaction, record));
    producer.flushTransaction(transaction);
    System.out.println(transaction.getHandle());
    input.readAllBytes();
    System.exit(0);
  }
}
