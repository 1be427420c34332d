// A path's headlines: each spell of loss by itself, with the API's figures for exactly that spell.
import { holdupsOn } from "../data/absence";
import {
  type Direction,
  type Incidents,
  type Parameters,
  type Row,
  type Segment,
  get,
  getRows,
  urlOf,
} from "../data/api";
import {
  carriersOf,
  clockTime,
  count,
  counted,
  countsText,
  groupBy,
  lengthText,
  segmentNames,
  shareText,
  spanText,
  unitOf,
} from "../data/figures";
import { type Clock, type Period, around, finishedOf, getSteps, holding, roundedDown, stepOf } from "../data/period";
import { type ViewProps, linkTo, linkWith } from "../data/place";
import { type Spell, spellsIn } from "../data/spells";

export interface Finding {
  spell: Spell;
  sum: Row;
  /** The period may hide its start, or its end. */
  cutAtStart: boolean;
  cutAtEnd: boolean;
}

export interface Findings {
  shown: Finding[];
  more: number;
}

const filtersOf = ({ first: { src_site, dst_site, segment, from }, start, end }: Spell) => ({
  src_site,
  dst_site,
  segment,
  from,
  start,
  end,
});

const mostSharpened = 3;

const worstFirst = (a: Spell, b: Spell) => b.lost - a.lost;

/** A spell of `whole` counts only where its `parts` lack much of its loss, as when a tunnel hides traffic from them. */
function withoutRepeats(spells: Spell[], rows: Row[], whole: Segment, parts: Segment[]): Spell[] {
  const staged = spells.filter((spell) => parts.includes(spell.first.segment));
  // Segments may sample at different rates, so their losses are compared in packets.
  const packetsLost = (counts: (row: Row) => boolean) =>
    rows.filter(counts).reduce((lost, row) => lost + row.lost * row.one_in, 0);
  const isExplained = ({ first, start, end }: Spell) => {
    const beside = staged.filter((spell) => spell.start <= end && start <= spell.end);
    // A part that was losing when last decided may be losing still, while its newest seconds wait.
    const decidedUntil = Math.min(end, ...beside.filter((spell) => spell.closesRows).map((spell) => spell.end));
    const inParts = (row: Row) => parts.includes(row.segment) && row.time <= end && start <= row.time + row.seconds;
    const inWhole = (row: Row) =>
      row.segment === whole && row.from === first.from && start <= row.time && row.time < decidedUntil;
    return beside.length > 0 && packetsLost(inParts) >= 0.75 * packetsLost(inWhole);
  };
  return spells.filter((spell) => spell.first.segment === whole && !isExplained(spell));
}

function spellsOf(rows: Row[]): Spell[] {
  const entries = groupBy(rows, (row) => `${row.segment} ${row.from}`);
  const spells = entries.flatMap(([, entry]) => spellsIn(entry));
  return [
    ...spells.filter(({ first }) => first.segment !== "wan" && first.segment !== "end_to_end"),
    ...withoutRepeats(spells, rows, "wan", ["leg", "transit"]),
    ...withoutRepeats(spells, rows, "end_to_end", ["egress", "wan", "ingress"]),
  ];
}

/** Where the final seconds of a direction's rows may end: for all of them, and for those that are held up. */
const finalEndsOf = (clock: Clock, { src_site, dst_site }: Direction, end: number) =>
  [finishedOf(clock), ...holdupsOn(clock.status, end, src_site, dst_site).map(({ since }) => since)].filter(
    (time) => time < end,
  );

/** A row with a pending packet, or none because its sum is held up, gives way to one of the seconds that are final. */
async function decidedRows(rows: Row[], filters: Parameters, step: number, ends: number[], cancel: AbortSignal) {
  const parts = ends.map((end) => getSteps("paths", filters, { start: roundedDown(end, step), end, step }, cancel));
  const all = [rows, ...(await Promise.all(parts)).map((page) => page.rows)].flat();
  const decided = all.filter((row) => row.pending === 0).sort((a, b) => a.time - b.time || a.seconds - b.seconds);
  // The longest of those that begin together.
  return [...new Map(decided.map((row) => [JSON.stringify([row.time, row.segment, row.from]), row])).values()];
}

/** An hour's row would show a short outage as an hour of mild loss, so a spell is sought again in finer rows. */
async function sharpened(spell: Spell, period: Period, ends: number[], cancel: AbortSignal): Promise<Spell[]> {
  const coarse = spell.first.seconds;
  const [start, end] = [Math.max(spell.start - coarse, period.start), Math.min(spell.end + coarse, period.end)];
  const step = stepOf(end - start);
  if (step >= coarse) return [spell];
  const page = await getSteps("paths", filtersOf(spell), { start: roundedDown(start, step), end, step }, cancel);
  const inside = ends.filter((time) => start < time && time < end);
  const rows = await decidedRows(page.rows, filtersOf(spell), step, inside, cancel);
  // Seconds that have no final rows yet hide none of the others.
  const isWhole = page.omissions.every(({ kind }) => ["provisional", "awaited", "unwatched"].includes(kind));
  const finer = isWhole ? spellsIn(rows).sort(worstFirst) : [];
  if (finer.length === 0) return [spell];
  const sharpest = await Promise.all(
    finer.slice(0, mostSharpened).map((part) => sharpened(part, period, ends, cancel)),
  );
  return [...sharpest.flat(), ...finer.slice(mostSharpened)];
}

