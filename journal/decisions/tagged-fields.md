# Tagged optional fields

## Problem

A record was its components in order, with no length and no terminator. A new field therefore needed a new record, and a
new field in a nested record needed new copies of every record around it. Release 0.3.0 had 181 messages, five of them commits.

The bytes of released records must not change, because they are on disks, and a 0.3.0 node must receive nothing that it cannot decode.

## Options

| Option | Why not |
|---|---|
| A field count after every record from version 4 on, as in Kafka's protocol | The decoder would need the version. Stored entries and the messages that a gateway forwards carry none. |
| A flag in a sealed interface's tag | A record that is nested directly, such as `PartitionMetadata` or the `Write` in a `VotingWrite`, has no tag. |
| A marker before each record | It is ambiguous between a record and its first component, and before a UUID. |
| A section after the value | The reader finds it only after it has constructed the records, so it would decode twice. |
| **A section before the value** | Chosen. |

The section starts with `FF 00`, a varint with a redundant zero byte that no writer produces. `80 00` would do too, but 0.3.0 would read it as
message family 0, while it rejects family 127. Each field names its record by the order in which records end. That index is known when
the reader reaches a record's last components, so it decodes in one pass, with no stack.

An absent field has the value of a zero byte, which every nullable, integer, string, collection and enum type can decode. So there is no annotation
for defaults.

## Old readers

`Codec.encode(value, version)` omits the fields below version 4. Without a version it throws if a field is set, so a
call site that nobody has considered fails in the first test, and not at a 0.3.0 node. A connection does not know its peer's version before the handshake,
so it encodes its queued messages again if the peer turns out to be older.

## Cost

One encode and decode of a `VotingWrite` with a 300-byte batch and no tagged field, in thread CPU time; the best of six rounds of 2 million, in three
alternating runs on a busy machine: 206, 251 and 239 ns in 0.3.0, and 195, 162 and 235 ns now. The added work is a counter per record, which is below the noise.

## Limits

- A value whose encoding starts with a UUID, a double or a byte cannot have a section. Encoding one with a field set throws.
- `WritePrefix` does not recognize a write with tagged fields, so a gateway would not trace it.
- A replica that skipped a field of a log entry would diverge. A later field in an entry needs its own cluster version, as a new entry does.
