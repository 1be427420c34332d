# storage-7: With short flows, results outgrew the cap until the disk was full

State: fixed.

A model tester found it, on real processes. Minutes of short flows are about as large as their seconds, and took 96 MiB under a cap of 61.

**Cause.** Minutes expire only once hours cover them, and hours were made only for a whole book of 16,384 blocks. A book with written-off
heights never got any.

**Fix.** Above the cap, or in a book that cannot be whole, hours are made from each pack of minutes, and joined later. Expiring minutes
without hours would have cost the 13 months of path history. A replica can now hold a whole book of minutes beside hours for a part of it.
The first version counted those rows twice, so a query now passes over such hours.

**Cost.** Packs of hours come in two more sizes, which 0.5.0 does not take from a peer.

**Test.** `ShortHours.LetTheCapHoldBeforeABookIsWholeAndCountEachRowOnce`.
