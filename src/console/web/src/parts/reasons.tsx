// Why some rows are unknown, degraded or late. It says only what is true of the rows' own time.
import { causeOf, holdupsOn } from "../data/absence";
import type { Page, Row } from "../data/api";
import {
  byName,
  dateTime,
  distinct,
  duration,
  groupBy,
  percent,
  segmentNames,
  some,
  spanText,
  words,
} from "../data/figures";
import { type ViewProps, linkTo } from "../data/place";
import { clockFaultsOf, remedyFor } from "../data/troubles";
import { Advice } from "./common";

const spanOf = (rows: Row[]) => ({
  start: Math.min(...rows.map((row) => row.time)),
  end: Math.max(...rows.map((row) => row.time + row.seconds)),
});

/** For the paths of the sites that are given. */
export function Holdups({ view, sites }: { view: ViewProps; sites: (string | undefined)[] }) {
  const holdups = holdupsOn(view.status, view.period.end, ...sites);
  if (holdups.length === 0) return null;
  const since = Math.min(...holdups.map((holdup) => holdup.since));
  const late = distinct(holdups.flatMap((holdup) => holdup.waiting_for)).sort(byName);
  const causes = holdups.map(({ why, waiting_for }) =>
    causeOf({ why, waiting_for: waiting_for.length > 0 ? late : [] }),
  );
  return (
    <p class="notice late">
      {`Some results are not final since ${dateTime(since)}: ${some(distinct(causes), 3)}. `}
      Their loss shows once they are. <a href={linkTo("fleet")}>What to do</a>
    </p>
  );
}

export function Unknowns({ rows }: { rows: Row[] }) {
  const all = rows.flatMap((row) => row.unknown_because.map((cause) => ({ ...cause, row })));
  // Beside a late or blind probe, a few identical packets would only distract from what is broken.
  const faults = all.filter(({ reason }) => reason !== "identical_packets");
  const causes = faults.length > 0 || rows.some((row) => row.waiting_for.length > 0) ? faults : all;
  return (
    <>
      {groupBy(causes, ({ reason }) => reason).map(([reason, alike]) => (
        <p key={reason} class="notice unknown">
          <b>{`Partly unknown: ${words(reason)} at ${some(distinct(alike.map(({ probe }) => probe)))}`}</b>
          {`, within ${spanText(spanOf(alike.map(({ row }) => row)))}. `}
          <Advice text={remedyFor(reason)} />
        </p>
      ))}
    </>
  );
}

export function Unseen({ paths = [] }: { paths: Page["unseen"] }) {
  return (
    <>
      {paths.map(({ src_site, dst_site, share }) => (
        <p key={`${src_site} ${dst_site}`} class="notice unknown">
          <b>{`The WAN's figures lack ${percent(share)} of the packets from ${src_site} to ${dst_site}`}</b>
          {", which pass no hand-off's tap, as in a tunnel. End to end has them."}
        </p>
      ))}
    </>
  );
}

/** The status lists the faults of about this many seconds. */
const blameLasts = 15;

/** `rows` are of one segment, between one pair of sites. */
export function Degraded({ rows, view }: { rows: Row[]; view: ViewProps }) {
  const degraded = rows.filter((row) => row.delay_us?.degraded);
  const [first] = degraded;
  if (!first) return null;
  const span = spanOf(degraded);
  const ends = new Set(degraded.flatMap((row) => [row.from, ...row.to]));
  const sites = [first.src_site, first.dst_site];
  const here = view.status.degraded.filter((path) => sites.includes(path.src_site) && sites.includes(path.dst_site));
  const isLeftOut = here.length === 0 && view.status.unlisted_degraded > 0;
  const faults = (
    span.end > view.status.time - blameLasts
      ? clockFaultsOf({ ...view.status, degraded: isLeftOut ? view.status.degraded : here })
      : []
  ).filter((fault) => fault.probes.length === 0 || fault.probes.some((probe) => ends.has(probe)));
  const bound = Math.max(...degraded.map((row) => row.delay_us?.error_bound ?? Number.POSITIVE_INFINITY));
  const lost = degraded.some((row) => row.delay_us?.basis === "holdover") ? " One of them had lost its source." : "";
  return (
    <div class="notice degraded">
      <b>{`${segmentNames[first.segment]} delay is degraded`}</b>
      {` within ${spanText(span)}: ${Number.isFinite(bound) ? `its error reaches ${duration(bound)}` : "some of it has no bound"}. `}
      {faults.length === 0 && `It rests on the clocks of ${some([...ends], 8)}.${lost}`}
      {faults.map(({ text }) => (
        <div key={text}>{text}</div>
      ))}
    </div>
  );
}
