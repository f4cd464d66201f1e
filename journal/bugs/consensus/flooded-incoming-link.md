# Faulty peers saturate the incoming link

Found by a model that calculated the resources of faulty peers. It was first run as the simulator's `response-flood` case.

**Symptom.** Five of 16 operators sent unrequested state responses to each leader, on links of 200 Mbit/s. In three
seeds, the longest lags were 3.7, 4.2 and 6.6 s, and five or six honest leaders were replaced in each.

**Cause.** Votes wait behind that data in the queue before the leader's link.

**Not fixed.** A packet has crossed that queue before the operator sees it. Reading slowly or closing the connection stops only a sender
that obeys TCP's flow control, which a faulty host need not. The limit has to be in the network before the link.

Closing connections that carry unrequested bytes would pass the simulated case, whose senders obey TCP, and would stop no real
attacker, who need not even be a member. A flood by outsiders is therefore an assumption. One by members stays a known issue, because the receiver can tell unrequested data from requested.

**Tests.** `sign_on_time_while_faulty_peers_flood_the_incoming_link_of_each_leader` is expected to fail, and `keep_committing_while_faulty_peers_flood_the_incoming_link_of_each_leader` shows the effect.
