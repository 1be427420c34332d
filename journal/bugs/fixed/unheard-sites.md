# unheard-sites: a collector with an outdated network file did not name the sites that it lacked

State: fixed.

The simulation found it, in `mixed` seed 83220285. A new collector started while etcd was lost, and was asked before it had heard a peer.

**Cause.** A collector that cannot learn the newest heads names the lanes of the network file that it knows. That may be an old one too, for one that has just started or was cut
off during an `apply`. Rows of a newer site were missing and not named. `unavailable` was never empty, so only a reader who goes by the names was misled.

**Fix.** The entry adds "and of any site that it has yet to hear of", unless the query names two sites that it knows. The simulation takes those words as naming a lane only if
the first network file lacks one of its sites, and the entry lists no lane of that site. No cost.

**Test.** `Unavailable.NamesTheSitesThatACollectorMayHaveMissed`.
