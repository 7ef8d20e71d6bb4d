wrong answer

# Two kinds of connection state survive DISCARD ALL, and change the next call's row or fail it

- **Promise:** docs/jdbc.md: "No call inherits another's connection state" (3de7ce19).
- **Trigger:** two consecutive calls with a plain `PGXADataSource`, and no fault. `TRIGGER=parameter`: the first runs `SET LOCAL shop.currency = 'USD'`, and the second relies on the column default `coalesce(current_setting('shop.currency', true), 'EUR')`. `TRIGGER=type`: the calls use different schemas that each have an enum `label`, and call `createArrayOf("label", ...)`.
- **Cause:** PostgreSQL keeps a custom parameter defined for the session, with the empty string instead of null, and `DISCARD ALL` does not remove it. The driver's `TypeInfoCache` keeps the OID that an unqualified type name had under the earlier call's `search_path`. `InitialState.restoreState` can clear neither. Any connection pool has both effects, so narrowing the promise may suffice.
- **Expected:** order-2 commits with the currency `EUR`.
- **Observed:** with `parameter`, it commits with an empty currency. With `type`, it fails with `column "labels" is of type label[] but expression is of type north.label[]`.
- **Repeats:** 2 of 2 runs with each trigger. `CONTROL=1` leaves the first call out, and passes.
