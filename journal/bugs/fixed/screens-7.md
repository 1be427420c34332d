# screens-7: "lost the most" marks a leg that did not

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P186.
- **Trigger.** Each leg has two carriers. The first leg loses 10% on both, and the second 15% on one.
- **Expected.** The mark on north → south, which lost 1,609 of 16,142, or on the one carrier's box.
- **Got.** "south → ops · lost the most", which lost 1,116 of 14,518, at every length.
- **Cause.** `parts/legs.tsx:38` picks the worst row, and `:47` marks the heading of its whole leg.
- **Rule.** What is marked is what was compared.

**Fix.** Whole legs are compared, as they are marked.

**Test.** The script screens-7.
