// Numbers and names as an operator reads them. Shares, ranges and errors are the API's: nothing here adds rows up.
import type { Coverage, Direction, Losses, Network, Row, Spread } from "./api";

export const count = (value: number): string => value.toLocaleString("en-US");

export const counted = (value: number, noun: string): string => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

const threeDigits = (value: number): string => String(Number(value.toPrecision(3)));

/** Three significant digits, so that real loss never reads as 0, nor partial loss as 100. */
export const percent = (share: number): string => `${threeDigits(share < 1 ? Math.min(share * 100, 99.9) : 100)}%`;

/** The last digit of a duration as printed, in microseconds. */
const grainOf = (us: number) => (Math.abs(us) < 1000 ? 1 : Math.abs(us) < 100_000 ? 10 : 100);

export function duration(us: number | null | undefined): string {
  if (us === null || us === undefined) return "–";
  return grainOf(us) === 1 ? `${Math.round(us)} µs` : `${(us / 1000).toFixed(grainOf(us) === 10 ? 2 : 1)} ms`;
}

/** A time and how far off it can be, in microseconds. */
export interface Measure {
  us: number;
  error: number;
  /** The samples are so few that the figure of all packets may be far higher. */
  understated?: boolean;
}

export function measureOf(spread: Spread | null | undefined, figure: "p50" | "p99" | "max"): Measure | null {
  const { [figure]: us = null, error_bound = null, percentile_error = 0 } = spread ?? {};
  if (us === null || error_bound === null) return null;
  return { us, error: error_bound + (figure === "max" ? 0 : (percentile_error ?? 0)) };
}

function secondsInUse({ availability }: Row): number {
  const {
    available_seconds = 0,
    unavailable_seconds = 0,
    suspect_seconds = 0,
    unknown_seconds = 0,
  } = availability ?? {};
  return available_seconds + unavailable_seconds + suspect_seconds + unknown_seconds;
}

/** By the rule of results/variation.h. */
function hasFewSamples(row: Row) {
  const { one_in, seconds, delay_us, active_seconds = 0, blind_seconds = 0 } = row;
  const samples = (delay_us?.count ?? 0) + (delay_us?.unbounded ?? 0);
  const sighted = seconds === 1 ? 1 : active_seconds - blind_seconds;
  const unsampled = secondsInUse(row) - active_seconds;
  return one_in > 1 && (sighted === 0 || samples < 8 * sighted || unsampled > 0.002 * samples);
}

export function variationOf(row: Row | undefined, figure: "p99" | "max"): Measure | null {
  const measure = measureOf(row?.variation_us, figure);
  return measure && row ? { ...measure, understated: hasFewSamples(row) } : null;
}

/** Takes in what printing the time rounds away, and is itself rounded up. */
export function errorText({ us, error, understated }: Measure): string {
  if (understated) return "or more";
  const whole = error + grainOf(us) / 2;
  return `± ${duration(Math.ceil(whole / grainOf(whole)) * grainOf(whole))}`;
}

