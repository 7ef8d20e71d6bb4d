loss

# An import neither delivers nor lists a transaction whose commit marker is in another partition

- **Promise:** a recovered cluster delivers a transaction if some partition has its commit marker, and the plan lists an imported broker's undelivered records (docs/recovery.md).
- **Trigger:** a broker fails before its marker, a recovery without it loses the commit, and a second recovery imports it.
- **Cause:** `OutcomeSettler.listUndeliveredBatches` omits every transaction with a marker on a current node. But `createSettlement` covers only transactions that are open on current nodes, so nothing commits the imported records.
- **Expected:** `__recovered-1` delivers the record, or the plan lists it.
- **Observed:** neither, in 2 of 2 runs, and in 1 of 2 without the later record in `audit`. The control passes.
