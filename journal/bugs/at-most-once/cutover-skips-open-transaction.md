# Not changed: `cutover --end-offsets` includes the records of an open transaction

- **Found by:** an independent tester of the clients, who started a producer before the declaration, against the manual.
- **Showed:** an order whose transaction committed after the declaration was neither charged nor reconciled.
- **Decision:** the option declares every record as processed, and the same mistake skips an order that has committed a moment earlier. In the documented use, an open transaction is the mirror's, and its records must count. The manual now names open transactions.
