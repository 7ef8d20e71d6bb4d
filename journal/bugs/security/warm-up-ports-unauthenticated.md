# A secured node's warm-up opens unauthenticated ports

- **Found by:** a reviewer of the warm-up, by reading.
- **Showed:** for about 25 s, any local user could write to the scratch cluster, which shares the node's heap and disk.
- **Cause:** the scratch nodes ignored the node's security settings.
- **Fix:** they and their load use the node's own certificate, and `ScratchAuthenticator` admits only node principals. They verify no host name, because the certificate need not name the loopback address, and the process holds those ports itself. They accept no password. Enforcing the node's access policy instead delayed the scratch cluster's founding by 20 s. A random credential per start would have needed a certificate authority in the product.
- **Cost:** a secured node's warm-up makes fewer commits in its time, but now compiles the TLS code too.
- **Test:** `ScratchClusterIT`.
