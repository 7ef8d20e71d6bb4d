# On NFS, a standby could miss a promotion's probe

- **Found by:** an independent tester of the backups, by reading. It was not reproduced.
- **Cause:** a standby polls the name of the next probe, and a promotion polls the directory of the answers. An NFS client caches the absence of a name for up to 60 s, and a promotion waits 30 s.
- **Fix:** `DirectoryStore` opens each directory on an object's path before it reads the object. Linux then fetches the directory's attributes (`nfs_lookup_verify_inode`), and drops its cached absences if it has changed. The mount option `nocto` disables that.
- **Cost:** up to four more round trips for each read on NFS.
- **Test:** none, because no NFS client was available. `strace` shows the directories being opened, and the effect rests on the kernel's source.
