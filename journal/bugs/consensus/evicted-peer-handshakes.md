# Unauthenticated connections aborted the handshakes of peers

A model that audited the known bugs found that this one had neither a test nor a decision.

A listener runs 512 handshakes and aborted the oldest for a new one. The rate limit allows a burst of 1,024, so one
address could abort every pending handshake with idle connections, and repeat that about every 2.6 s.

It now aborts the oldest handshake of the address that has the most, at the cost of counting 512 entries for each
admitted connection while the list is full. `keep_pending_handshake_while_another_address_opens_many_connections`
failed before the change. It uses real sockets in one process; separate processes were not tried.

Still open: 256 addresses use up the reserved handshakes, and 512 with one connection each are aborted oldest first.
`admit_occasional_address_while_2000_others_flood` is expected to fail. Before the handshake, only the address
identifies a peer. A reserve for the addresses of earlier sessions would help until a restart, and was not built.
