# clients-5: `verify` called a sound chain broken

State: fixed.

Found by a model tester. Path and flow rows of different times fetched two pieces of one chain. The paths' evidence now spans both.

Test: `Auditing.PathsAndFlowsOfDifferentTimesFormOneChain`.
