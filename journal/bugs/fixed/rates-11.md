# rates-11: under `auto`, a translated flow beside a scan was lost as the traffic ended

State: fixed.

It was left of [rates-8](rates-8.md), and found by the model that fixed that. Six of eight pairs of link speeds gave 1 to 25 false losses.

**Cause.** A name counted as known once the far stage had a record of it, since that record had its chance to be paired. But in the last slot the far probe keeps everything, and the near one had thinned that packet away.

**Fix.** Only a record that the near stage would surely have kept counts (`add_tried_names`). All eight now lose nothing.

**Cost.** Behind a NAT, a few more packets beyond the even sample are unknown. In 1,000 mixes of `nat_mix.py`, the owed loss found went from 99.799% to 99.798%.

**Test.** `tests/finds/nat/translated_flow_beside_a_scan.py`.
