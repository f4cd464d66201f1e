# Dials to silent peers used up the file descriptors

**Finder.** A model that tested the transport's fixes on real processes.

**Symptom.** With a hard limit of 1,024 descriptors, 250 API connections and 96 peers that dropped packets, an operator exited with status 4: "Too many open files".

**Cause.** Each channel dialed by itself, with two sockets. The [permanent bulk channel](one-way-reachability.md) raised that from six to eight for each
peer, above the 768 descriptors that clients leave at that limit.

**Fix.** All dials to a peer share four sockets. A first fix limited the channels instead, which left four sockets for each address, or by calculation 1,584 for 99 names with four.

**Limit.** The manual asks for a limit of 4,096 descriptors; the start does not check it.

**Cost.** Two of the four channels connect one round trip later, and with several addresses all connect in turn. With over two addresses, only the kernel
repeats a SYN, so a healed partition can be noticed 1 s later.

**Test.** `open_at_most_one_socket_per_channel_to_a_peer_that_drops_packets` counts eight sockets without the fix.
`open_at_most_one_socket_per_channel_to_a_peer_with_many_addresses` covers up to six addresses and two names.