/** A burst begins and ends inside a second, which may or may not be taken in. Where it is an incident, that decides. */
async function timedAsItsIncident(spell: Spell, period: Period, cancel: AbortSignal): Promise<Spell> {
  const { from, ...path } = filtersOf(spell);
  const { incidents } = await get<Incidents>("incidents", { ...path, segment: undefined, flows: 0 }, cancel);
  const isOfIt = ({ src_site, dst_site, from: entry }: Direction & { from: string }) =>
    src_site === path.src_site && dst_site === path.dst_site && entry === from;
  const same = incidents.find(
    ({ kind, paths, start, end }) =>
      ["loss", "outage"].includes(kind) &&
      paths.some(isOfIt) &&
      Math.max(Math.abs(start - spell.start), Math.abs(end - spell.end)) <= 2,
  );
  return same ? { ...spell, start: Math.max(same.start, period.start), end: Math.min(same.end, period.end) } : spell;
}

/** `both` are the period's rows in either direction. */
export async function findingsIn(
  both: Row[],
  direction: Direction,
  clock: Clock,
  period: Period,
  most: number,
  cancel: AbortSignal,
): Promise<Findings> {
  const ends = finalEndsOf(clock, direction, period.end).filter((time) => time > period.start);
  const own = both.filter((row) => row.src_site === direction.src_site);
  const rows = await decidedRows(own, direction, period.step, ends, cancel);
  const margin = Math.max(3 * period.step, period.range / 10);
  const isCutAtEnd = (spell: Spell) => spell.closesRows && spell.end > period.end - margin;
  const isGoingOn = (spell: Spell) => Number(!period.held && isCutAtEnd(spell));
  const urgentFirst = (a: Spell, b: Spell) => isGoingOn(b) - isGoingOn(a) || worstFirst(a, b);
  const rough = spellsOf(rows).sort(urgentFirst);
  const sharp = await Promise.all(rough.slice(0, most).map((spell) => sharpened(spell, period, ends, cancel)));
  const spells = [...sharp.flat().sort(urgentFirst), ...rough.slice(most)];
  const find = async (found: Spell) => {
    const spell = await timedAsItsIncident(found, period, cancel);
    const sums = await getRows("paths", { ...filtersOf(spell), step: "all" }, cancel);
    const cutAtStart = spell.opensRows && spell.start < period.start + margin;

    return sums.rows.map((sum) => ({ spell, sum, cutAtStart, cutAtEnd: isCutAtEnd(spell) }));
  };
  const shown = (await Promise.all(spells.slice(0, most).map(find))).flat();
  return { shown, more: spells.length - shown.length };
}

function Links({ finding: { spell, sum, cutAtStart }, view }: { finding: Finding; view: ViewProps }) {
  const { start, end, from, ...path } = filtersOf(spell);
  const range = end - start;
  const whose: Parameters = sum.carrier && !sum.other_carriers ? { carrier: sum.carrier } : { from };
  const earlier = holding(view, 2 * view.period.range, view.period.end);
  return (
    <span class="links">
      <a href={linkTo("flows", { ...path, from, range, end })}>Flows hit</a>
      {cutAtStart ? (
        <a href={linkWith(view.place, earlier)}>Look earlier</a>
      ) : (
        <a href={linkWith(view.place, around(view, spell))}>Zoom in</a>
      )}
      <a href={urlOf("paths", { ...filtersOf(spell), state: "final" })}>Final rows</a>
      <a href={urlOf("report", { ...path, ...whose, start, end, format: "html" })}>Report</a>
    </span>
  );
}

function Headline({ finding, view, aside }: { finding: Finding; view: ViewProps; aside?: boolean }) {
  const { spell, sum, cutAtStart, cutAtEnd } = finding;
  const { worst_second: worst } = sum;
  const isCoarse = spell.first.seconds > 1;
  const down = sum.availability?.unavailable_seconds;
  return (
    <p class={aside ? "finding aside" : "finding"}>
      {aside && "In the other direction, "}
      <b>{`${carriersOf(sum) || segmentNames[sum.segment]} lost ${shareText(sum)}`}</b>
      {` (${countsText(sum)}) from ${sum.src_site} to ${sum.dst_site}, entering at ${sum.from}, ${isCoarse ? "within " : ""}${spanText(spell)}. `}
      {isCoarse &&
        worst &&
        `The worst second, ${clockTime(worst.time)}, lost ${count(worst.lost)} of ${counted(worst.sent, unitOf(sum))}. `}
      {down ? `It was unavailable for ${lengthText(down)}. ` : ""}
      {cutAtStart && "It may have begun before this period. "}
      {cutAtEnd && (view.period.held ? "It may go on after this period. " : "It may still be going on. ")}
      <Links finding={finding} view={view} />
    </p>
  );
}

export function Headlines({ findings, view, aside }: { findings: Findings; view: ViewProps; aside?: boolean }) {
  return (
    <>
      {findings.shown.map((finding) => (
        <Headline
          key={`${finding.sum.segment} ${finding.sum.from} ${finding.cutAtStart || finding.spell.start}`}
          finding={finding}
          view={view}
          aside={aside}
        />
      ))}
      {findings.more > 0 && (
        <p class="more quiet">{`And ${findings.more} more${aside ? " in that direction" : ""}. Zoom in to see them.`}</p>
      )}
    </>
  );
}
