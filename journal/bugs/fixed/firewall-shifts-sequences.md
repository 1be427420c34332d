# firewall-shifts-sequences: a SYN that matched cleared its rewritten flow

State: fixed.

A model tester's captures showed it: 168 packets lost, where none was. The firewall shifts only acknowledgement numbers, so a SYN passes unchanged.

**Cause.** As [rows-12](rows-12.md), one match cleared a whole flow.

**Fix.** Earlier matches are no alibi once the flow's later strangers outnumber them. When sampled, a short flow may have no stranger, so beside a device that edits TCP
a lone first match counts only if most of its host's packets match. The test of whether strangers stop in an outage was suspected too, and needed no change.

**Test.** `PartialEdits.ASynThatMatchesClearsNoneOfItsFlow`.
