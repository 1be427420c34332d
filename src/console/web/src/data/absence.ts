// What it means that an answer has no row: "no samples", "not yet" and "not known" are three different things.
import type { Omission, Row, Status } from "./api";
import { some } from "./figures";
import { type Clock, type Span, finishedOf } from "./period";

export interface Absence {
  kind: "none" | "provisional" | "unknown";
  text: string;
}

export const noSamples: Absence = { kind: "none", text: "no samples" };
export const notYet = (why: string): Absence => ({ kind: "provisional", text: `not yet: ${why}` });
export const notKnown = (why: string): Absence => ({ kind: "unknown", text: `not known: ${why}` });

/** The causes for which a path row's entry probe may have missed packets. */
export const blindnessOf = ({ unknown_because, from }: Row): Row["unknown_because"] =>
  unknown_because.filter(({ probe, reason }) => probe === from && reason !== "identical_packets");

/** The path rows whose entry probe was blind, so that a flow may have passed it with no row. They keep only those causes. */
export const blindAmong = (paths: Row[]): Row[] =>
  paths.map((row) => ({ ...row, unknown_because: blindnessOf(row) })).filter((row) => row.unknown_because.length > 0);

/** The matrix asks about each of its cells, and an omission may list a thousand lanes. */
const partnersIn = new WeakMap<Omission, Map<string, Set<string>>>();

function namesLane(omission: Omission, src?: string, dst?: string): boolean {
  const site = src || dst;
  if (!omission.lanes || !site) return true;
  let partners = partnersIn.get(omission);
  if (!partners) {
    partners = new Map();
    for (const [one, other] of omission.lanes) {
      partners.set(one, (partners.get(one) ?? new Set<string>()).add(other));
      partners.set(other, (partners.get(other) ?? new Set<string>()).add(one));
    }
    partnersIn.set(omission, partners);
  }
  return src && dst ? (partners.get(src)?.has(dst) ?? false) : partners.has(site);
}

/** How much of a span an omission may touch, on the paths of those sites that are given. */
export function secondsLacked(omission: Omission, span: Span, src?: string, dst?: string): number {
  if (!namesLane(omission, src, dst)) return 0;
  const inside = ({ start, end }: Span) => Math.max(0, Math.min(end, span.end) - Math.max(start, span.start));
  return (omission.times ?? [span]).reduce((sum, time) => sum + inside(time), 0);
}

export type Holdup = Status["holdups"][number];

export const causeOf = ({ why, waiting_for }: Pick<Holdup, "why" | "waiting_for">): string =>
  waiting_for.length > 0 ? `waiting for ${some(waiting_for)}` : why;

/** For some time between two sites, or anywhere that a site is left out. */
export type AbsenceAt = (span: Span, src?: string, dst?: string) => Absence;

/** The holdups that touch the time before `end`, on the paths of those sites that are given. */
export function holdupsOn(status: Status, end: number, ...sites: (string | undefined)[]): Holdup[] {
  const isOn = ({ site, other_site }: Holdup) => sites.every((one) => !one || one === site || one === other_site);
  return status.holdups.filter((holdup) => holdup.since < end && isOn(holdup));
}

/** Each site's probe that is furthest behind, and under "" that of all sites. */
function laggardsOf({ probes, newest_final }: Status) {
  const laggards = probes.map((probe) => ({ probe, through: probe.reported_through ?? (newest_final ?? -1) + 1 }));
  laggards.sort((a, b) => b.through - a.through);
  return new Map(laggards.flatMap((laggard) => [laggard.probe.site, ""].map((site) => [site, laggard])));
}

/** `clock` must be from before the answer was asked for: what it calls final was then final in the answer. */
export function absenceOf(clock: Clock, omissions: Omission[]): AbsenceAt {
  const { status } = clock;
  const finished = finishedOf(clock);
  const byLane = new Map(status.holdups.map((holdup) => [[holdup.site, holdup.other_site].sort().join("\n"), holdup]));
  const laggards = laggardsOf(status);
  const [anyHoldup] = status.holdups;
  return (span, src, dst) => {
    const { end } = span;
    const isOpen = end > (status.oldest_unfinished ?? finished);
    if (isOpen && anyHoldup) {
      const holdup = src && dst ? byLane.get([src, dst].sort().join("\n")) : holdupsOn(status, end, src, dst)[0];
      if (holdup && holdup.since < end) return notYet(causeOf(holdup));
      if (status.unlisted_holdups > 0) return notYet("many paths are held up");
    }
    // Where the probes of both sites have stopped, nothing is open, so the status lists no holdup.
    for (const site of src || dst ? [src, dst] : [""]) {
      const { probe, through = end } = (site === undefined ? undefined : laggards.get(site)) ?? {};
      if (!probe || through >= Math.min(end, finished)) continue;
      return probe.state === "retired" ? notKnown(`${probe.name} is retired`) : notYet(`waiting for ${probe.name}`);
    }
    const gaps = omissions.filter((one) => secondsLacked(one, span, src, dst) > 0);
    if (gaps.some(({ kind }) => kind !== "provisional")) return notKnown("the answer does not cover everything");
    // The newest second or two of a long period do not make all of it doubtful.
    return end > finished + 2 || (isOpen && gaps.length > 0) ? notYet("not final") : noSamples;
  };
}
