# One bit in a MANIFEST hung a controller's start

- **Found by:** an independent tester.
- **Showed:** a thread stayed in `RocksDB.listColumnFamilies`, and the node never halted.
- **Cause:** RocksDB 11.8.1 loops on a record with a recyclable type.
- **Fix:** `RocksDbManifest` checks the type and checksum of every record before each opening. It allows a torn write, as RocksDB does.
- **Cost:** one more read of the MANIFEST.
- **Test:** `RocksDbStoreTest.recyclableRecordTypeInTheManifestIsCorruption`.
