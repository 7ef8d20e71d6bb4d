# The benchmark charged a failed checkout to every later fault

- **Found by** the search for the "refusals at a broker's kill" that the new credit rule seemed to cause in `workloads/disturbances`.
- **How it showed.** The broker's kill and the zone's loss both reported exactly 4,810 refusals and an unbounded longest checkout, although no producer refused a call for overload during either.
- **Cause.** A failed checkout never completes, so it overlapped every fault after its arrival. The 4,810 were the retries of 191 checkouts that had failed in the stall, 12 s earlier.
- **Fix.** A checkout without a commit ends at its last answer (`CheckoutSummary.getEndNanos`). Earlier reports overstate the later faults of any run with a failed checkout.
- **Test:** `ImpactStatisticsTest.chargesAFailedCheckoutToNoFaultAfterItsLastAnswer`.
