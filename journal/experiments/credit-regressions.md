# Regressions of the speed work in flow control

## Questions

These need an idle machine of 32 cores, since 65 nodes fill one.

1. Is the storm's onset in `workloads/failures-onset` worse at 8178240d than at ba9c8e92, and which change causes that?
2. Which rule refuses calls at the stall and at the broker's kill of `workloads/disturbances`, and does its repair end the failed checkouts?
