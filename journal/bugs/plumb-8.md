# plumb-8: a watch with torn datagrams is shed more than other flows

State: open.

Found by a model tester. The watch had 2 samples, where 0.7.0 kept 26 to 29.

**Cause.** The fix of [rates-5](rates-5.md) charges the notes of torn datagrams to the watches' sixteenth of the budget.

**Next.** Let notes come on top of that share.
