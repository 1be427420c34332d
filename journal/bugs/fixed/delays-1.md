# delays-1: behind a NAT, a source that its site contradicts was trusted

State: fixed.

A model tester found it. A hand-off's source was 2 ms wrong, with a NAT between it and its edge. All 40 `wan` rows were 2 ms off within 16 µs.

**Cause.** Hop samples were joined by the whole digest, whose last 18 bits a NAT changes. Probes already chose the same samples, since they go by the leading bits. No test of clocks had a NAT on a hop; the solver's lab now can.

**Fix.** A hand-off that shares too few whole digests with the edges is joined by the 46 portable bits. A pair counts only if no other sample of the site in the window has those bits. The rows now have a bound of 10 ms, and the status names both probes.

**Not built.** Joining all samples by the portable bits would pair two flows that carry the same bytes, at sites with no NAT. Joining by the 32-bit core would reach firewalls that renumber, but an empty segment's core may be just its IP ID. So a hop whose only traffic is renumbered TCP is still not compared.

**A slip.** The first version also counted the table's spare place, which kept an index from an earlier site. ASan caught the write out of bounds.

**Cost.** One more pass over a site's hop samples for such a hand-off. No format changes.

**Test.** `Suspects.AnEdgeContradictsItsHandoffAcrossANat`, and `tests/finds/clocks/contradicted_source_behind_a_nat.py`.
