# rows-5: Fragments inside a fragmented tunnel: WAN loss is reported as delivered, and then as lost in `ingress`

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Wrong answer.** P55, P1.
- **Trigger:** 4,000-byte UDP through GRE that fragments its own packets. Only the WAN loses frames.
- **Got:** lost 102 in `end_to_end`, 36 in `wan` and 85 in `ingress`. Control: 74, 74 and 0. The same at 1 in 1 in `analyze`.
- **Cause:** src/packet/admission.cpp:119 follows only the outer datagram if that is a fragment, so the inner one passes for whole.
  Also seen in `analyze` with an unfragmented inner packet: if the outer's second piece is lost in the WAN, it is lost in `wan` and again in `ingress`.
