// One flow: its loss and delay in each segment, and its history in one of them.
import { type AbsenceAt, absenceOf, blindAmong, notKnown, notYet } from "../data/absence";
import { type Omission, type Row, getRows, joinPages, segments } from "../data/api";
import { entryName, groupBy, segmentNames, segmentsIn, some, words } from "../data/figures";
import { dscpName, flowName } from "../data/flows";
import { useLive } from "../data/live";
import { getSteps, inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type ViewProps, linkTo, linkWith, pick } from "../data/place";
import { Card, Caveats, Choice, noAnswer } from "../parts/common";
import { Entry } from "../parts/entry";
import { Legs } from "../parts/legs";
import { Degraded, Holdups, Unknowns } from "../parts/reasons";
import { TimeBar } from "../parts/time_bar";
import { Timeline } from "../parts/timeline";

/** A flow has no row where its entry probe was blind or late, but the path's rows tell. */
function absenceAmong(paths: Row[], otherwise: AbsenceAt, src?: string, dst?: string) {
  const [blind, late] = [blindAmong(paths), paths.filter((row) => row.waiting_for.includes(row.from))];
  return (start: number, end: number) => {
    const during = (rows: Row[]) => rows.find((row) => row.time < end && start < row.time + row.seconds);
    const [unseen, awaited] = [during(blind), during(late)];
    const reasons = unseen?.unknown_because.map(({ reason }) => words(reason));
    if (unseen) return notKnown(`${some(reasons ?? [])} at ${unseen.from}`);
    return awaited ? notYet(`waiting for ${awaited.from}`) : otherwise(end, src, dst);
  };
}

async function load(view: ViewProps, segment: string, cancel: AbortSignal) {
  const sites = pick(view.place.settings, ["src_site", "dst_site"]);
  // DSCP is left out because carriers remark it, so it may differ from segment to segment.
  const flow = { ...sites, ...pick(view.place.settings, ["src", "dst", "proto", "src_port", "dst_port"]) };
  const { period, ...page } = await inKeptSteps(view.period, (period) =>
    getSteps("flows", { ...flow, segment }, period, cancel),
  );
  const { start, end, step } = period;
  const [sums, paths] = await Promise.all([
    getRows("flows", { ...flow, start, end, step: "all" }, cancel),
    getSteps("paths", sites, period, cancel),
  ]);
  const { omissions } = joinPages([page, sums, paths]);
  const absenceIn = (gaps: Omission[], isOn: (path: Row) => boolean) =>
    absenceAmong(paths.rows.filter(isOn), absenceOf(view, gaps), sites.src_site, sites.dst_site);
  const name = (row: Row) => `by ${entryName(row)}, ${dscpName(row.flow?.dscp ?? 0)}`;
  const tracks = groupBy(page.rows, name).map(([name, rows]) => {
    const absence = absenceIn(page.omissions, (path) => path.segment === segment && path.from === rows[0]?.from);
    return { name, rows, absenceAt: (time: number) => absence(time, Math.min(time + step, end)) };
  });
  const absences = segments.map((stage) => absenceIn(omissions, (path) => path.segment === stage)(start, end).text);
  const isEntry = (path: Row) =>
    path.segment === segment && (!tracks.length || page.rows.some((row) => row.from === path.from));
  return {
    period,
    rows: page.rows,
    blind: blindAmong(paths.rows).filter(isEntry),
    sums: sums.rows,
    omissions,
    tracks,
    absences,
  };
}

export function FlowView(view: ViewProps) {
  const { place, status } = view;
  const { src = "", dst = "", proto, src_port, dst_port, src_site, dst_site, segment = "wan" } = place.settings;
  const key = JSON.stringify({ ...place.settings, chart: undefined });
  const live = useLive(key, refreshMs(view.period, status), (cancel) => load(view, segment, cancel));
  const data = live.data ?? live.earlier;
  const path = linkTo("path", { src_site, dst_site, segment, ...sameTime(view.period) });
  return (
    <>
      <div class="toolbar">
        <h1>{flowName({ src, dst, proto: Number(proto), src_port: Number(src_port), dst_port: Number(dst_port) })}</h1>
        <Choice place={place} name="segment" chosen={segment} options={segmentsIn(view.network)} />
        <TimeBar view={view} shown={live.data?.period} />
      </div>
      <Caveats live={live} />
      <Holdups view={view} sites={[src_site, dst_site]} />
      {data ? (
        <div class="stack" aria-busy={!live.data}>
          <Card id="segments" title="Over the whole period" note={<a href={path}>{`${src_site} → ${dst_site}`}</a>}>
            <div class="route">
              {segments.map((stage, index) => {
                const sums = data.sums.filter((sum) => sum.segment === stage);
                return (
                  <div key={stage} class={`stage ${stage}`}>
                    <h3>{segmentNames[stage]}</h3>
                    {sums.map((sum) => (
                      <Entry
                        key={`${entryName(sum)} ${sum.flow?.dscp}`}
                        sum={sum}
                        link={linkWith(place, { segment: stage })}
                      />
                    ))}
                    {sums.length === 0 && <p class="empty">{data.absences[index]}</p>}
                  </div>
                );
              })}
            </div>
            <Legs sums={data.sums} network={view.network} linkOf={(sum) => linkWith(place, { segment: sum.segment })} />
          </Card>
          <div class="stack notes">
            <Unknowns rows={[...data.rows, ...data.blind]} />
            <Degraded rows={data.rows} view={view} />
          </div>
          {data.tracks.length > 0 && <Timeline title="History" view={view} period={data.period} tracks={data.tracks} />}
        </div>
      ) : (
        <p class="empty">{noAnswer(live)}</p>
      )}
    </>
  );
}
