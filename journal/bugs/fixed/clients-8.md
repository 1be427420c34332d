# clients-8: Packets to the probe's own host vouched for a dead mirror

State: fixed.

Found by a model tester. Polled from another site twice a second, the probe called 4,464 packets lost.

**Cause.** The host's own frames were hollow only off the lanes.

**Fix.** Once an interface has been sent ERSPAN or TZSP, its own unwrapped frames are hollow on a lane too. They cannot always be: on a router or an end host they are the measured traffic.

**Left.** A probe that starts while its mirror is already off, or whose mirror is a plain port with an address, cannot know this.

**Test.** `BlindSpots.AHostThatIsSentAMirrorDoesNotVouchByItsOwnPackets`.

**End.** What the site sends now shows that such a tap lacks flows ([notices](../../notices.md)): `test_a_thinned_tap_gives_no_loss[only-its-own-host-*]`. Where it sends nothing, that is a limit: `test_two_truths_a_probe_that_sees_only_its_own_host_beside_one_way_traffic_reads_loss`.
