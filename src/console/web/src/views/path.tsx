// One pair of sites: which stage and carrier lost or delayed packets, in which direction, and when.
import { absenceIn } from "../data/absence";
import { type Direction, type Gap, type Page, type Row, getRows, joinPages, segments } from "../data/api";
import { entryName, groupBy, isTapped, segmentNames, segmentsIn } from "../data/figures";
import { useLive } from "../data/live";
import { type Period, getSteps, inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type ViewProps, linkTo } from "../data/place";
import { Classes } from "../parts/classes";
import { Card, Caveats, Choice, noAnswer } from "../parts/common";
import { Entry } from "../parts/entry";
import { Headlines, findingsIn } from "../parts/findings";
import { Legs } from "../parts/legs";
import { Degraded, Holdups, Unknowns, Unseen } from "../parts/reasons";
import { TimeBar } from "../parts/time_bar";
import { Timeline, type Track } from "../parts/timeline";

const flowsLink = (view: ViewProps, { src_site, dst_site, segment, from, dscp }: Row) =>
  linkTo("flows", { src_site, dst_site, segment, from, dscp: dscp ?? undefined, ...sameTime(view.period, 1) });

function Route(props: {
  src: string;
  dst: string;
  sums: Row[];
  absence: (direction: Direction, segment: string) => string;
  view: ViewProps;
}) {
  const { src, dst, view } = props;
  const direction = { src_site: src, dst_site: dst };
  const titles = { ...segmentNames, egress: `Leaving ${src}`, ingress: `Entering ${dst}` };
  const stage = (segment: (typeof segments)[number]) => {
    const sums = props.sums.filter((sum) => sum.src_site === src && sum.segment === segment);
    return (
      <div key={segment} class={`stage ${segment}`}>
        <h3>{titles[segment]}</h3>
        {sums.map((sum) => (
          <Entry key={sum.from + entryName(sum)} sum={sum} link={flowsLink(view, sum)} />
        ))}
        {sums.length === 0 && (
          <p class="empty">
            {isTapped(segment, direction, view.network) ? props.absence(direction, segment) : "not tapped"}
          </p>
        )}
      </div>
    );
  };
  return (
    <Card title={`${src} → ${dst}`} note="over the whole period">
      <div class="route">{segments.map(stage)}</div>
      <Legs
        sums={props.sums.filter((sum) => sum.src_site === src)}
        network={view.network}
        linkOf={(sum) => flowsLink(view, sum)}
      />
    </Card>
  );
}

async function load(view: ViewProps, src: string, dst: string, cancel: AbortSignal) {
  const outward = { src_site: src, dst_site: dst };
  const inward = { src_site: dst, dst_site: src };
  const bothWays = async (ask: (direction: Direction) => Promise<Page>) =>
    joinPages(await Promise.all([outward, inward].map(ask)));
  const { period, ...page } = await inKeptSteps(view.period, (period) =>
    bothWays((direction) => getSteps("paths", direction, period, cancel)),
  );
  const { start, end } = period;
  const findings = (direction: Direction, most: number) => findingsIn(page.rows, direction, view, period, most, cancel);
  const [sums, classes, there, back] = await Promise.all([
    bothWays((direction) => getRows("paths", { ...direction, start, end, step: "all" }, cancel)),
    bothWays((direction) => getRows("paths", { ...direction, start, end, step: "all", by: "dscp" }, cancel)),
    findings(outward, 3),
    findings(inward, 1),
  ]);
  const { omissions, gaps } = joinPages([page, sums, classes]);
  const tracks = new Map(
    Object.keys(segmentNames).map((segment) => [segment, tracksOf(page.rows, segment, period, page.gaps)]),
  );
  const absence = (direction: Direction, segment: string) => absenceIn(gaps, period, { ...direction, segment }).text;
  return {
    period,
    rows: page.rows,
    sums: sums.rows,
    classes: classes.rows,
    unseen: sums.unseen,
    there,
    back,
    omissions,
    tracks,
    absence,
  };
}

function tracksOf(rows: Row[], segment: string, { step, end }: Period, gaps: Gap[]): Track[] {
  const name = (row: Row) => `${row.src_site} → ${row.dst_site} by ${entryName(row)}`;
  return groupBy(
    rows.filter((row) => row.segment === segment),
    name,
  ).map(([name, rows]) => ({
    name,
    rows,
    absenceAt: (time) => absenceIn(gaps, { start: time, end: Math.min(time + step, end) }, rows[0]),
  }));
}

export function PathView(view: ViewProps) {
  const { place, status } = view;
  const { src_site: src = "", dst_site: dst = "", segment = "wan", range, end } = place.settings;
  const key = JSON.stringify([src, dst, range, end]);
  const live = useLive(key, refreshMs(view.period, status), (cancel) => load(view, src, dst, cancel));
  // The charts stay while another period loads, so that they keep the focus.
  const data = live.data ?? live.earlier;
  const rows = data?.rows.filter((row) => row.segment === segment) ?? [];
  const tracks = data?.tracks.get(segment) ?? [];

  return (
    <>
      <div class="toolbar">
        <h1>{`${src} → ${dst}`}</h1>
        <Choice place={place} name="segment" chosen={segment} options={segmentsIn(view.network)} />
        <TimeBar view={view} shown={live.data?.period} />
      </div>
      <Caveats live={live} />
      <Holdups view={view} sites={[src, dst]} />
      {data ? (
        <div class="stack" aria-busy={!live.data}>
          <div class="stack notes">
            <Headlines findings={data.there} view={view} />
            <Headlines findings={data.back} view={view} aside />
            <Unknowns rows={rows} />
            <Unseen paths={data.unseen} />
            <Degraded rows={rows} view={view} />
          </div>
          {tracks.length > 0 && <Timeline title="Both directions" view={view} period={data.period} tracks={tracks} />}
          <Route src={src} dst={dst} sums={data.sums} absence={data.absence} view={view} />
          <Route src={dst} dst={src} sums={data.sums} absence={data.absence} view={view} />
          <Classes
            sums={data.classes.filter((sum) => sum.segment === segment)}
            linkOf={(sum) => flowsLink(view, sum)}
          />
        </div>
      ) : (
        <p class="empty">{noAnswer(live)}</p>
      )}
    </>
  );
}
