# tally-9: a firewall's idle timeout stopped the whole cluster

State: fixed.

A model tester found it, with real processes behind nftables. Nothing was saved, and no problem was listed.

**Cause.** Only one of the seven connections to a peer carries beats. The others could be idle for any time, and nothing noticed that they were dead.

**Fix.** TCP keeps each alive, and ends one that goes unanswered for 4 s. The collector then dials all seven again.

**Cost.** Two small packets a second on each idle connection.

**Test.** `test_collectors_go_on_after_a_firewall_forgets_their_idle_connections`.
