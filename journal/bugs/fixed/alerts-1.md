# alerts-1: A dead probe cleared a true loss alert, and raised a false one

State: fixed.

Found by a model tester.

**Cause.** The counters stopped and the 5 minutes slid on, so the share was of an ever shorter tail.

**Fix.** While results are late and a path's counters stand still, its alert neither begins nor clears. One that was already pending goes on. The guard on the site's probes that another rule has would have hidden real loss after any blip of a tap.

**Test.** "the tail of the time before a probe's death neither clears a loss alert nor raises one", in `deploy/prometheus/rules_test.yml`.
