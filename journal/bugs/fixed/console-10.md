# console-10: smaller faults

State: fixed.

A model tester found them. The tests are in `tests/system/test_console_wording.py`.

| Fault | Now | Test |
|---|---|---|
| Two probes were "silent for 9 s" when one had been for 321 s, and `retire` named only the first | The range of silences, and `retire NAME` | `test_fleet_gives_each_probes_silence` |
| An address with a port matched a flow that had them at different ends | Each end is asked for by itself | `test_an_address_with_a_port_is_one_end_of_a_flow` |
| A live report covered other times than the dates above its link | It shows its length, and the report its dates | `test_a_live_report_claims_no_dates` |
| "Stale since" used the browser's clock | The collector's | `test_stale_since_is_by_the_collectors_clock` |
| A collector that had just started said that the others cannot be reached | "cannot be reached from" that collector, which is true | `test_fleet_gives_each_cause_once_and_a_frozen_collector_shows_as_stale` |
| `order=constructor` blanked the page | The API's refusal is shown | `test_an_unknown_order_is_refused` |
