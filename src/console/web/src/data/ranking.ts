// One line for each of the worst flows, whose rows may be of several segments.
import type { Row } from "./api";
import { flowName } from "./flows";

export const flowKey = ({ flow, src_site, dst_site }: Row): string =>
  JSON.stringify([flow && flowName(flow), src_site, dst_site]);

/** Of ranked rows. End to end repeats what the stages lost, so a stage that lost most of it says more. */
export function worstOfEachFlow(rows: Row[], byLoss: boolean): Row[] {
  const telling = ["wan", "egress", "ingress", "end_to_end"];
  const saysMore = (row: Row, known: Row) =>
    telling.indexOf(row.segment) < telling.indexOf(known.segment) &&
    row.lost >= (known.segment === "end_to_end" ? 0.8 : 1) * known.lost;
  const worst = new Map<string, Row>();
  for (const row of rows) {
    const known = worst.get(flowKey(row));
    if (!known || (byLoss && saysMore(row, known))) worst.set(flowKey(row), row);
  }
  return byLoss ? [...worst.values()].sort((a, b) => b.lost - a.lost) : [...worst.values()];
}
