# A waiting fetch outlived its ACL

- **Found by:** an independent tester.
- **Showed:** a consumer received a record that was written 30 s after its ACL was removed.
- **Cause:** a fetch was authorized only on arrival.
- **Fix:** it is authorized again before its response if the ACLs have changed.
- **Test:** `FetchSessionTest.waitingFetchReturnsNoRecordsAfterItsAclIsRemoved`.
