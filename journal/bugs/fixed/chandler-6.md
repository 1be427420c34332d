# chandler-6: a quiet flow whose IP IDs change is still lost if its port is busy on any other path

State: fixed.

A model tester found it, in a variation of [B135](B135.md) that its entry does not list as left. 0.7.0 has it too.

- **Severity:** medium to low. False loss with no fault. DNS, NTP and syslog are busy at most central sites.
- **Promise:** P1, P49.
- **Shows:** at 1 in 16, a device changes the IP IDs of four hosts' logs from a to b, two a second each. Site a also sends 100 a second to that port at c. Of 15 samples 4 are lost, though all arrive. So it is if b gets them from c, or sends them to a. With another port none is.
- **Cause:** `QuietServices` (src/packet/quiet_services.h) counts by port alone, over all of a probe's lanes and both directions. So the service rests, and leaves no traces on the quiet path.

**Test.** `tests/finds/nat/changed_ip_ids_on_a_port_busy_elsewhere.py`.

**Fix.** A service that rests has no traces, and so [a loss needs a control](../../a-loss-needs-a-control.md) of another kind. The test is `test_an_edited_packet_is_not_lost_though_its_port_is_busy_on_another_path`.
