// The collector's answers, as docs/api.md describes them.

/** Those of every path. One with a hub also has legs and transits, which divide its `wan`. */
export const segments = ["egress", "wan", "ingress", "end_to_end"] as const;
export type Segment = (typeof segments)[number] | "leg" | "transit";

export interface Flow {
  src: string;
  dst: string;
  proto: number;
  src_port: number;
  dst_port: number;
  dscp: number;
}

export type Direction = Record<"src_site" | "dst_site", string>;

type Figure = number | null;

/** How much of the asked period and traffic a figure rests on. Only the collector can tell, so nothing here infers it. */
export interface Coverage {
  state: "whole" | "not_known" | "not_yet";
  time: number;
  traffic: number;
  /** A notable part of the period is missing, so the figure's range does not hold for it. */
  uncounted?: boolean;
  why?: string;
  /** For a flow's row that is shown for the flow in all segments. */
  all_segments?: Coverage;
}

/** Counts are of samples. The range is for all packets, and allows for those that are unknown or pending. */
export interface Losses {
  sent: number;
  lost: number;
  unknown: number;
  pending: number;
  /** At 1, every packet is a sample. A sum of several rows has none. */
  one_in?: number;
  /** Sightings outside `sent`, which may be copies or packets of their own. */
  repeats?: number;
  /** Where samples were taken at different rates: the share of all packets that was lost, or what it is made of. */
  loss?: Figure;
  estimated?: { lost: number; delivered: number };
  /** Where an older release did not keep the rates. */
  overweight?: { loss_known: boolean };
  loss_interval?: [number, number] | null;
  coverage: Coverage;
}

/** In microseconds. A percentile can be off by both errors together. */
export interface Spread {
  p50: Figure;
  p99: Figure;
  max: Figure;
  error_bound: Figure;
  percentile_error?: Figure;
}

export interface Row extends Losses {
  time: number;
  seconds: number;
  state: "provisional" | "final";
  src_site: string;
  dst_site: string;
  segment: Segment;
  from: string;
  to: string[];
  carrier?: string;
  other_carriers?: string[];
  flow: Flow | null;
  /** In the row of one class of a path. Null where the classes were not recorded. */
  dscp?: number | null;
  one_in: number;
  /** All that entered a path, sampled or not. */
  packets?: Figure;
  bytes?: Figure;
  reordered?: number;
  delay_us: (Spread & { count: number; unbounded?: number; degraded: boolean; basis: string }) | null;
  variation_us: Spread | null;
  active_seconds?: number;
  blind_seconds?: number;
  availability?: Record<`${"available" | "unavailable" | "suspect" | "unknown"}_seconds`, number>;
  worst_second?: { time: number; sent: number; lost: number };
  unknown_because: { reason: string; probe: string }[];
  waiting_for: string[];
}

/** Something that an answer could not cover. docs/api.md lists the kinds. */
export interface Omission {
  kind: string;
  text: string;
  /** What is missing lies within these. Null stands for any. A lane is both directions between two sites. */
  lanes?: [string, string][] | null;
  times?: { start: number; end: number }[] | null;
}

/** Within all of these limits, a missing row does not mean that nothing was sampled. */
export interface Gap extends Partial<Direction> {
  state: "not_known" | "not_yet";
  why: string;
  lanes: [string, string][] | null;
  times: { start: number; end: number }[];
  /** At either end. */
  site?: string;
  segment?: Segment;
  from?: string;
}

export interface Page {
  rows: Row[];
  next: string | null;
  omissions: Omission[];
  gaps: Gap[];
  /** The paths on which the WAN's rows lack packets that passed no hand-off. */
  unseen?: { src_site: string; dst_site: string; share: number }[];
}

export interface Matrix {
  start: number;
  end: number;
  sites: string[];
  columns: string[];
  cells: Figure[][];
  total: Losses;
  coverage: Coverage[];
  gaps: Gap[];
  omissions: Omission[];
}

export interface Incident {
  id: string;
  kind: "outage" | "loss" | "delay" | "moved" | "blind_tap" | "bad_clock";
  start: number;
  end: number;
  /** These take in all the loss that it counts. */
  counted_start: number;
  counted_end: number;
  ongoing: boolean;
  provisional: boolean;
  partial: boolean;
  part_of: string | null;
  segment: Segment | null;
  carrier: string | null;
  other_carriers: string[];
  site: string | null;
  direction: "outbound" | "inbound" | "both" | null;
  probe: string | null;
  moved_to: string | null;
  watch: string | null;
  reason: string | null;
  src_site: string | null;
  dst_site: string | null;
  paths: { src_site: string; dst_site: string; from: string; step?: Direction }[];
  lost: Figure;
  loss_percent: Figure;
  added_delay_ms: Figure;
  summary: string;
  flows: { flow: Flow }[] | null;
  flows_partial: boolean;
  suspected: boolean;
}

export interface Incidents {
  start: number;
  end: number;
  incidents: Incident[];
  unjudged: (Direction & { reason: "few_samples" | "forked_leg" })[];
  unjudged_count: number | null;
  omissions: Omission[];
}

