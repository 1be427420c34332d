# alerts-5: Unknown packets cleared `SojournPathLoss` while the loss went on

State: fixed.

Found by a model tester.

**Cause.** The rule for clearing allowed a tenth of the packets to be unknown, and a blind tap turns just the lost ones into that.

**Fix.** Unknown packets count as lost there.

**Cost.** An alert on a path that always has unknown packets beyond half its threshold stays until they end.

**Test.** "a loss alert stays when a blind tap turns its lost packets into unknown ones", in `deploy/prometheus/rules_test.yml`.
