other

# `verdict cutover --end-offsets` declares the records of an open transaction as processed

- **Promise:** docs/migration.md: the option covers "every record that the topic has now". That page also says to use it "before any producer starts", so the trigger is an operator's mistake, which the command does not detect.
- **Trigger:** a stock transaction has written a record, and commits after the declaration.
- **Cause:** `OffsetGroups.openGroup` keeps `isolation.level=read_uncommitted`, whose end offset includes open transactions. `read_committed` would be no fix, because mirrored records behind the open transaction would be charged again. The command could refuse while the two end offsets differ.
- **Expected:** order 3, which no consumer could read at the declaration, is charged or reconciled.
- **Observed:** the cutover is at offset 3, and order 3 is neither charged nor reconciled.
- **Repeats:** 2 of 2 runs. `CONTROL=1` begins the transaction after the declaration, and passes.
