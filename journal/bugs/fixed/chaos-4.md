# chaos-4: `/flows` gave a late receiver's or hub's traffic as none

State: fixed.

A model tester found it, on real processes of 0.7.0. Answers had no row and named nothing.

**Cause.** Only the source's probes were asked whether they were late.

**Fix.** `Agenda::unheard` also asks the receiver's hand-offs for `ingress`, and the hubs' for legs and transits.

**Test.** `NamedTime.FlowsIntoALateReceiverAreAwaited`.
