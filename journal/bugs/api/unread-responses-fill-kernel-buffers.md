# One address filled the kernel's socket buffers

**Finder.** A model that checked the recorded leads.

**Symptom.** One address pipelined 200 small reads on each of 150 connections and read nothing. The operator's send queues
held 321 MiB, although that address has a limit of 64 MiB. By calculation its 4,096 connections take over 8 GiB, from memory
that the connections to peers share.

**Cause.** A response counts only until the socket has taken it, and the kernel grows a send buffer to 4 MiB. The receive buffer
had the same fault: after fast uploads, 2 MB waited behind a long poll.

**Fix.** Accepted sockets of operators and mirrors get a `TCP_NOTSENT_LOWAT` of 16 KiB and an `SO_RCVBUF` of 128 KiB.

**Cost.** One connection uploads at most 256 KiB in a round trip: by calculation 3 MB/s at 80 ms. Bytes in flight to a client
have no lower bound than the kernel's, because that would slow downloads; a connection ends after 30 s without their acknowledgment.

**Test.** `leave_few_unread_responses_in_the_kernel` (428 responses of 8 KiB before the fix) and
`leave_few_unread_requests_in_the_kernel` (1,992,138 bytes).
