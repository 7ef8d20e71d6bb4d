# Closing a connection could discard its unsent messages

- **Found by:** the CI, in which `NettyNetworkTest.writesBufferedMessagesBeforeClosing` failed once.
- **Showed:** the node never received a message of 8 MiB that a client had sent before its close.
- **Cause:** the close followed the last write into the kernel. Any input for that closed socket then reset it, and the kernel dropped what it had not sent. The node's new reports of a slow transfer are such input, and so is every response.
- **Fix:** a client or node closes only its output, and waits up to 5 s for the remote end's close. A node still closes a client's connection at once.
- **Cost:** a socket to a paused node stays open for those 5 s.
- **Test:** `NettyNetworkTest.writesBufferedMessagesBeforeClosingAlthoughAResponseArrives`.
