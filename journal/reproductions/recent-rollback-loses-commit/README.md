# A snapshot from directly before a crash loses commits

Controllers 1 and 2 store 20 commits while controller 3 is down. All nodes crash at once, and controller 1 returns to a copy from before those commits. All three then start together, and controller 2 takes 4 s longer to serve.
A run in which a peer had already stored the later position proves nothing, and exits with 2. [The bug's file](../../bugs/recovery/unwitnessed-rollback.md) has the cause and the fix.
