# A producer refuses every call permanently after an overload

- **Found by:** an independent tester of the flow control.
- **Showed:** after 51 to 233 overloads, a producer refused every call on an idle cluster.
- **Cause:** callers subtracted from a volatile field without atomicity, and could overwrite the maximum that the event loop publishes once at an overload's end.
- **Fix:** the subtraction is atomic. Outside an overload, callers now only read the field, which also removes a contended write from every call.
- **Other shared fields:** `hasRefused` can only prolong an overload that is still published. The registry's counters are atomic or guarded by its lock, and only the event loop writes its log times and quorum expiries.
- **Test:** `CreditAccountTest`.