export interface Network {
  one_in: number;
  automatic: boolean;
  loss_wait_ms: number;
  sites: { name: string; via: string[] }[];
  probes: { name: string; site: string; position: string; carrier: string | null; clock_source: string }[];
  watches: { name: string }[];
}

export interface ProbeStatus {
  name: string;
  site: string;
  state: "ok" | "unhealthy" | "silent" | "never_heard" | "retired";
  collector: string | null;
  silent_seconds: Figure;
  reported_through: Figure;
  unhealthy: string | null;
  warnings?: string[];
  frames: { seen: number };
  clock: { error_us: Figure; problem: string | null };
  spool: { bytes: number; cap_bytes: number; unacknowledged_batches: number };
  reports: { bits_per_second: number; budget_bits_per_second: number; shed_bits: number };
}

export interface CollectorStatus {
  name: string;
  zone: string | null;
  version: string | null;
  reachable: boolean;
  ready: boolean;
  reaches_etcd: boolean;
  shards_held: number;
  shards_led: number;
  shards_catching_up: number;
  input_bytes: number;
  result_bytes: number;
  free_bytes: number;
  memory_bytes: number;
  memory_budget_bytes: number;
}

export interface EtcdMember {
  name: string;
  address: string;
  fault: string | null;
}

export interface Status {
  answered_by: string;
  time: number;
  network_version: number;
  newest_final: Figure;
  newest_row: Figure;
  oldest_unfinished: Figure;
  probes: ProbeStatus[];
  collectors: CollectorStatus[];
  etcd_members: EtcdMember[];
  margin: { collectors: Figure; etcd_members: Figure; shards_short_of_copies: number[]; problems: string[] };
  level: { in_force: number; next: Figure; lagging_collectors: string[]; lagging_probes: string[] };
  overload: { halvings: number; watch_halvings: number };
  holdups: { site: string; other_site: string; since: number; waiting_for: string[]; why: string }[];
  degraded: { src_site: string; dst_site: string; blame: string }[];
  unlisted_holdups: number;
  unlisted_degraded: number;
  problems: string[];
}

export type Parameters = Record<string, string | number | undefined>;

export function queryOf(parameters: Parameters): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined && value !== "");
  return new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
}

export function urlOf(route: string, parameters: Parameters = {}): string {
  return `api/v1/${route}?${queryOf(parameters)}`;
}

/** Asking again would not help: the collector understood the request and turned it down. */
export class Refusal extends Error {}

/** Who is told, for the requests that a signal cancels, what share of their work is done. */
export const progressListeners = new WeakMap<AbortSignal, (share: number) => void>();

/** A long query is waited for as long as it takes. The collector tells its progress every two seconds. */
export async function get<Answer>(route: string, parameters: Parameters, cancel: AbortSignal): Promise<Answer> {
  const isQuick = route === "status" || route === "network";
  const ask = (more: Parameters) => {
    const signal = AbortSignal.any([cancel, AbortSignal.timeout(isQuick ? 10_000 : 65_000)]);
    return fetch(urlOf(route, { ...parameters, wait: isQuick ? undefined : 2, ...more }), { signal });
  };
  let reply = await ask({});
  while (reply.status === 202) {
    const { next, progress } = await reply.json();
    progressListeners.get(cancel)?.(progress);
    reply = await ask({ cursor: next });
  }
  if (reply.status === 400) throw new Refusal((await reply.json()).error);
  if (reply.status === 504) throw new Error((await reply.json()).error);
  if (!reply.ok) throw new Error(`the collector answered ${reply.status}`);
  return reply.json();
}

/** One page, with each row's coverage in that row. */
export async function getPage(route: "paths" | "flows", parameters: Parameters, cancel: AbortSignal): Promise<Page> {
  type Answer = Page & { coverage: Coverage[] };
  const { coverage, ...page } = await get<Answer>(route, { ...parameters, coverage: "full" }, cancel);
  return { ...page, rows: page.rows.map((row, index) => ({ ...row, coverage: coverage[index] ?? unstated })) };
}

export const unstated: Coverage = { state: "not_known", time: 0, traffic: 0, uncounted: true, why: "not stated" };

/** All the pages of an answer, as one. */
export async function getRows(route: "paths" | "flows", parameters: Parameters, cancel: AbortSignal): Promise<Page> {
  const page = await getPage(route, parameters, cancel);
  if (page.next === null) return page;
  return joinPages([page, await getRows(route, { ...parameters, cursor: page.next }, cancel)]);
}

export function joinPages(pages: Page[]): Page {
  const omissions = new Map<string, Omission>();
  for (const one of pages.flatMap((page) => page.omissions)) {
    const { lanes = [], times = [] } = omissions.get(one.text) ?? {};
    omissions.set(one.text, {
      ...one,
      lanes: lanes && one.lanes ? [...lanes, ...one.lanes] : null,
      times: times && one.times ? [...times, ...one.times] : null,
    });
  }
  const unseen = pages.flatMap((page) => page.unseen ?? []);
  const gaps = pages.flatMap((page) => page.gaps);
  return { rows: pages.flatMap((page) => page.rows), next: null, omissions: [...omissions.values()], gaps, unseen };
}
