package benchmarks.libraries;

import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates the checkout's topics on either system. Its argument is the bootstrap servers. */
public final class CreateTopics {
  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      admin
          .createTopics(
              Stream.of("orders", "stock", "audit")
                  .map(name -> new NewTopic(name, 24, (short) 3))
                  .toList())
          .all()
          .get();
    }
  }
}
