wrong answer

# A `verdict-jdbc` call inherits the time zone of earlier calls through a prepared statement

- **Promise:** no call inherits another's connection state (docs/jdbc.md).
- **Trigger:** calls with different `SET LOCAL TIME ZONE` run one statement that has a `timestamptz` literal.
- **Cause:** since a7d8de74, the reset keeps the driver's server-side statements. PostgreSQL converts a literal when it parses the statement.
- **Expected:** the call in UTC stores 2027-02-01 00:00 UTC.
- **Observed:** it commits 2027-01-31 15:00 UTC, in 2 of 2 runs. The control and the library of the parent commit pass.
