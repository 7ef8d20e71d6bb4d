import io.verdict.client.Committed;
import io.verdict.client.VerdictProducer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Prints the handles of commits between a command and a crash. Arguments: servers, the command, the nodes' process ids. */
public class LastCommits {
  public static void main(String[] arguments) throws Exception {
    var nodes = List.of(arguments).subList(2, arguments.length).stream().map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow()).toList();
    var producer = VerdictProducer.open(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    for (int round = 0; round < 50; round++) {
      commitOrders(producer, "early-" + round);
    }
    new ProcessBuilder("sh", "-c", arguments[1]).start().waitFor();
    List<Committed> commits = commitOrders(producer, "last");
    nodes.forEach(ProcessHandle::destroyForcibly);
    commits.forEach(commit -> System.out.println(commit.handle()));
    System.exit(0);
  }

  static List<Committed> commitOrders(VerdictProducer<String, String> producer, String prefix) {
    var outcomes = IntStream.range(0, 20).mapToObj(index -> producer.commitRecordsAsync(prefix + "-" + index, List.of(new ProducerRecord<>("orders", "order")))).toList();
    return outcomes.stream().map(outcome -> (Committed) outcome.join()).toList();
  }
}
