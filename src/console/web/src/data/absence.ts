// What it means that an answer has no row: "no samples", "not yet" and "not known" are three different things. The
// collector lists an answer's gaps, and this looks a place up among them.
import type { Direction, Gap, Segment, Status } from "./api";
import { some } from "./figures";
import type { Span } from "./period";

export interface Absence {
  kind: "none" | "provisional" | "unknown";
  text: string;
  /** The entry probe that was blind, if that is why. */
  blind?: string;
}

/** Any that is left out may be any. */
export type Whereabouts = Partial<Direction & { segment: Segment | string; from: string }>;

/** The matrix asks about each of its cells, and a gap may list a thousand lanes. */
const partnersIn = new WeakMap<Gap, Map<string, Set<string>>>();

function namesLane(gap: Gap, { src_site: src, dst_site: dst }: Whereabouts): boolean {
  const site = src || dst;
  if (gap.site && src && dst) return gap.site === src || gap.site === dst;
  if (!gap.lanes || !site) return true;
  let partners = partnersIn.get(gap);
  if (!partners) {
    partners = new Map();
    for (const [one, other] of gap.lanes) {
      partners.set(one, (partners.get(one) ?? new Set<string>()).add(other));
      partners.set(other, (partners.get(other) ?? new Set<string>()).add(one));
    }
    partnersIn.set(gap, partners);
  }
  return src && dst ? (partners.get(src)?.has(dst) ?? false) : partners.has(site);
}

const names = ["src_site", "dst_site", "segment", "from"] as const;

export function absenceIn(gaps: Gap[], span: Span, place: Whereabouts = {}): Absence {
  const gap = gaps.find(
    (one) =>
      namesLane(one, place) &&
      names.every((name) => !one[name] || !place[name] || one[name] === place[name]) &&
      one.times.some(({ start, end }) => start < span.end && span.start < end),
  );
  if (!gap) return { kind: "none", text: "no samples" };
  return gap.state === "not_yet"
    ? { kind: "provisional", text: `not yet: ${gap.why}` }
    : { kind: "unknown", text: `not known: ${gap.why}`, blind: gap.from };
}

export type Holdup = Status["holdups"][number];

export const causeOf = ({ why, waiting_for }: Pick<Holdup, "why" | "waiting_for">): string =>
  waiting_for.length > 0 ? `waiting for ${some(waiting_for)}` : why;

/** The holdups that touch the time before `end`, on the paths of those sites that are given. */
export function holdupsOn(status: Status, end: number, ...sites: (string | undefined)[]): Holdup[] {
  const isOn = ({ site, other_site }: Holdup) => sites.every((one) => !one || one === site || one === other_site);
  return status.holdups.filter((holdup) => holdup.since < end && isOn(holdup));
}
