lost records

# The plan of an import lists no undelivered records

- **Promise:** the plan lists the records that no consumer gets because nothing proves their commit.
- **Trigger:** `recover --import-node` of a broker with a transaction that has no marker, and whose commit the earlier recovery has lost.
- **Expected:** the plan lists the transaction's records.
- **Observed:** they are neither delivered nor listed.
