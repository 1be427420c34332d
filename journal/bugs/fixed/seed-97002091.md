# seed-97002091: drops were blamed for packets that other settings had hidden

State: fixed.

Found by the simulation's `upkeep` mode. 0.6.0 has it too.

**Cause.** A probe had restarted out of reach, on an old network file and with a loose axis. Its packets' waits were 5 s long, and ran into real drops at the next tap. Those were named first, though no packet could have matched.

**Fix.** Other settings at the time that a packet left are named first. No packet's fate changes.

**Test.** `Loss.OtherSettingsAreNamedBeforeDropsLaterInTheWait`.
