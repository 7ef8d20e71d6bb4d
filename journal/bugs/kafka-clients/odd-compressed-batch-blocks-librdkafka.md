# The broker stored compressed batches that librdkafka cannot read

An independent tester produced a gzip stream of two members, and an LZ4 frame with trailing bytes. Java's decoders accept both. librdkafka skipped the
second member, and stopped at the LZ4 batch.

`BatchCompression` now requires exactly one gzip member or LZ4 frame. It also checks what Java's decoders ignore: gzip's reserved flags, and LZ4's
content size, content checksum and empty blocks. Stored batches are still read leniently, and are served unchanged, since repairing them would mean
decompressing every fetch. A librdkafka consumer must skip one, or DeleteRecords must remove it.

Tests: `IrregularBatchTest.refusesSecondGzipMember` and `refusesLz4FrameThatReferenceDecoderRejects`.
