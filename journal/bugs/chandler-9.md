# chandler-9: a hub that sends the same unchanging heartbeat still hides its spoke's outage after 2 s

State: open.

A model tester found it, in a variation of [gleaner-1](gleaner-1.md), whose second fix is meant to find the first 12 s.

- **Severity:** low to medium. Hidden loss, with an untrue reason.
- **Promise:** P42, P47. One ordinary fault.
- **Shows:** a spoke and its hub send one unchanging IPv6 heartbeat to a server beyond the hub. The first leg is out for 10 s. Of 20 drops 5 are lost, and the rest are unknown, mostly as `packets_rewritten`. If the beats are numbered 18 are lost. 0.7.0 finds 17.
- **Cause:** `EarlierLikes::came_beside` (src/match/fate/loss/earlier_likes.cpp) wants the last two arrivals to be two groups. All of such a flow's packets are one.

**Test.** `tests/finds/hubs/hub_sends_the_same_heartbeat.py`.
