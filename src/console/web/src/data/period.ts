// Which time a view covers. `range` and `end` in the URL give it, and with no `end` it follows the present.
import { type Network, type Omission, type Page, type Parameters, type Status, getRows, joinPages } from "./api";
import { dateTime } from "./figures";
import type { Settings } from "./place";

export interface Span {
  start: number;
  end: number;
}

export interface Period extends Span {
  /** Seconds a row. A period starts on a multiple of it, so its last row may be shorter. */
  step: number;
  /** The length that was asked for, before rounding to steps. */
  range: number;
  held: boolean;
}

export interface Clock {
  status: Status;
  network: Network;
}

export const shortestRange = 10;
export const longestRange = 396 * 86400;
const mostPoints = 720;

/** The collector's clock, not the browser's; or the end of the data, where those are old, as after a replayed file. */
export function presentOf(status: Status): number {
  const now = Math.floor(status.time);
  const { newest_final, newest_row } = status;
  return newest_final !== null && now - newest_final > 3600 ? (newest_row ?? newest_final) + 1 : now;
}

/** Later seconds are in their loss wait, so they show no loss yet. */
const lastJudgedOf = ({ status, network }: Clock): number =>
  Math.floor(status.time) - Math.ceil(network.loss_wait_ms / 1000) - 1;

const settledOf = (clock: Clock) => Math.min(presentOf(clock.status), lastJudgedOf(clock));

/** The latest end of a period that is final everywhere, but for paths that the status lists as held up. */
export function finishedOf(clock: Clock): number {
  const { oldest_unfinished, holdups } = clock.status;
  const judged = lastJudgedOf(clock);
  return holdups.length > 0 ? judged - 2 : Math.min(judged, oldest_unfinished ?? judged);
}

export const stepOf = (range: number): number =>
  [1, 10, 60, 300, 3600].find((seconds) => range / seconds <= mostPoints) ?? 86400;

/** Unix seconds, or a date and time that is UTC unless it has an offset. */
export function parseTime(text: string): number | undefined {
  if (/^\d{1,10}$/.test(text)) return Number(text);
  const [, date, time = "00:00", zone = "Z"] =
    /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d)?))?(?:(Z|[+-]\d\d:\d\d)| UTC)?$/.exec(text) ?? [];
  const seconds = Date.parse(`${date}T${time}${zone}`) / 1000;
  // Date.parse takes 30 February for a day in March.
  return date && seconds >= 0 && new Date(date).toISOString().startsWith(date) ? seconds : undefined;
}

export const roundedDown = (time: number, step: number): number => Math.floor(time / step) * step;

/** The same period, widened so that it needs no rows finer than `unit` seconds. */
function inUnits(period: Period, unit: number): Period {
  const step = Math.max(unit, period.step);
  return { ...period, step, start: roundedDown(period.start, step), end: Math.ceil(period.end / unit) * unit };
}

/** The period, or what is wrong with it. */
export function periodOf(settings: Settings, clock: Clock, usualRange: number): Period | string {
  const range = settings.range === undefined ? usualRange : Number(settings.range);
  if (!Number.isInteger(range) || range < 1 || range > longestRange) {
    return `range must be a whole number of seconds, of at most 13 months, not "${settings.range}".`;
  }
  const step = stepOf(range);
  const end = settings.end === undefined ? settledOf(clock) : parseTime(settings.end);
  if (!end) return `end must be Unix seconds or a time such as 2026-01-31T18:30, not "${settings.end}".`;
  if (end > clock.status.time) return `${dateTime(end)} has not come yet.`;
  return { start: roundedDown(Math.max(0, end - range), step), end, step, range, held: settings.end !== undefined };
}

/** The settings that hold `range` seconds up to `end`, moved back where they would take in unfinished seconds. */
export function holding(clock: Clock, range: number, end: number): { range: number; end: number } {
  const length = Math.min(Math.max(Math.round(range), shortestRange), longestRange);
  return { range: length, end: Math.min(Math.max(Math.ceil(end), length), finishedOf(clock)) };
}

/** Scales the period about the time `centre`. */
export function zoomed(clock: Clock, period: Period, factor: number, centre: number) {
  return holding(clock, period.range * factor, centre + (period.end - centre) * factor);
}

/** Holds a spell with as much time again on either side. */
export function around(clock: Clock, { start, end }: { start: number; end: number }) {
  const margin = Math.max(end - start, shortestRange);
  return holding(clock, end - start + 2 * margin, end + margin);
}

/** For a link to another view: the same time, and at least `leastRange` of it. */
export function sameTime({ held, range, end }: Period, leastRange = 60): { range: number; end?: number } {
  return { range: Math.max(range, leastRange), end: held ? end : undefined };
}

export function refreshMs(period: Period, status: Status): number {
  const isFinal = period.held && period.end <= (status.oldest_unfinished ?? period.end);
  return isFinal ? 60_000 : Math.min(period.step * 1000, 30_000);
}

/** The API's rows are whole even where they reach past `end`, so the last one is asked for by itself. */
export async function getSteps(
  route: "paths" | "flows",
  filters: Parameters,
  { start, end, step }: Pick<Period, "start" | "end" | "step">,
  cancel: AbortSignal,
): Promise<Page> {
  const cut = Math.max(start, roundedDown(end, step));
  const parts = [
    { start, end: cut, step },
    { start: cut, end, step: "all" },
  ].filter((part) => part.start < part.end);
  return joinPages(await Promise.all(parts.map((part) => getRows(route, { ...filters, ...part }, cancel))));
}

/** Seconds expire before minutes, and minutes before hours. Gives the answer in the finest rows that are still kept. */
export async function inKeptSteps<Answer extends { omissions: Omission[] }>(
  period: Period,
  load: (period: Period) => Promise<Answer>,
): Promise<Answer & { period: Period }> {
  const hasExpired = ({ omissions }: Answer) => omissions.some(({ kind }) => kind === "expired");
  const finest = await load(period);
  for (const unit of hasExpired(finest) ? [60, 3600] : []) {
    const coarser = inUnits(period, unit);
    if (coarser.step === period.step && coarser.end === period.end) continue;
    const answer = await load(coarser);
    if (!hasExpired(answer)) return { ...answer, period: coarser };
  }
  return { ...finest, period };
}
