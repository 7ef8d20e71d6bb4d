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

### What was withdrawn, on real processes

The case ran with librdkafka 2.14.1 through a TCP proxy, against one node of each server, for a classic and a KIP-848 member. Both gave the same results.
40 is stored, the proxy holds a commit of 100, and a transaction commits 50. The proxy then delivers the commit, and the close 2 s later. The table shows the stored offset, which should be 50.

| The commit of 100 | 0.3.0 | Now | Apache Kafka 4.4 |
|---|---|---|---|
| Synchronous; its connection is reset, and the member reconnects | 50 | 50 | 100 |
| Synchronous; the member cannot reconnect | The call does not return | The same | The same |
| Asynchronous, and the transaction awaits its callback; its connection is reset, and the member reconnects after 3 s | 50 | 50 | 100 |
| Asynchronous and still pending; its connection stays open | 100 | 100 | 100 |
| Asynchronous and still pending; its connection is reset, and the member cannot reconnect | **50** | **100** | 100 |
| The same, after the member has reconnected | 100 | 100 | 100 |

So the premise of the section above was partly wrong. A synchronous commit was never abandoned without a reconnection: it was still waiting when each run ended after 200 s, with a `socket.timeout.ms` of 2 s or 60 s,
and whether new connections were closed or silent. Its caller thus cannot start the transaction. Only a pending asynchronous commit reaches the case, and 0.3.0 did not protect that either: it refused the
original, and stored the retry as soon as the member reconnected. **Its protection lasted only if the member never reconnected,** for example because its process ended. That is the whole difference for a transaction's offset.

**The attempt to keep it.** A prototype gave a member's commit the retriable error after any transaction since the connection's previous response, and recognized no retry. It kept 50 in the fifth row, as 0.3.0 does.
But it broke a case without any fault: a transaction commits 50, an asynchronous commit sends 70, and a synchronous commit of 60 succeeds 0 or 50 ms later.

| Server | Acknowledged commits of 60 that the earlier 70 replaced, of 80 |
|---|---|
| 0.3.0, which guesses the retry | 0 |
| Now | 0 |
| The prototype | 61 |

**No broker can keep it.** Take history A, the fifth row, and history B, in which the member sends its commit of 100 after the transaction and waits for the answer. Until A's close arrives, which the network may delay for any time,
the broker receives the same bytes in both. It must answer B in a finite time, and so gives A the same answer:

| Answer | Consequence |
|---|---|
| Success, with a write | A stores 100. |
| Success, without a write or with one that a close reverts | B loses an acknowledged commit, if its member exits next. |
| A permanent error | B fails, and so does every first plain commit after a transaction. |
| A retriable error, or a disconnection | B's commit returns behind later ones, as with the prototype. Restoring its position needs the guess. |

librdkafka's source matches a response by its correlation id, so a broker could perhaps answer later heartbeats first, and await the next one as proof of life. That was not tried. It violates the protocol's order, takes up to two
heartbeat intervals per commit, and leaves the fourth and sixth rows.

**The remedy** is in the first three rows: commit synchronously, or await each asynchronous commit's callback before a transaction commits a lower offset.

One run seemed to show a lost callback. A KIP-848 heartbeat times out after its interval of 1 s, so that member had reconnected, and the proxy had dropped the new connection. With that corrected, 8 of 8 kept 50.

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

Release 0.5.0 [refuses a Java commit after any later change](../bugs/groups/briefly-delayed-java-commit.md) again, and reserves its offsets for the retry.

Tests: `PipelinedCommitTest`, `TransactionFloorsTest` and `DelayedRequestTest`.
