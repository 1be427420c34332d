# reader-leads: Leads about answers that break no promise

State: no broken promise.

Model testers read these in the code. Each does what they say.

| Lead | Why no promise is broken |
|---|---|
| A `[[maintenance]]` time with no offset is UTC | So is every such time in the commands and the console, and reports list their windows in UTC. The manual now says so there too. Refusing it would shut out stored files. |
| A stream with no window lacks the backlog that was waiting as it began | Its window starts at the newest results, and goes by the rows' time. The manual now says how to start earlier. |
| `report` exits 0 with `unavailable` set | Every format names what it lacks, and those lines are `inconclusive`. Only `paths` and `flows` promise to fail. |
| One sample with no clock bound makes a thin path's range of variation reach the loss wait | The range holds the truth, and `met` is never promised. |
| A series of two carriers takes neither's threshold | Nor can such a path breach either's in a report. |
| `SojournCollectorDiskLow` can come after a small disk refuses input | It fires as listed, and `SojournFinalityLate` tells of the rest. |
| `doctor` passes a hash secret that differs from other probes' | It promises to check that the secret is usable, and no collector has it to compare. Those paths' rows say `settings_differ`. |
