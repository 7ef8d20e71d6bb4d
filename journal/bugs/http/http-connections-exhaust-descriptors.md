# Idle HTTP connections used up the file descriptors

An independent tester opened more HTTP connections than a node with a limit of 4,096 had descriptors. The listener admitted a fixed 10,000, outside
the node's count of sockets, and the node halted when it next opened a file.

`ConnectionLimiter` now counts each socket in `ClientLimits`, on the accepting thread. HTTP stops at 13/16 of the limit, so that other nodes can still
connect, and monitoring still works while other clients have their 3/4.

Tests: `HttpServerTest.leavesFileDescriptorsForFilesAndOtherNodes`, and on a node with a limit of 1,024, `HttpIT.leavesFileDescriptorsForFilesAndNativeClients`.
