package io.verdict.server.backup.copy;

import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.call.Steps;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the directories of a chain in turn, beside the rounds of copying, and marks a chain that
 * has lost an object as damaged. It is confined to the archive's event loop.
 */
final class ChainScrubber {
  private final AsyncArchive archive;
  private final Consumer<String> onFailure;
  private CompletableFuture<?> check = Steps.completeNow();
  private @Nullable Long nextDirectoryNumber;

  ChainScrubber(AsyncArchive archive, Consumer<String> onFailure) {
    this.archive = archive;
    this.onFailure = onFailure;
  }

  /**
   * Does nothing while a check runs. {@code randomBits} select the first directory, so that an
   * archiver that often restarts reaches all of them.
   */
  void checkNextDirectory(int chain, long randomBits) {
    if (!check.isDone()) {
      return;
    }

    long selector = nextDirectoryNumber == null ? randomBits : nextDirectoryNumber;
    check =
        archive
            .submitCall(
                blocking -> {
                  Manifest last = blocking.findLastManifest(chain);
                  if (last == null) {
                    return new Result(0, /* isIntact= */ true);
                  }
                  long number = Math.floorMod(selector, Archive.countDirectories(last.id()));
                  boolean isIntact = blocking.hasAllObjects(last.id(), number);
                  if (!isIntact) {
                    blocking.markDamaged(chain);
                  }
                  return new Result(number, isIntact);
                })
            .whenComplete(
                (result, failure) -> {
                  if (failure != null) {
                    onFailure.accept("Cannot check chain %d: %s".formatted(chain, failure));
                    return;
                  }
                  nextDirectoryNumber = result.directoryNumber() + 1;
                  if (!result.isIntact()) {
                    onFailure.accept(
                        "Chain %d has lost an object, so a new chain begins".formatted(chain));
                  }
                });
  }

  private record Result(long directoryNumber, boolean isIntact) {}
}
