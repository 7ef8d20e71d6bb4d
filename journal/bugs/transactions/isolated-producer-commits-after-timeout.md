# An isolated native producer committed after its timeout

- **Found by:** an independent reviewer of earlier fixes, and a developer. No release had this bug.
- **Showed:** a transaction with a timeout of 15 s committed after 41 s, in 6 of 6 cases.
- **Cause, fix and test:** see [the undone extension of the timeout](outage-counts-towards-native-timeout.md).
