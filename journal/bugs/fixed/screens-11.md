# screens-11: an incident's count is not that of the times beside it

State: fixed.

A model tester found it, and read the cause in the code.

Plain use, and small. P134.
- **Trigger.** A burst begins or ends 15 to 30 ms across a second's border.
- **Got.** "752 samples lost, 10:56:32 to 10:56:36". The rows of that time lost 742. It was so for 3 bursts of 4.
- **Cause.** `lost` is from `counted_start` to `counted_end`, as the API documents, but `parts/incidents.tsx:124` shows `start` and `end`.
- **Rule.** A count is shown with its own times.

**Fix.** A line gives the counted times wherever they differ from its own.

**Test.** The script screens-11.
