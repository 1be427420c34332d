// What it means that an answer has no row: "no samples", "not yet" and "not known" are three different things.
import type { Omission, Row, Status } from "./api";
import { some } from "./figures";
import { type Clock, finishedOf } from "./period";

export interface Absence {
  kind: "none" | "provisional" | "unknown";
  text: string;
}

export const noSamples: Absence = { kind: "none", text: "no samples" };
export const notYet = (why: string): Absence => ({ kind: "provisional", text: `not yet: ${why}` });
export const notKnown = (why: string): Absence => ({ kind: "unknown", text: `not known: ${why}` });

/** The path rows whose entry probe was blind, so that a flow may have passed it with no row. They keep only those causes. */
export const blindAmong = (paths: Row[]): Row[] =>
  paths
    .map((row) => ({
      ...row,
      unknown_because: row.unknown_because.filter(
        ({ probe, reason }) => probe === row.from && reason !== "identical_packets",
      ),
    }))
    .filter((row) => row.unknown_because.length > 0);

export type Holdup = Status["holdups"][number];

export const causeOf = ({ why, waiting_for }: Pick<Holdup, "why" | "waiting_for">): string =>
  waiting_for.length > 0 ? `waiting for ${some(waiting_for)}` : why;

/** For the time up to `end` between two sites, or anywhere that a site is left out. */
export type AbsenceAt = (end: number, src?: string, dst?: string) => Absence;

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
  const gap = omissions.some(({ kind }) => kind !== "provisional");
  const laggards = laggardsOf(status);
  const [anyHoldup] = status.holdups;
  return (end, src, dst) => {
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
    if (gap) return notKnown("the answer does not cover everything");
    // The newest second or two of a long period do not make all of it doubtful.
    return end > finished + 2 || (isOpen && omissions.length > 0) ? notYet("not final") : noSamples;
  };
}
