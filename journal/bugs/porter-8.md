# porter-8: datagrams whose small fragment comes first are never delivered, and a healthy tap is blamed

State: fixed as far as the blame goes.

A model tester found it, and read the cause in the code.

- **Promise:** P42, P47, P55.
- **Shows:** a WAN router cuts full-size packets into 24 and 1,456 bytes. At 1 in 16, 205 of 618 are unknown, with `tap_missed_packets` at the near tap, and all 13 real losses are hidden.
- **Cause:** a first fragment with under 72 bytes is hashed as if it were the whole packet (`can_hash`, `read_core`), and becomes a stranger. No page names this.

**Tried, and undone.** The probe joined such a fragment with the next ones before hashing it, and the find held. But a model tester found three new bugs. Where the cut lay before both taps, a lost second piece was unknown (miller-3), and nothing matched if only one tap could join (miller-7).
A lone piece, held for 20 ms, came too late for its batch and blinded a live tap (miller-13). A fix must leave the digest alone, and mark the short record instead.

**Test.** `tests/finds/capture/small_fragment_comes_first.py`.

**Fix.** No mark was needed. If a flow's datagrams are cut up between the stages and none of those has a sender, its strangers are no signs against the near tap. The datagrams stay `inconclusive` at the far one, with the flow's real loss.
The script now accepts that. Excusing only the records that came in fragments was not enough, since the flow's witnesses are strangers too.
