# K74: "Only an administrator can give orders" and "no payload leaves a probe" have no test

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. "Only an administrator can give orders" and "no payload leaves a probe" have no test.

Both held. **Tests.** `Orders.AreTakenOnlyFromAnAdministrator` gives orders under each other role. `test_no_payload_leaves_a_probe` reads a probe's link in plain text,
and looks for any 8 bytes of random payloads.
