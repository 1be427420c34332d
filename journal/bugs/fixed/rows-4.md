# rows-4: one VPN user made a cut-off subnet unknown

State: fixed.

A model tester found it: 10 encrypted packets a second at the near site hid all 677 losses to a subnet that was down.

**Cause.** As [rows-3](rows-3.md): one encrypted frame, or one asker's chance bit, passed for the subnet's answers in disguise.

**Fix.** Encrypted frames must exceed their level while the subnet was reached by half as many as it is asked. Frames to askers must be enough too, and an
asker that other subnets also hear from is a server, whose visitors say nothing. It costs nothing.

**Test.** `CutOff.AVpnMayCarryTheAnswersOnlyIfItBringsAboutAsMany`.
