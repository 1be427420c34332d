# hubs-12: one carrier's outage of a thin group is also a suspected outage of the other

State: fixed.

A model tester found it, and read the cause in the code.

- P201, P128, P277. One ordinary fault, at the default rate.
- **Trigger:** Red drops south's copy, while Blue takes ops'. **Got:** "Suspected outage from north to south, on Blue", 60 suspect seconds, and Blue is `inconclusive`.
- **Cause:** as hubs-8. `follow_unsampled` follows every near tap's packets, including copies that the receiver is not owed.

**Fix.** That of [hubs-8](hubs-8.md).

**Test.** `tests/finds/multicast/outage_of_a_thin_group.py`.
