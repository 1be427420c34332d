# K50: Loss that is spread over a site's thin paths was no incident

State: fixed.

Found by the project's own runs. `incidents_bench 24 40 10` missed 2.2% loss for 8 s at one site: 108 samples over 78 paths, none of which stood out by itself. It was first called no broken promise, which a model tester disputed.

**Fix.** A path also gives its suspected bursts, those of e^8 and more. Where one site has far more of them in a short time than in the hours around, they are an incident, or join the loss that a busier path shows.

**Rejected.** Summing the site's seconds, which would find a quarter as much loss. It sends every thin path's every lost sample to the collector that answers, a gigabyte for a day at 250 sites by estimate.

**Cost.** More episodes pass between collectors. Such an incident has no `loss_percent`, since its bursts were picked for being high, and its times can be some seconds off.

**Left.** The bench now finds 133 of 143. Seven of the rest hit one path and lost 0 to 2 samples, which background loss also does, and three are listed with an end over 2 s off.

**Tests.** `Incidents.LossThatIsSpreadOverASitesThinPathsIsOne`, `Incidents.SteadyLossOnASitesThinPathsIsNone`.

**What is left is a limit of sampling.** `incidents_bench 24 40 10` still finds 133 of 143: seven single paths are not seen, and three losses or rises are timed 3 to 9 s off. A few lost samples are the same whether trouble or background took them. The list names such paths as `unjudged`, which `IncidentErrors.EveryIncidentOfADayOnThinPathsIsFoundOrItsPathIsNamed` holds on a smaller day.
