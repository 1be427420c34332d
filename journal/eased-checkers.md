# Were the checkers eased too far?

B122 to B127 and B156 list checks that gained an excuse before 0.7.0. A model that wrote none of them read each change, and asked whether a wrong answer could now pass.

| Bug | Excuse | Finding |
|---|---|---|
| B122 | Rows of a guessed capture may be in the wrong second | Sound. They may be off only as far as the guess truly missed, and must state an error that covers it. |
| B123 | `not_capturing` of a tap that is silent to the end | Sound. A stopped probe writes the same file. |
| B124 | The truth may lie from `sent` to `sent + repeats` | Sound for counts. A path is short if it leaves over 1% of its copies as repeats. |
| B124 | Packets that straddle the first flow second; directions that were not read | Sound. The first only adds them to the truth as optional, and the second is reported as unread. |
| B125 | New final rows after an upgrade; old evidence proves "some" roll-ups | Sound. No row may join a final segment, and both releases must give the same verdict on the evidence. |
| B126 | No reference for a lane while any hub on its way has a doubtful batch | Too wide. `egress` and `ingress` read no hub, and are now compared. |
| B126 | Lanes that an answer only counts | Sound. The missing lanes must be within that count, and in the shards that it names. |
| B127 | The counted work was renewed | It checks cost and no answer. Each renewal's commit gives the change. |
| B156 | An empty transit that never turns final; a spoke's legs are late while its hub is struck | Sound. The first only if it never had packets and the legs are final. Legs cannot be judged without their hub. |

B131, the kinds of packet to which the checker owes no fate, was not reviewed.
