# history-3: a late or blind hand-off was called a tunnel

State: fixed.

Found by a model tester. `WanSight` took every packet that `wan` lacked for one that passed no hand-off.

Fix: they all still count as unknown, but only those that the hand-off's late or blind seconds cannot explain are `unseen`. That is exact for rows of one second. A sum allows its blind seconds twice their share.

Pages of flows have no blind rows to go by, so a hand-off's restart gave them up to 100% `unseen`. One that finds any now asks the path's rows too
(`test_a_page_of_flows_calls_a_tunnel_unseen_but_not_a_blind_handoff`).

Left: beside blind time, such a page names no tunnel that is too small to show in the path.

Test: `SlaReport.WhatALateOrBlindHandOffMissedIsUnknownButNoTunnel`.
