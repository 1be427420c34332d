# A source in dispute is trusted nowhere

**Problem.** A packet that arrives before it left disproves one of two sources. 0.7.0 dropped them only in the segment that held the packet, unless the two were an edge and a hand-off, or files over 250 ms apart.
So the same source gave tight, wrong bounds elsewhere: delays-2, delays-9 and the second half of B51. In 300 random networks with one wrong site that some path contradicts, 203 failed the test below.

**Why the checks missed it.** The emulator draws each probe's error by itself, so a site's own hops always exposed it. One system test even demanded the wrong bound, as the commoner of two truths.

| Option | Result |
|---|---|
| Drop the source only on paths that pass the accusing site | Mends delays-9, and degrades no good clock elsewhere. A hub that only its nearest spoke contradicts keeps false bounds to all others. Not built. |
| Accuse both sites on all paths | The innocent site's paths are degraded even where two sites accuse the guilty one: 75 of 300 networks failed. |
| The same, and acquit a site whose accuser is caught elsewhere | 0 of 300 fail. Chosen. |

A verdict reads only its own sites' notices, so it cannot count the other site's accusers. A scout can, and says so in an acquittal, which is a notice too.

**Wrong guesses.**
- Any fast packet into a site cleared all of its probes. With four clocks wrong in different ways, one probe's packets cleared another, and 70 rows lay outside their bound. Now a packet clears only its own probe.
- Three packets were demanded of each pair of probes. On a thin lane each passes other probes, so two sites' packets now count together.

**Format.** None is new. A lead under 200 ms is two or three slots, divided by the notice's `one_in_log2`. 0.7.0 reads it as 200 or 300 ms, which can only make a row degraded or unknown.

**Cost.** Where just one path shows the contradiction, both of its sites are degraded on all their paths, though one is right: the captures are the same either way. In a star, one spoke's wrong receiver can thus degrade all of the hub's paths, and raise its alert. A second source at the spoke settles it.

**Tests.** In tests/system/test_wrong_sources.py, `test_in_a_random_network_a_contradicted_site_is_believed_nowhere_and_only_suspects_are_degraded` (`WRONG_SOURCE_SEEDS` sets how many). The test of two truths now demands a bound that holds in both.
