# `acl add` accepts a denial that can match nothing

- **Found by:** an independent tester of the operator's tools, by reading.
- **Showed:** `--deny --topic a,b` and `--deny --topic '*' --prefix` succeeded, and denied nothing.
- **Cause:** a resource name is literal text, and the command did not compare it with what a topic's name can be.
- **Fix:** `acl add` refuses both forms. `acl remove` and Kafka's admin API are unchanged, so existing rules can be removed. It costs nothing.
- **Test:** `ClientCommandsIT.refusesARuleThatCanMatchNothing`.
