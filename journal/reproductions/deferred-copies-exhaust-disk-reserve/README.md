# Copies of deferred transactions use up the disk reserve

Two deferred transactions of 224 MiB commit while 401 MiB are free. Their records must be readable after the deletion of 300 MiB, and a new commit must succeed after the deletion of another 300 MiB.

This replaces the tester's script, which expected that commit after the first deletion. The copies leave only 250 MiB free then, below the reserve of 371 MiB, so the refusal is correct.
