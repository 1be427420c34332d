# added-collector: a probe that is cut off while a collector is added in a site has its loss unknown

State: fixed, with `load/membership-hides-loss`, in which the same happened for 2 or 3 s on every lane while all probes were in reach.

A model tester saw it in the code, and it then showed on real processes. With the collectors in one site's prefixes, 16 spooled seconds had 0 lost and 395 unknown, with
`settings_differ`. With the collectors in no site, the same 395 were lost. Deliveries were the same in both.

**Cause.** No probe samples a collector's traffic, so the addresses of those that lie in a site were part of the fingerprint. It was the same mistake as what is left of
[ledger-5](fixed/ledger-5.md): one fingerprint stands for all flows, though the two ends differ on only a few.

**Tried, and undone.** Judging the lane by the packets that match ([ledger-5](fixed/ledger-5.md)) found this loss, but gave false loss where the settings differ in other ways.

**The fix.** The addresses have left the fingerprint. That alone would make false loss of the new collector's traffic, which one end samples and the other does not.
So each batch has a mark of the collectors that it left out. While two stages' marks differ, the flows that the marks fit are neither lost nor strangers.

| Way to name them | Bytes in a header, with 3 and 12 collectors in sites | Verdict |
|---|---|---|
| Addresses and ports, IPv4 | 19 and 73 | Not built. The thinnest link gives a batch 160 bytes. |
| A 16-bit hash of each | 7 and 25 | Not built. It grows with the cluster. |
| A digest, and filters of hosts and of ports | 10 at most, and 1 with none | Built. It also fits a few other TCP flows, under 1% in the test, whose loss is then unknown meanwhile. |
| Date the change, as `apply` does | 0 | Not built. It would not help a probe that is cut off. |

The first draft compared the marks of all the route's stages. A verdict would then have depended on batches that it does not wait for. It now compares only the two stages at hand.

A second reading found two more rules that needed the marks. Each gave a wrong row in a unit test:

| While the marks differ | The row said | It now says |
|---|---|---|
| Only the near tap counts the reports, on a sampled path that is otherwise idle | Every packet vanished | Nothing of that second |
| Only a hub leaves the reports out | The first leg had the whole path's loss and delay | The reports are unknown on legs, and other flows are judged as usual |

**Left.** On a quiet, sampled lane the lists of unsampled packets name flows only by tags. So reports that only the far tap lists still look like strangers
while the marks differ, and can make loss unknown: `test_b87_*` in `tests/known/test_left_at_taps.py`.

**Tests.** `test_a_probe_that_has_not_heard_of_a_new_collector_hides_no_loss` and `OwnTraffic.*`.
