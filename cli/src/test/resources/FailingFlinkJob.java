import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Writes the numbers below RECORD_COUNT through the exactly-once sink, with its default timeout.
 * Without CHECKPOINT, it fails once at each {@link FailurePoint}, and the last failure halts the
 * JVM. With it, it continues in one subtask instead of two.
 *
 * <p>Arguments: BOOTSTRAP_SERVERS NAMING_STRATEGY RECORD_COUNT CHECKPOINT_DIRECTORY [CHECKPOINT].
 * The topic has the name of the strategy.
 */
public class FailingFlinkJob {
  enum FailurePoint {
    BEFORE_COMMIT,
    DURING_CHECKPOINT,
    AFTER_COMMIT,
    HALT_BEFORE_COMMIT
  }

  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    boolean isRestored = arguments.length > 4;
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", isRestored ? "0" : "3",
                "restart-strategy.fixed-delay.delay", "10 ms",
                "execution.checkpointing.interval", "300 ms",
                "execution.checkpointing.min-pause", "300 ms",
                "execution.checkpointing.dir", Path.of(arguments[3]).toUri().toString(),
                "jobmanager.bind-host", "127.0.0.1",
                "rest.bind-address", "127.0.0.1",
                "rest.bind-port", "0"));
    if (isRestored) {
      configuration.setString("execution.state-recovery.path", arguments[4]);
    }
    var environment =
        StreamExecutionEnvironment.createLocalEnvironment(isRestored ? 1 : 2, configuration);
    environment
        .fromSequence(0, Long.parseLong(arguments[2]) - 1)
        .map(new FailureInjector(arguments[3], !isRestored))
        .sinkTo(
            KafkaSink.<String>builder()
                .setBootstrapServers(arguments[0])
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.builder()
                        .setTopic(topic)
                        .setKeySerializationSchema(new SimpleStringSchema())
                        .setValueSerializationSchema(new SimpleStringSchema())
                        .build())
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(topic)
                .setTransactionNamingStrategy(TransactionNamingStrategy.valueOf(arguments[1]))
                .build());
    environment.execute();
  }

  /** Shares a thread with the sink, which therefore cannot commit while this function blocks. */
  static final class FailureInjector extends RichMapFunction<Long, String>
      implements CheckpointedFunction, CheckpointListener {
    private static final int MIN_RECORDS_PER_ATTEMPT = 100;

    private final String checkpointDirectory;
    private final boolean isEnabled;
    private FailurePoint failurePoint;
    private int recordCount;
    private long failingCheckpointId = -1;

    FailureInjector(String checkpointDirectory, boolean isEnabled) {
      this.checkpointDirectory = checkpointDirectory;
      this.isEnabled = isEnabled;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {
      failurePoint = FailurePoint.values()[getRuntimeContext().getTaskInfo().getAttemptNumber()];
    }

    @Override
    public String map(Long value) throws InterruptedException {
      if (isEnabled) {
        recordCount++;
        Thread.sleep(5);
      }
      if (failingCheckpointId >= 0 && failurePoint != FailurePoint.AFTER_COMMIT) {
        Path checkpoint = waitForCheckpoint();
        if (failurePoint == FailurePoint.HALT_BEFORE_COMMIT) {
          System.out.println("Halted at " + checkpoint);
          Runtime.getRuntime().halt(0);
        }
        throw createFailure();
      }
      return value.toString();
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws InterruptedException {
      if (recordCount < MIN_RECORDS_PER_ATTEMPT
          || getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() > 0) {
        return;
      }
      failingCheckpointId = context.getCheckpointId();
      if (failurePoint == FailurePoint.DURING_CHECKPOINT) {
        // Meanwhile the other subtask opens a second transaction, and recovery must abort both.
        Thread.sleep(1_000);
        throw createFailure();
      }
    }

    /** The sink is notified first, so recovery repeats its commit. */
    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (failurePoint == FailurePoint.AFTER_COMMIT && checkpointId == failingCheckpointId) {
        throw createFailure();
      }
    }

    private Path waitForCheckpoint() throws InterruptedException {
      String jobId = getRuntimeContext().getJobInfo().getJobId().toString();
      Path checkpoint = Path.of(checkpointDirectory, jobId, "chk-" + failingCheckpointId);
      while (!Files.exists(checkpoint.resolve("_metadata"))) {
        Thread.sleep(10);
      }
      return checkpoint;
    }

    private RuntimeException createFailure() {
      System.out.println("Injected " + failurePoint);
      return new IllegalStateException("failurePoint=" + failurePoint);
    }
  }
}
