# B146: An outage of all that one fibre carries is unknown

State: no fix.

The project's own reading found it. A fibre that goes dark and keeps its link gives the probe the same frames, and must give no loss. Hellos on each fibre tell them apart.

**Test.** `SeveralInterfaces.TwoTruthsAnOutageOfAllThatAFibreCarriesReadsAsADarkFibre`.
