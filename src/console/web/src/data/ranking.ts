// The worst flows of a period, though some of its seconds may not be final.
import { type Page, type Parameters, type Row, type Status, get } from "./api";
import { flowName } from "./flows";
import { stepOf } from "./period";

export const flowKey = ({ flow, src_site, dst_site }: Row): string =>
  JSON.stringify([flow && flowName(flow), src_site, dst_site]);

const entryKey = (row: Row) => `${flowKey(row)} ${row.segment} ${row.from} ${row.flow?.dscp}`;

/** As the API ranks. */
function scoreOf(row: Row, order: Parameters[string]): number {
  if (order === "loss") return row.lost;
  return (order === "delay" ? row.delay_us : row.variation_us)?.max ?? Number.NEGATIVE_INFINITY;
}

/**
 * The API leaves out a sum that lacks provisional seconds, so one dead probe would hide every flow of its site. Such a
 * flow is ranked by the worst of its final parts: the time before the holdup, or a final row since.
 */
export async function rankFlows(
  question: Parameters,
  limit: number,
  status: Status,
  cancel: AbortSignal,
): Promise<Page> {
  const ask = (changes: Parameters) => get<Page>("flows", { ...question, limit, ...changes }, cancel);
  const page = await ask({});
  if (!page.unavailable.some((part) => part.startsWith("some provisional rows"))) return page;
  const [start, end] = [Number(question.start), Number(question.end)];
  const since = Math.min(Math.max(status.oldest_unfinished ?? end, start), end);
  const parts = await Promise.all([
    since > start ? ask({ end: since, state: "final" }) : undefined,
    since < end ? ask({ start: since, step: stepOf(end - since), state: "final" }) : undefined,
  ]);
  const byRank = (a: Row, b: Row) => scoreOf(b, question.order) - scoreOf(a, question.order) || b.seconds - a.seconds;
  const rows = new Map(page.rows.map((row) => [entryKey(row), row]));
  for (const row of parts.flatMap((part) => part?.rows ?? []).sort(byRank)) {
    if (!rows.has(entryKey(row))) rows.set(entryKey(row), row);
  }
  return { ...page, rows: [...rows.values()].sort(byRank).slice(0, limit) };
}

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
