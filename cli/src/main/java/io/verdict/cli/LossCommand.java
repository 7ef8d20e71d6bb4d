package io.verdict.cli;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.LostInterval;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code verdict loss}. */
@Command(name = "loss", description = "Show or acknowledge the loss of a restore or a recovery.")
final class LossCommand {
  /** The id and the interval are null unless a loss needs an acknowledgement. */
  record Report(boolean needsAcknowledgement, @Nullable String id, @Nullable String lostInterval) {}

  @Command(name = "show", description = "Show the loss that needs an acknowledgement, if any.")
  void showLoss(@Mixin ClientOptions client, @Mixin OutputOptions output) throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      printLoss(new ToolRequests(admin).getLoss(), "No loss needs an acknowledgement.", output);
    }
  }

  @Command(
      name = "acknowledge",
      description =
          "Admit unstored keys without a creation time again. A key whose commit was lost can then commit a second time.")
  int acknowledgeLoss(
      @Parameters(paramLabel = "ID", description = "The id that `verdict loss show` prints.")
          String id,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      ToolRequests requests = new ToolRequests(admin);
      ClusterLoss loss = requests.getLoss();
      if (!loss.getId().equalsIgnoreCase(id.strip())) {
        throw new IllegalArgumentException(
            "'%s' is not the id of the latest loss; run `verdict loss show`"
                .formatted(PastedText.formatVisibly(id)));
      }
      ClusterLoss remaining = requests.acknowledgeLoss(loss);
      printLoss(remaining, "Acknowledged the loss %s.".formatted(loss.getId()), output);
      return remaining.needsAcknowledgement() ? ExitCode.ERROR : ExitCode.SUCCESS;
    }
  }

  private static void printLoss(ClusterLoss loss, String acknowledgedText, OutputOptions output)
      throws IOException {
    LostInterval interval = loss.getUnacknowledgedInterval();
    if (interval == null) {
      output.printReport(new Report(false, null, null), () -> acknowledgedText);
    } else {
      output.printReport(new Report(true, loss.getId(), interval.toString()), loss::describeLoss);
    }
  }
}
