# Native connections tried only the first address of a name

- **Found by:** an independent tester of the clients.
- **Showed:** with one name for three nodes and the first stopped, no handle resolved.
- **Cause:** `new InetSocketAddress(host, port)` resolves one address.
- **Fix:** a connection tries each address until one accepts. Connections start at different addresses until one has worked (`HostAddresses`), and the bootstrap tries a silent name again after 1 s. TLS still verifies the name.
- **Test:** `NettyNetworkTest.connectsToTheSecondAddressOfAHostIfTheFirstRefuses` and `rotatesAddressesUntilOneWorks`.
