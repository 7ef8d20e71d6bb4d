# The archiver did not notice the loss of one older data object

- **Found by:** the author of [the fix for gaps](archiver-extends-chain-with-gap.md), as its remainder.
- **Showed:** in the simulator, the archiver kept extending a chain of which no later point could be restored.
- **Cause:** its survey listed only the names of manifests.
- **Fix:** after each survey, `ChainScrubber` reads the manifests of one directory in the background, and compares their objects with a listing. It takes the directories in turn, and replaces the survey's random sample. A loss starts a new chain.
- **Rejected:** comparing a listing with a count or a size. Failed rounds leave objects that no manifest names, which would hide a loss.
- **Not covered:** the points between the loss and its detection are reported, but cannot be restored. That takes up to a minute for each 1,000 points of the chain, or 10 hours for a week of points. Only `backup verify` reads the contents of the data objects.
- **No complete fix exists:** the store does not announce a loss, and can lose an object directly after any check. A faster scan only shortens the delay, at the price of more requests.
- **Cost:** up to 1,000 reads of manifests a minute, in `backup run` only.
- **Test:** `BackupScrubTest`.
