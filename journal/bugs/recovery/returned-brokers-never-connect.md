# Brokers that returned to their former addresses never connected

- **Found by:** an independent reviewer of [the fix for clones](cloned-cluster-erases-original.md), which caused it.
- **Showed:** a cluster moved to other addresses, and then only its brokers moved back, together. Every partition stayed offline.
- **Cause:** each broker waited for the others to connect from their former addresses.
- **Fix:** a node that has its own former address again avoids only the former runs.
- **Test:** `RelocationTest.brokersReturnToTheirFormerAddressesWithoutTheControllers`.
