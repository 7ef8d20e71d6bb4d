# RocksDB rewrote the whole key store every 30 days

- **Found by:** restarting a controller with its clock 31 days ahead. All 15 table files were rewritten; at 29 days none was.
- **Cause:** with universal compaction, `periodic_compaction_seconds` and `ttl` default to 30 days. Keys are never overwritten, so that
  rewrite frees nothing, and at 40,000 commits/s it grows by 3.75 TB a month on every controller at about the same time.
- **Fix:** both options are 0. Expiry drops whole tables, and needs no compaction.
- **Test:** `RocksDbStoreTest.rewritesNoTableBecauseOfItsAge` reads the effective options that RocksDB stores.
