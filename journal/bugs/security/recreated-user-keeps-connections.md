# A recreated user kept its connections

- **Found by:** an independent tester.
- **Showed:** a user was deleted and created again 39 ms later, and the clients with its old password kept working.
- **Cause:** each connection checked every 2 s only that the name existed.
- **Fix:** each copy of the metadata numbers the creations of users, and a connection closes when its user's number changes. A stored creation version was rejected, because it changes a released record.
- **Cost:** a node that receives a new password in a snapshot cannot rule out a deletion, and closes that user's connections.
- **Why that cost stays:** both histories give the same snapshot, so one of the two promises must yield, and keeping a deleted user connected is the worse failure. A separate record of creation versions would
  not cover existing users or earlier cluster versions. It takes a node so far behind that it needs a snapshot, and its clients reconnect with the new password.
- **Test:** `ScramAccountTest`.
