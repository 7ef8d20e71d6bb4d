wrong answer

# `cutover --none` undoes an earlier cutover, and the group charges its orders again

- **Promise:** `--none` is refused if the group has processed records.
- **Trigger:** `--none` follows `--offsets` before the group has passed that cutover.
- **Expected:** a refusal, and 12 charges for 12 orders.
- **Observed:** 22 charges.
