# A node replaced its working certificate with an unusable one

**Problem.** A reload only parsed the files. A certificate with the previous key, or an expired one, was loaded, and every new connection failed. Nothing announced an expiry.

**Fix.** A node runs a handshake of the new stores with themselves, which applies the JDK's real checks of trust, key usage and host name, and then checks its principal. A client
cannot do that, because its trust store need not hold its own authority, so it checks only the key and the dates. The node's HTTP service shares the node's stores instead of reading the files again.

A fixed warning period of 30 days would never end for a certificate that lives one day, so the period is at most a fifth of the lifetime. A rejected store first degraded the cluster's health.
That would block the rolling restart that a new store password needs, so it leaves the status unchanged.

**Tests.** `StoreValidatorTest`, `CertificateRenewalIT.reportsARejectedStoreAndKeepsServing`.
