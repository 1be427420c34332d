# fresh8-2: With three edge probes, a carrier's outage raised a second alert

State: fixed.

A model tester found it. It was a regression of [auditor-8](auditor-8.md)'s fix.

**Fix.** The rule allows for 8 edge probes, not 2.

**Left.** With more, the second alert remains. A tunnel's outage raises none beside another segment's of over an eighth of its length.

**Test.** A case in `rules_test.yml`.
