# Wire codec

## Problem

Messages, log entries and snapshots are dozens of records that state machines use directly. Each needs an encoder that is cheap at 120,000 writes/s, and a decoder that is safe on hostile bytes. Hand-written pairs drift apart, and each repeats the bounds checks.

## Options

One encode and decode of a `BrokerMessage.Write` with a 300-byte batch, in thread CPU time. Three alternating rounds of 2 million after a warm-up round, on a machine busy with other work; a plain loop, not JMH.

| Option | JDK 17 | JDK 25 | Notes |
|---|---|---|---|
| Hand-written, on Kryo's `Output` and `Input` | 107–151 ns | 93–168 ns | The floor: no dispatch on the type, and no range checks. |
| **Method handles derived from the record** | 178–212 ns | 133–225 ns | Chosen. |
| Kryo 5.6.2, registered classes | 545–630 ns | 553–899 ns | Calls `sun.misc.Unsafe`, for which JDK 25 warns. |
| SBE, Protocol Buffers | not measured | not measured | Generated classes would need a hand-written mapping to the records. SBE also needs a JVM flag. |

The aim was hand-written speed, and the result is about 70 ns above it. That is under 1% of the 8 µs that a message costs in the kernel and the event loop (`event-loop-pacing.md`), so it was not tuned further.

## Costs

- Startup: deriving all message formats takes 80–135 ms, and `NettyNetwork` does it before its loops start. The first message then takes 30–70 ms, and the first of each further type 4–8 ms, on the event loop.
- The format has no field names or optional fields. A changed record needs a new tag, and a new wire version before it is sent.
- The codec works on `byte[]`, so a frame is copied once more in each direction than it would be with direct `ByteBuf` access.

## Details that are easy to get wrong

- An empty record takes one byte. Otherwise a list of them could claim any count, and the input's size would not bound allocation.
- `new String` replaces invalid UTF-8, which would make two different idempotency keys equal, so the decoder rejects it. The encoder turns an unpaired surrogate into `?`; callers must reject such identifiers.
- A recursive type could overflow the stack, so nesting is limited to 32 records.
