# history-3: a late or blind hand-off was called a tunnel

State: fixed.

Found by a model tester. `WanSight` took every packet that `wan` lacked for one that passed no hand-off.

Fix: they all still count as unknown, but only those that the hand-off's late or blind seconds cannot explain are `unseen`. That is exact for rows of one second. A sum allows its blind seconds twice their share.

Left: pages of flows have no blind rows to go by, and can still give `unseen` for a blind hand-off.

Test: `SlaReport.WhatALateOrBlindHandOffMissedIsUnknownButNoTunnel`.
