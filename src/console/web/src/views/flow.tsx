// One flow: its loss and delay in each segment, and its history in one of them.
import { absenceIn } from "../data/absence";
import { type Row, getRows, joinPages, segments } from "../data/api";
import { entryName, groupBy, isTapped, segmentNames, segmentsIn } from "../data/figures";
import { dscpName, flowName } from "../data/flows";
import { useLive } from "../data/live";
import { getSteps, inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type ViewProps, linkTo, linkWith, pick } from "../data/place";
import { Card, Caveats, Choice, noAnswer } from "../parts/common";
import { Entry } from "../parts/entry";
import { Legs } from "../parts/legs";
import { Degraded, Holdups, Unknowns, Unseen } from "../parts/reasons";
import { TimeBar } from "../parts/time_bar";
import { Timeline } from "../parts/timeline";

const underAnotherName = "none under this name, which a NAT or a tunnel may change";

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
  const name = (row: Row) => `by ${entryName(row)}, ${dscpName(row.flow?.dscp ?? 0)}`;
  const tracks = groupBy(page.rows, name).map(([name, rows]) => ({
    name,
    rows,
    absenceAt: (time: number) => absenceIn(page.gaps, { start: time, end: Math.min(time + step, end) }, rows[0]),
  }));
  const absences = segments.map((stage) => {
    const isOn = (row: Row) => row.segment === stage;
    if (!isTapped(stage, sites, view.network) && !paths.rows.some(isOn)) return "not tapped";
    const { kind, text } = absenceIn(sums.gaps, period, { ...sites, segment: stage });
    // What another segment sampled passed this one too, unless it was lost before.
    const mayHavePassed = (sum: Row) => sum.sent > sum.lost || (stage !== "ingress" && sum.segment !== "egress");
    return kind === "none" && sums.rows.some(mayHavePassed) ? underAnotherName : text;
  });
  const isEntry = (path: Row) =>
    path.segment === segment && (!tracks.length || page.rows.some((row) => row.from === path.from));
  return {
    period,
    rows: page.rows,
    blind: paths.rows.filter((path) => path.coverage.uncounted && isEntry(path)),
    sums: sums.rows,
    unseen: sums.unseen,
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
            <Unseen paths={data.unseen} />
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