export function scaled(value: number, unit: string): string {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${threeDigits(value / 1000 ** power)} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

export function lengthText(seconds: number): string {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.round(seconds / 360) / 10} h` : `${Math.round(seconds / 8640) / 10} days`;
}

export const isoTime = (seconds: number): string => new Date(seconds * 1000).toISOString().slice(0, 19);
export const date = (seconds: number): string => isoTime(seconds).slice(0, 10);
export const clockTime = (seconds: number): string => isoTime(seconds).slice(11);
export const dateTime = (seconds: number): string => `${date(seconds)} ${clockTime(seconds)} UTC`;

export function spanText({ start, end }: { start: number; end: number }): string {
  return `${date(start)} ${clockTime(start)} to ${date(end) === date(start) ? `${clockTime(end)} UTC` : dateTime(end)}`;
}

export const words = (name: string): string => name.replaceAll("_", " ");

export const some = (names: string[], most = 4): string =>
  names.slice(0, most).join(", ") + (names.length > most ? ` and ${count(names.length - most)} more` : "");

export const decided = (losses: Losses): number => losses.sent - losses.unknown - losses.pending;

/** The loss that stands out from the background. */
export const notableLoss = 0.003;

/** Null, and not 0%, where what the figure does not cover could turn a quiet one into a notable one. */
export function lossShare(losses: Losses): number | null {
  const { lost, loss, estimated, coverage } = losses;
  if (decided(losses) === 0 || loss === null || losses.overweight?.loss_known === false) return null;
  const share = loss ?? (estimated ? estimated.lost / (estimated.lost + estimated.delivered) : lost / decided(losses));
  return share <= notableLoss && coverage.state !== "whole" ? null : share;
}

/** Empty if it is whole. */
export function coverageText({ time, traffic, why }: Coverage): string {
  const parts = [time < 1 && `${percent(time)} of the time`, traffic < 1 && `${percent(traffic)} of the packets`];
  const share = parts.filter(Boolean).join(" and ");
  return why ? `${share && `covers ${share}: `}${why}` : "";
}

/** Rounded outwards, so that it still holds what the API's does. */
export function rangeText({ loss_interval, coverage }: Losses): string {
  if (!loss_interval) return "–";
  if (coverage.uncounted) return "not known";
  const outwards = (share: number, round: (value: number) => number) => {
    const grain = 10 ** (Math.floor(Math.log10(share || 1)) - 2);
    return percent(round(Number((share / grain).toFixed(6))) * grain);
  };
  const [low, high] = loss_interval;
  return low === high ? "exact" : `${outwards(low, Math.floor)} to ${outwards(high, Math.ceil)}`;
}

const noCounts = { whole: "none", not_known: "none counted", not_yet: "no records so far" };

export function shareText(losses: Losses): string {
  const share = lossShare(losses);
  if (share !== null) return percent(share);
  if (losses.coverage.state === "not_yet") return "not yet known";
  return decided(losses) > 0 && losses.loss_interval ? rangeText(losses) : "not known";
}

/** What a row's counts are of. */
export const unitOf = ({ one_in }: Losses): string => (one_in === 1 ? "packet" : "sample");

/** The samples are so few that the share of all packets may be a point or more away from theirs. */
export function isRough(losses: Losses): boolean {
  const [low, high] = losses.loss_interval ?? [0, 0];
  return losses.one_in !== 1 && lossShare(losses) !== null && !losses.coverage.uncounted && high - low > 0.01;
}

/** A second with no row may have been idle, or not measured at all, so a rate leaves it out. */
const secondsWithTraffic = (row: Row) => Math.max(row.active_seconds || row.seconds, secondsInUse(row));

export const bitRate = (row: Row): number | null =>
  typeof row.bytes !== "number" || row.coverage.uncounted ? null : (8 * row.bytes) / secondsWithTraffic(row);

export const bitRateText = (bits: number): string => scaled(bits, "b/s");

export function trafficText(row: Row): string {
  const bits = bitRate(row);
  const packets = counted(row.packets ?? 0, "packet");
  if (bits === null) return row.packets ? `at least ${packets}` : "not counted";
  const seconds = secondsWithTraffic(row);
  return `${bitRateText(bits)}, ${packets}${seconds < row.seconds ? ` in ${lengthText(seconds)} with traffic` : ""}`;
}

/** The counts behind a share. Its base comes first, and what that leaves out follows. */
export function countsText(losses: Losses): string {
  const { lost, unknown, pending, repeats = 0 } = losses;
  const unit = unitOf(losses);
  const parts = [
    decided(losses) > 0 && `${count(lost)} of ${counted(decided(losses), unit)}`,
    unknown > 0 && `${decided(losses) > 0 ? count(unknown) : counted(unknown, unit)} unknown`,
    pending > 0 && `${pending < losses.sent ? count(pending) : counted(pending, unit)} pending`,
    repeats > 0 && counted(repeats, "repeat"),
  ];
  return parts.filter(Boolean).join("; ") || noCounts[losses.coverage.state];
}

const ofEveryPath = { egress: "Egress", wan: "WAN", ingress: "Ingress", end_to_end: "End to end" };
export const segmentNames = { ...ofEveryPath, leg: "Leg", transit: "Transit" };

/** A site has a segment of its own only if it is tapped at both stages. */
export function isTapped(segment: string, { src_site, dst_site }: Partial<Direction>, { probes }: Network): boolean {
  const site = { egress: src_site, ingress: dst_site }[segment];
  return !site || distinct(probes.filter((probe) => probe.site === site).map((probe) => probe.position)).length > 1;
}

/** Those to choose from. */
export const segmentsIn = ({ sites }: { sites: { via: string[] }[] }): Record<string, string> =>
  sites.some((site) => site.via.length > 0) ? segmentNames : ofEveryPath;

/** Under the names that they had then. No carrier is named alone for a path that crosses two. */
export const carriersOf = ({
  carrier,
  other_carriers = [],
}: { carrier?: string | null; other_carriers?: string[] }): string =>
  [carrier ?? [], other_carriers].flat().join(" + ");

export const entryName = (row: Row): string => (carriersOf(row) ? `${carriersOf(row)} (${row.from})` : row.from);

export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function groupBy<Item>(items: Item[], keyOf: (item: Item) => string): [string, Item[]][] {
  const groups = new Map<string, Item[]>();
  for (const item of items) groups.get(keyOf(item))?.push(item) ?? groups.set(keyOf(item), [item]);
  return [...groups].sort(([a], [b]) => byName(a, b));
}

export const distinct = <Item>(items: Item[]): Item[] => [...new Set(items)];
