other

# A few small step-by-step transactions for a slow broker get most calls for a healthy broker refused

- **Promise:** docs/client-guide.md, Overload: "A saturated broker delays and refuses only the `commitRecords` calls that need it, and the later calls for their partitions".
- **Partly known:** the journal's entry for 80e7126c lists a delay behind an overdue flush as a limit. docs/known-issues.md still has the general entry about a slow broker, which must not be removed without this case.
- **Trigger:** the load of `slow-broker-blocks-other-calls`, plus ten transactions a second from `beginTransaction`, each with 1 byte for the slow broker.
- **Cause, by reading:** the slow broker's writes exhaust the total account, so such a flush moves to `AdmissionQueue.overdueFlushes` (8f0f99f7). While that queue has an entry, `findShortage` returns the total account for every call, without the exemption for calls that avoid the dominant broker (80e7126c).
- **Expected:** none of the 4,200 calls to the healthy broker is refused.
- **Observed:** 2,307 and 2,290 are refused with `OVERLOADED`.
- **Repeats:** 2 of 2 runs. `CONTROL=1` commits the same records with `commitRecords`, and had no refusal in 2 runs.
