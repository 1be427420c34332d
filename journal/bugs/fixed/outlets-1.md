# outlets-1: A hub's blind tap clears the loss alert of the leg that begins there

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise. One ordinary fault.** P124.
- **Trigger:** north -Red- hub -Blue- ops. `SojournPathLoss` fires for Blue's leg. The hub's tap on Blue then goes dark, and the loss goes on.
- **Expected:** it stays, as when the tap at ops goes dark. "A silence that is the monitor's own fault does not count" (rules.yml).
- **Got:** it resolves after 5 minutes. Only the warning `SojournProbeBlind` is left, while Blue loses five times its limit.
- **Repeats:** 2 of 2.
- **Cause:** `path:sojourn_deserted:bool` (deploy/prometheus/rules.yml:202) takes the packets of Red's leg for traffic that has left Blue. Its guard looks only at probes of `src_site` and `dst_site` (:213).
- **Rule:** trouble at any site of a path keeps its alerts, and another leg's packets never show that traffic has left.
- **Elsewhere:** a hub's dead probe should clear them after half an hour, by the same rule.

**Fix.** Only packets of the same step show that traffic has left, and trouble at any hub of the path keeps its alerts.

**Cost.** After a move to another hub, the alert clears in half an hour, and not 5 minutes.

**A second cause.** The script still failed now and then. As the 5-minute window drains, it holds only the last packets before the tap went dark. If 20 or more of those were all delivered, the path counted as mended. A path whose counters stand still is now held up by trouble at the probes of its ends or its hub, as it was by late results.

**Test.** Three cases in `deploy/prometheus/rules_test.yml`, and the script outlets-1.
