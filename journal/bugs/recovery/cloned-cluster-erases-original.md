# A clone at other addresses made the original cluster discard its logs

- **Found by:** an independent tester of the core.
- **Showed:** plain copies of a stopped cluster ran with other `listener` and `controllers` addresses. The original's nodes then moved their logs to `suspect-*` as old copies, in some runs a controller majority too.
- **Cause:** the clone connected to the addresses in its metadata and its file `witnesses`. It has the original's directory ids, so the original's witnesses recorded its runs, which the original directories lack.
  [The same bug of a trial restore](restore-beside-running-cluster.md) was fixed for backups only.
- **Fix:** a directory records the addresses of its last start (`Location`). If its own and every controller's have changed, it contacts no former address until that node connects and reports it.
  That keeps a moved cluster working, which a directory cannot tell from a clone. Each starting node also [gets the former runs](clone-commits-in-original.md) from the controllers.
  A directory of release 0.2 has no such record, so it compares the controllers' witnessed addresses, and avoids only the runs that it has witnessed.
- **Cost:** one file. At its first start after a move, a node asks only the controllers whether it is an old copy; the brokers challenge it when they connect.
- **Limit:** a copy that keeps its address, or a controller's, is that node or an old copy of it.
- **Tests:** `RelocationTest`.
