// One line for each of the worst flows, whose rows may be of several segments.
import { type Page, type Parameters, type Row, getPage, joinPages } from "./api";
import { flowName } from "./flows";

export const flowKey = ({ flow, src_site, dst_site }: Row): string =>
  JSON.stringify([flow && flowName(flow), src_site, dst_site]);

/** With each sample weighed by its rate, as the API ranks them. */
export const packetsLost = ({ lost, one_in, estimated }: Row): number => estimated?.lost ?? lost * one_in;

/** Of ranked rows. End to end repeats what the stages lost, so a stage that lost most of it says more. */
export function worstOfEachFlow(rows: Row[], byLoss: boolean): Row[] {
  const telling = ["leg", "transit", "wan", "egress", "ingress", "end_to_end"];
  const saysMore = (row: Row, known: Row) =>
    telling.indexOf(row.segment) < telling.indexOf(known.segment) &&
    packetsLost(row) >= (known.segment === "end_to_end" ? 0.8 : 1) * packetsLost(known);
  const worst = new Map<string, Row>();
  for (const row of rows) {
    const known = worst.get(flowKey(row));
    if (!known || (byLoss && saysMore(row, known))) worst.set(flowKey(row), row);
  }
  return byLoss ? [...worst.values()].sort((a, b) => packetsLost(b) - packetsLost(a)) : [...worst.values()];
}

/**
 * Behind a NAT a flow has one name at the edges and another at the hand-offs, and no row links the two. Where a path's
 * flows lose their name on the way, this gives the keys of those that only its hand-offs know.
 */
export function otherNames(rows: Row[]): Set<string> {
  const keysIn = (segment: string) => new Set(rows.filter((row) => row.segment === segment).map(flowKey));
  const [whole, inTheWan] = [keysIn("end_to_end"), keysIn("wan")];
  const pathOf = (row: Row) => `${row.src_site}\n${row.dst_site}`;
  const renaming = new Set(rows.filter((row) => whole.has(flowKey(row)) && !inTheWan.has(flowKey(row))).map(pathOf));
  const atAnEdge = new Set([...whole, ...keysIn("egress")]);
  return new Set(rows.filter((row) => renaming.has(pathOf(row)) && !atAnEdge.has(flowKey(row))).map(flowKey));
}

/** The flows that match `common` and any one of `choices`, on `carrier` if that is given. */
export interface Search {
  common: Parameters;
  choices: Parameters[];
  carrier?: string;
}

export const mostRanked = 20_000;

/** As the API ranks them. */
function badnessOf(row: Row, order: Parameters[string]): number {
  if (order === "loss") return packetsLost(row);
  return (order === "delay" ? row.delay_us : row.variation_us)?.max ?? -Number.MAX_VALUE;
}

/** The API has no filter for a carrier, so it is asked for more until the others' flows no longer crowd the list. */
async function worstOn(
  carrier: string | undefined,
  question: Parameters,
  wanted: number,
  cancel: AbortSignal,
): Promise<Page> {
  for (let limit = wanted; ; limit = Math.min(8 * limit, mostRanked)) {
    const page = await getPage("flows", { ...question, limit }, cancel);
    const rows = page.rows.filter((row) => !carrier || row.carrier === carrier);
    if (rows.length >= wanted || page.rows.length < limit) return { ...page, rows };
    const beyond = { kind: "unfinished", text: `flows beyond all carriers' worst ${limit}` };
    if (limit === mostRanked) return { ...page, rows, omissions: [...page.omissions, beyond] };
  }
}

export async function getWorst(
  { common, choices, carrier }: Search,
  limit: number,
  cancel: AbortSignal,
): Promise<Page> {
  const ask = (choice: Parameters) => worstOn(carrier, { ...common, ...choice }, limit, cancel);
  const page = joinPages(await Promise.all(choices.map(ask)));
  if (choices.length > 1) page.rows.sort((a, b) => badnessOf(b, common.order) - badnessOf(a, common.order));
  return { ...page, rows: page.rows.slice(0, limit) };
}

/** Enough of the worst rows for so many flows, however many rows each has. `isCut` if there may be more. */
export async function getWorstFlows(
  search: Search,
  flows: number,
  cancel: AbortSignal,
): Promise<Page & { isCut: boolean }> {
  const isOfOneSegment = search.common.segment !== undefined;
  for (let limit = isOfOneSegment ? flows : 4 * flows; ; limit = Math.min(4 * limit, mostRanked)) {
    const page = await getWorst(search, limit, cancel);
    const isCut = page.rows.length === limit;
    if (!isCut || isOfOneSegment || limit === mostRanked || new Set(page.rows.map(flowKey)).size >= flows)
      return { ...page, isCut };
  }
}
