# probes-10: On thin links, resends take reports to 2.5% of the link

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. A study of packet captures gave no fix. TCP resends a chunk when a later ping shows its loss, 89 ms after it in one capture, and after a cut joins several into one segment of 1,300 bytes, which is over the window by itself.
The kernel's pacing halves its gap after an idle spell. One chunk in flight would starve a long link, and chunks of half the size would halve a thin link's samples.

- **Severity:** other broken promise. **Promise:** P82 ("with headers, handshakes and resends").
- **Trigger:** `link_mbps = 10`, and 5% loss or brief cuts on the uplink.
- **Got:** the busiest 100 ms, captured on the uplink, is below. K83 has none of this.

  | Link | Calm | 5% loss | Brief cuts | Other |
  |---|---|---|---|---|
  | 10 Mb/s, 3 runs | 0.90% | 1.16 to 1.54% | 2.05 to 2.53% | 1.43% as a 10 s cut begins (one run) |
  | 30 Mb/s | 0.78% | 1.13% | 1.20% | 1.08% as a cut begins |
  | 100 Mb/s | 0.73% | 0.92% | 0.89% | 1.04% at 20% loss |
  | 2,000 Mb/s | | 0.09% | 0.90% | 0.92% in catch-up |

- **Cause:** a thin link's chunks fill each window (src/probe/uplink/budget.cpp:64), and TCP's resends leave beside them. They are counted only at the next tick (src/probe/uplink/failover.cpp:85). The kernel's pacing is for each socket, so an old and a new connection add up.
- **Fix:** on a thin link, send no chunk while one is unacknowledged or a resend is recent.
