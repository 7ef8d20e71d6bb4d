# The Java clients ignored the defaults of a `Properties`

- **Found by:** an independent tester of the clients and connectors.
- **Showed:** an inherited `transactional.id` fenced nothing, and an inherited `partitioner.class` was not refused.
- **Cause:** the clients read it as a `Map`.
- **Fix:** both places that copy a caller's properties include the defaults.
- **Cost:** an unknown property among the defaults is now an error, as it is elsewhere.
- **Test:** `InheritedPropertiesTest`.
