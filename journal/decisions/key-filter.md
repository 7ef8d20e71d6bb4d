# One filter in front of the key store

## Problem

Nearly every key is new, yet each cost a wake-up of the store's worker and a probe of every sorted run: 13 of the controllers' 48 µs per checkout at the peak.
A filter that wrongly says "absent" commits a key twice, so the question is when it may be trusted.

## Design

The filter has 256 segments, one for each first byte of a digest. The store is sorted by digest, so a segment is one range of each table.
A segment exists only if it was built from a scan of its range, plus the keys that were applied during that scan. Without a segment, the key is read as before.

That one operation serves every case:

| Event | Effect |
|---|---|
| A start, also after a restore or a recovery | No segment exists until its scan ends |
| A chunk of a copy | All segments and any running scan are discarded. The next applied entry starts a new pass |
| An election | None, because followers keep the filter too |
| Growth beyond 4 keys per word | A pass replaces each segment with one that has room for 16 times its keys, up to an eighth of the heap in all |
| Expiry | A pass omits the dropped tables. It runs once as many keys were added as the last one read |
| More than 32 keys per word at the limit | The pass ends, and builds nothing further |

A key sets five bits of one word, so it costs one cache miss.

## Rejected

| Option | Reason |
|---|---|
| A fixed size | It wastes memory and cache on small clusters, and still needs a rebuild for expiry |
| A chain of growing filters, or one for each table | It needs no scan to grow, but up to 20 cache misses per key, and a scan at the start anyway |
| Rebuilding the whole filter beside the old one | Twice the memory, and atomic writes from two threads |
| Memory outside the heap | Direct buffers have the heap's limit too, and are freed only by a collection |
| Saving the filter at checkpoints | It would spare the scan after a start, but rewrites up to a gigabyte, and a stale file is a wrong answer |

## What it costs

- Every replica reads all keys once after a start, at about 0.5 µs each.
- Permanent keys outgrow any filter: a heap of 2 GiB serves about 500 million, which is 3.5 hours at 40,000/s. Commits then cost what they did before.
- A leader with stalled reads was no longer demoted, since it read nothing (`ControllerLeadershipTest`). It now reads one key per tick.

[The measurements](../experiments/batched-shards.md) give the gain.
