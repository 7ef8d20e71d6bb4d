# An offset commit is stored or it fails

## Problem

Release 0.3.0 refused a commit that might be delayed with a retriable error, so that the repetition would prove that its caller still waited.
librdkafka retries in the background, behind later commits. The broker therefore guessed which request was a retry, by its hash and three
time windows, and acknowledged some commits without a write. A deliberate rewind could match a retry, and
[succeed unstored](../bugs/groups/synchronous-rewind-matched-as-retry.md). About ten fixes added 365 lines to that guess.

## Options

| Option | Result |
|---|---|
| Apply every commit in arrival order, as Kafka does | 300 queued commits undid a later transaction in 20 of 20 runs on Kafka 4.4 |
| That, with a floor at the member's own transaction and an order by arrival (a 73-line prototype) | No unstored success. But every delayed commit could undo a later plain one, a commit without a membership could undo a transaction, and no Java member could rewind |
| Admit every commit that advances the offset | A delayed commit undoes a rewind, which skips records |
| Keep the retriable refusal, but never give it to librdkafka | Chosen |

## Decision

- Clients that retry in the caller's thread keep the retriable refusal, which needs no guess.
- librdkafka's commit waits for its connection's close, and a refusal is the permanent `POLICY_VIOLATION`. So the broker causes no retry that it would have to recognize.
- A commit whose caller still waits is concurrent with other connections' commits, so it may overwrite them. That replaces reservations and
  superseding. Only a *barrier* refuses it: a transaction's write, or the commit of a new connection, whose client may have abandoned the waiting one.
- The wait counts from the arrival. Queued commits then wait together, and a heartbeat behind them waits for 500 ms at most. librdkafka's special heartbeat interval is deleted.
- librdkafka also retries after a disconnection or a failover, which no refusal caused. `TransactionFloors` stores the member and the offset of the latest
  transaction in a tagged field, which release 0.3.0 ignores, and refuses that member's lower commits.
- After a pause of the broker, the arrival time proves nothing about an admin client, which may stay connected after its timeout. The first version therefore refused
  every librdkafka commit that conflicted then. On overloaded brokers, 2 of 44 ordinary commits of a member failed, so members are now exempt.

## What cannot be kept

A librdkafka member's abandoned commit whose close arrives over 500 ms late equals a new commit. Refusing it retriably needs the guess, and refusing it permanently
would fail the first ordinary commit after each transaction. So it is refused only if it is below a later transaction's offset, or if a later transaction has lowered the stored offset.
It can undo a later plain commit. librdkafka's own retry of that commit, on its next connection, always could.

One case with a transaction remains: 40 is stored, a commit of 100 is delayed, and a transaction commits 50. The broker receives the same requests as from a member that
commits 40, 50 in a transaction, and then 100, which must succeed. These attempts to separate the two failed on paper:

| Attempt | Why it fails |
|---|---|
| Refuse retriably, now that floors protect against lower retries | The retry comes behind later work, where it again replaces a rewind, and it now also lowers later plain commits |
| Wait for the member's next heartbeat on that connection | The heartbeat may have been delayed with the commit. Only a response proves anything, and responses are in order |
| Send part of the response, and wait for TCP's acknowledgement | A proxy acknowledges for a client that has gone |
| Refuse on a connection that the member has replaced | The client retries the same commit on the new one |

### An independent attempt to refute this

The last row does not stand. librdkafka's retries of a synchronous commit end before the call returns, so they precede the transaction, and only the
delayed original follows it. The retry of an asynchronous commit on a new connection was a known issue of 0.3.0, so refusing the original makes nothing worse.
A consumer has one connection to its coordinator. Once its member id has appeared on a connection with a later handshake, no caller waits on the
earlier one, and refusing its commits needs no guess and fails no call. Release 0.3.0 refused them, so this part of the withdrawal was a bug:
`PipelinedCommitTest.delayedCommitOnAReplacedConnectionKeepsTheLowerOffsetOfALaterTransaction` stored 9 instead of 3. The coordinator now notes the connection of
each librdkafka member's heartbeats and commits, and refuses a commit from another one after a transaction. A delayed heartbeat does not move that note back.

The argument stands for a member that has not yet reconnected. Two more attempts failed on paper:

| Attempt | Why it fails |
|---|---|
| Close the member's connections at each transaction | Every waiting asynchronous commit is then retried in the background, and each transaction costs a reconnection |
| Infer the rewind from the member's fetch offsets | Fetches go to other brokers and name no member, and an application may commit an offset that it never fetched |

## Measurements

Three brokers, librdkafka 2.14.1, and 10 runs for each of a classic member, a KIP-848 member and a consumer that uses `assign`.

| Case | 0.3.0 | Now |
|---|---|---|
| An asynchronous commit of 2, a transaction with 3, and a synchronous commit of 2 | 29 stored, 1 failed | Members: 20 fail and keep 3. `assign`: 10 stored |
| 300 asynchronous commits, and then a transaction | 30 keep its offset | The same |
| Five synchronous commits that alternate with transactions | No error | The same |
| 200 asynchronous commits, 10 ms apart, after a transaction | No error | The same |
| Two `assign` consumers commit one partition, one of them continuously | No error | The same |

This script did not show the unstored success on 0.3.0; an earlier one did, in 15 of 120 runs. A Java member's `commitSync` after a transaction takes 0.6 s
in both versions. In the simulator, one in six of a Java client's asynchronous commits gets the retriable error while another client commits the same partition
ten times per second. Release 0.3.0 acknowledged those without a write.

Tests: `PipelinedCommitTest`, `TransactionFloorsTest` and `DelayedRequestTest`.
