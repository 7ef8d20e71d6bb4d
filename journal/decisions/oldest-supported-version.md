# Version 3 is the oldest that a node speaks

## Problem

Release 0.3.0 had 91 uses of the versions 1 to 3 in 59 files. Each was a second behavior, which only a few scripted tests ran, and each redesign would have had to keep it.
One was wrong: a forwarded request always counted as wire version 1, so a current client could get `UNKNOWN_PRODUCER` in place of `OUTCOME_LOST`.

But 0.3.0 can run at cluster version 1 or 2, and the data and backups of 0.1 and 0.2 must still open.

## Options

| Option | Result |
|---|---|
| Keep the branches for cluster versions, and delete those for wire versions | It keeps half of the code, for a state that lasts milliseconds after an upgrade. |
| Convert old directories with a tool | Nothing needs conversion: every old entry and snapshot has a decoder, which must stay for retained segments anyway. |
| Hold every component until the metadata shows version 3 | A broker stores no metadata, and a shard must answer without a metadata quorum. |
| Refuse connections from 0.3.0 while the local metadata is below version 3 | A controller that replays an old log passes through those versions, and could then never catch up. |
| **Always write version 3, and check the running controllers before the start** | Chosen. |

The handshake rejects wire versions 1 and 2, so every peer decodes version 3. That is what makes the writes safe, and it depends on no check or timeout. The first
metadata leader logs version 3 without waiting for absent nodes.

`UpgradeCheck` protects the other nodes of a running cluster: those of 0.3.0 would pass entries of version 3 on to those of 0.2. It runs before the data directory is read, and the process exits with the next step.
It passes as soon as one controller has wire version 4, one reports cluster version 3, or a majority is absent, so a usual start waits for one handshake.
If nodes of 0.3.0 at version 2 start after the check, the two releases run as 0.3.0's nodes do while the version rises, but the way back to 0.2 is lost.

## What stays

- The decoders of all stored records, `LegacyEpochs`, and the handling of Kafka producers that the state log does not track, since 0.3.0 can have such producers at version 3.
- `GetTransactionStatus`, which 0.3.0's admin client sends until it has metadata.
- `RequestForwarder`, which current resolutions use.
- `MetadataDelta.limitToVersion`, which hides the changes of later versions from 0.3.0's clients.

## What the deletion showed

- `NativeFuzzIT` offered only wire version 1 and ignored the answer, so it would have kept passing with every connection rejected. It now offers the supported range.
- `ScriptedProducer` was of wire version 1, which turned deferral off in most partition tests without saying so. Three tests depend on that, and now disable it.

## The archives

`ReleasedDataIT -Dwrite.release=0.3.0` wrote `0.3.0.zip` and `0.3.0-backup.zip` in a checkout of b5d44df6, into which only the test's writer was copied. `0.2.0-backup.zip` is `backup create` of 0.2.0 on
`0.2.0.zip`, after a start and a stop. For `0.3.0-recovered.zip`, 0.3.0 lost two controllers and two brokers of `0.3.0.zip`, ran `recover --accept-data-loss`, and acknowledged the loss.
Release 0.1 had no backup command.
