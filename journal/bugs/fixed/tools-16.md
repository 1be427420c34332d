# tools-16: One flipped bit in a backup's record of expiry cost a shard's roll-ups

State: fixed.

Found by a model tester. After a restore, no old minute was served, though its pack was whole.

**Cause.** Without the record, expired heights counted as lacking. `recover` wrote them off, and a roll-up over lost heights is not served.

**Fix.** When the record cannot be read, heights that are missing under a held roll-up count as expired.

**Test.** `Faults.ADamagedRecordOfExpiryCostsNoRollUp`.
