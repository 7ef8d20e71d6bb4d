# Wire codec

## Problem

Messages, log entries and snapshots are dozens of records that state machines use directly. Each needs an encoder that is cheap at 120,000 writes/s, and a decoder that is safe on hostile bytes. Hand-written pairs drift apart, and each repeats the bounds checks.

## Options

One encode and decode of a `BrokerMessage.Write` with a 300-byte batch, in thread CPU time. Three alternating rounds of 2 million after a warm-up round, on a machine busy with other work; a plain loop, not JMH.

| Option | JDK 17 | JDK 25 | Notes |
|---|---|---|---|
| Hand-written, on Kryo's `Output` and `Input` | 107–151 ns | 93–168 ns | The floor: no dispatch on the type, and no range checks. |
| Method handles derived from the record | 178–212 ns | 133–225 ns | Chosen first, and [replaced](#generated-classes-instead-of-method-handles). |
| Kryo 5.6.2, registered classes | 545–630 ns | 553–899 ns | Calls `sun.misc.Unsafe`, for which JDK 25 warns. |
| SBE, Protocol Buffers | not measured | not measured | Generated classes would need a hand-written mapping to the records. SBE also needs a JVM flag. |

The aim was hand-written speed, and the result is about 70 ns above it. That is under 1% of the 8 µs that a message costs in the kernel and the event loop (`decisions/event-loop-pacing.md`), so it was not tuned further.

## Generated classes instead of method handles

A composed handle spins a dozen classes at its first use, and is slow until C2 has compiled it. In a profile of a cold
start the codec was 12% of the event loops' time. A failover also uses several message types for the first time, one after
the other. `RecordCoderGenerator` now writes one small class per record with ASM. The bytes are unchanged.

Thread CPU time in ms of the first encode and decode in a new JVM, three alternating runs on a busy machine:

| | JDK | Method handles | **Generated class** |
|---|---|---|---|
| The first message | 17 | 44–61 | 34–38 |
| | 25 | 82–96 | 31–42 |
| Seven further Raft types, six of them used only by elections and takeovers, together | 17 | 37–48 | 5.1–6.6 |
| | 25 | 44–56 | 8.5–10.5 |

An annotation processor would do this at build time, but needs a module of its own and cannot reach private records.

## Inlined records and varints by the word

The codec was 9% of a broker's event loop. A generated coder now contains the code of its nested public records, and a varint of up to 8 bytes is read or written as one word.
The bytes are unchanged. One encode and decode of a checkout's five messages, per message, with the servers' compiler options on JDK 25: 303, 313 and 300 ns before, and 262, 262 and 266 ns after.
That is about 1% of the loop, and was not measured in a cluster. Most of the rest is the allocation and copying of the records.

## Costs

- Startup: deriving all message formats takes 80–135 ms, and `NettyNetwork` does it before its loops start. The first message then takes about 35 ms, and the first of each further type 1 ms, on the event loop.
- The format has no field names or optional fields. A changed record needs a new tag, and a new wire version before it is sent.
- The codec works on `byte[]`, so a frame is copied once more in each direction than it would be with direct `ByteBuf` access.

## Details that are easy to get wrong

- An empty record takes one byte. Otherwise a list of them could claim any count, and the input's size would not bound allocation.
- `new String` replaces invalid UTF-8, which would make two different idempotency keys equal, so the decoder rejects it. The encoder turns an unpaired surrogate into `?`; callers must reject such identifiers.
- A recursive type could overflow the stack, so nesting is limited to 32 records.
