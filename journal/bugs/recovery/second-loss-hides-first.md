# A second loss hid an unacknowledged first one

- **Found by:** a reviewer of [an earlier fix](delayed-resolution-aborts-lost-key.md), by reading.
- **Showed:** in the simulator, a second restore preceded the acknowledgement of the first. A key that was closed between them then aborted calls without a creation time, although the first restore may have lost its commit.
  And `loss show` named only the second interval, so the operator acknowledged a loss that nobody had reconciled, and its keys could commit again.
- **Cause:** a shard stored only that some loss was unacknowledged, and took it for the last.
- **Fix:** it stores the index of the earliest one. Keys closed since then wait, and the reported interval spans all losses since then.
- **Cost:** an unreleased snapshot format changes.
- **Test:** `LossDeclarationTest`: `keyClosedBetweenTwoLossesAbortsNoUndatedCallBeforeTheAcknowledgement`, `reportedIntervalCoversEveryUnacknowledgedLoss`.
