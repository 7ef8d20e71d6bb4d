# Splitting the flat packages

**Problem.** `broker`, `coordinator`, `client`, `bench`, `group` and `raft` each had 42 to 77 files in one package, so unrelated work shared files and every member was visible to all of them.

**Method.** A script resolved every reference with the compiler's API, moved the files, and made public exactly the members that now cross a package.

| Option | Result |
|---|---|
| Move only the classes outside the cycles | All packages are acyclic, but 24 classes of `partition` and 23 of `raft` stay together, and they are the ones to be rebuilt |
| Split by topic (chosen) | `coordinator` and `kafka.group` are acyclic, which `ArchitectureTest` enforces. `partition` and `raft` have expected-to-fail tests until their cycles are broken |

The older rule, that the server's components are acyclic, treats each split component as one slice, as before.

`Transaction` had 21 package-private members that the producer's internals use, including `setOutcome`. Making them public would have let an application change an outcome, so the public class now wraps `TransactionState`.

**What went wrong.** Renaming `calmLatency` changed the documented JSON field `calm_latency`. No test noticed; a benchmark script did, and that name is restored.

**The cycles in release 0.4.** The subpackages of `partition` and of `raft` no longer depend on each other in a cycle, and `ArchitectureTest` enforces that.
Its rule does not cover a component's root package, or the classes of one package. By `jdeps`, 27 classes of `partition` still form one cycle through `Partition`, `PartitionLeader` and `BrokerContext`,
and so do 14 classes of `raft.core`. Before the split, those cycles had 24 and 23 classes.
