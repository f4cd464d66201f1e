# An operator that could only dial, or only be dialed, did not catch up

Found by a model that tested the runbook on real processes.

**Symptom.** A pruning operator had moved, and its new address was not yet approved. After a restart of 3 s it stayed at `catching_up`, so
the registry halted once another of the four failed. An operator whose peers had all moved never began its rebuild. Both showed every peer as connected.
The only holder of the history, which could not be dialed, was replaced without handing it over.

**Cause.** Only a side with a queued message dialed the bulk channel, and that side could be the one that cannot dial. Surveys of checkpoints
often opened the channel by chance at operators that do not prune.

**Fix.** The bulk channel stays open like the others. A request to dial back would have needed a new message, which the previous release does not know.

**Test.** `deliver_on_every_channel_from_an_operator_that_cannot_dial` fails without the fix. It replaces `open_bulk_connection_only_on_demand`, which required the cause.

**Cost.** A fourth idle connection to each peer, with a heartbeat every 2.5 s. The previous release closes it after 60 idle seconds, and is dialed again.
In one run each on a shared machine, 50 operators used 86 s of CPU time instead of 84 s.
100 operators saturated that machine with either binary: they used 114 s instead of 120 s, with a longest lag of 3.6 s instead of 2.4 s. Another run
with the fix, beside other tests, had 5.8 s. There is no comparison on an idle machine.
