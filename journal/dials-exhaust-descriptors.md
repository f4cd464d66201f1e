# Dials to silent peers used up the file descriptors

**Finder.** A model that tested the transport's fixes on real processes.

**Symptom.** With a hard limit of 1,024 descriptors, 250 API connections and 96 peers that dropped packets, an operator exited with status 4: "Too many open files".

**Cause.** Each channel dialed by itself, with two sockets. The [permanent bulk channel](one-way-reachability.md) raised that from six to eight for each
peer, above the 768 descriptors that clients leave at that limit.

**Fix.** At most two channels to a peer wait for a TCP connection at once, which takes four sockets for each of its addresses.

**Limit.** By calculation, 99 silent names with four addresses each take 1,584 descriptors. The manual asks for a limit of 4,096; the start does not check it.

**Cost.** Two of the four channels connect one round trip later.

**Test.** `open_at_most_one_socket_per_channel_to_a_peer_that_drops_packets` counts eight sockets without the fix.
