// Every path at a glance, and the worst of them by name.
import { useMemo } from "preact/hooks";
import { absenceIn } from "../data/absence";
import { type Matrix, type Status, get } from "../data/api";
import { count, countsText, coverageText, lossShare, rangeText, segmentsIn, shareText, some } from "../data/figures";
import { useLive } from "../data/live";
import { type Metric, type Path, loss, metrics, pathsOf } from "../data/paths";
import { inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type ViewProps, linkTo } from "../data/place";
import { ailmentsOf } from "../data/troubles";
import { Card, Caveats, Choice, Covers, Loss, Tags, Time, metricNames, noAnswer } from "../parts/common";
import { TextField, namesOf } from "../parts/fields";
import { Grid } from "../parts/grid";
import { Holdups } from "../parts/reasons";
import { type Columns, Table } from "../parts/table";
import { TimeBar } from "../parts/time_bar";

import { RecentIncidents } from "./incidents";

function Tile(props: { id: string; label: string; value: string; note: string; link?: string; alarm?: boolean }) {
  return (
    <a id={props.id} class={props.alarm ? "tile alarm" : "tile"} href={props.link}>
      <span class="quiet">{props.label}</span>
      <b>
        {props.alarm && "▲ "}
        {props.value}
      </b>
      <span class="quiet">{props.note}</span>
    </a>
  );
}

/** With no paths, `empty` says why. */
function PathTiles({ paths, total, empty }: { paths: Path[]; total?: Matrix["total"]; empty: string }) {
  const counts = total && [countsText(total), coverageText(total.coverage)].filter(Boolean).join("; ");
  const { lossy, unsure, degraded } = useMemo(() => {
    // Among thousands of thin paths, background loss always takes one of some path's few samples.
    const isLossy = (path: Path) => path.lost >= 3 && (path.loss_interval?.[0] ?? 0) > 0.01;
    return {
      lossy: paths.filter(isLossy).length,
      unsure: paths.filter((path) => lossShare(path) === null).length,
      degraded: paths.filter((path) => path.marks.degraded).length,
    };
  }, [paths]);
  const known = (value: string, note: string) => (paths.length > 0 ? { value, note } : { value: "–", note: empty });
  const active = `beyond chance, of ${count(paths.length)}${unsure > 0 ? `; ${count(unsure)} not known` : ""}`;
  return (
    <>
      <Tile id="loss" label="Loss" {...known(total ? shareText(total) : "", counts ?? "")} />
      <Tile id="lossy" label="Paths losing over 1%" {...known(count(lossy), active)} alarm={lossy > 0} />
      <Tile
        id="degraded"
        label="Degraded delay"
        {...known(count(degraded), "paths over ± 200 µs")}
        alarm={degraded > 0}
      />
    </>
  );
}

function FleetTiles({ status }: { status: Status }) {
  const retired = status.probes.filter((probe) => probe.state === "retired").length;
  const ailing = useMemo(() => [...ailmentsOf(status).keys()], [status]);
  const down = namesOf(status.collectors.filter((collector) => !collector.reachable || !collector.ready));
  const but = (names: string[]) => names.length > 0 && `not ${some(names, names.length > 2 ? 1 : 2)}`;
  return (
    <>
      <Tile
        id="probes"
        label="Probes healthy"
        value={`${status.probes.length - retired - ailing.length} of ${status.probes.length}`}
        note={[but(ailing), retired > 0 && `${retired} retired`].filter(Boolean).join("; ") || "all reporting"}
        link={linkTo("fleet")}
        alarm={ailing.length > 0}
      />
      <Tile
        id="collectors"
        label="Collectors ready"
        value={`${status.collectors.length - down.length} of ${status.collectors.length}`}
        note={but(down) || status.problems[0] || "no problems"}
        link={linkTo("fleet")}
        alarm={down.length + status.problems.length > 0}
      />
    </>
  );
}

function Key({ metric }: { metric: Metric }) {
  const labels = [metric === loss ? "0%" : "less", ...metric.levels.map((level) => `> ${metric.text(level)}`)];
  return (
    <p class="key">
      {labels.map((label, level) => (
        <span key={label}>
          <i class={`swatch ${metric.colours}-${level}`} />
          {label}
        </span>
      ))}
      <span>⬚ provisional</span>
      <span>◣ partly unknown</span>
      <span>◥ degraded</span>
      <span>? no figure</span>
      <span>· no samples</span>
    </p>
  );
}

const mostListed = 15;

function WorstPaths(props: {
  paths: Path[];
  metric: Metric;
  empty: string;
  linkOf: (src: string, dst: string) => string;
}) {
  const { paths, metric } = props;
  const worst = useMemo(() => {
    // A large network has too many paths to sort them all every second.
    const least = Float64Array.from(paths, metric.rank).sort().at(-mostListed) ?? -1;
    const leaders = paths.filter((path) => metric.rank(path) >= least);
    return leaders.sort((a, b) => metric.rank(b) - metric.rank(a) || b.unknown - a.unknown).slice(0, mostListed);
  }, [paths, metric]);
  const all: Columns<Path> = {
    Loss: (path) => <Loss of={path} />,
    "Loss range": (path) => (rangeText(path) === "exact" ? shareText(path) : rangeText(path)),
    "Median delay": (path) => <Time of={path.median} />,
    "p99 variation": (path) => <Time of={path.variation} />,
  };
  const columns: Columns<Path> = {
    Path: (path) => <a href={props.linkOf(path.src, path.dst)}>{`${path.src} → ${path.dst}`}</a>,
    ...Object.fromEntries(metric.columns.map((heading) => [heading, all[heading] ?? String])),
    State: (path) => (
      <>
        <Tags marks={path.marks} /> <Covers of={path} />
      </>
    ),
  };
  return (
    <Table
      items={worst}
      keyOf={(path) => `${path.src}\n${path.dst}`}
      columns={columns}
      sortedBy={metric.sortedBy}
      empty={props.empty}
    />
  );
}

/** The sites whose names hold any of the words, and the paths to or from them. */
function narrowed(sites: string[], paths: Path[], text = "") {
  const parts = text.toLowerCase().split(/[ ,]+/).filter(Boolean);
  if (parts.length === 0) return { sites, paths };
  const chosen = new Set(sites.filter((site) => parts.some((part) => site.toLowerCase().includes(part))));
  return {
    sites: chosen.size > 1 ? [...chosen] : sites,
    paths: paths.filter(({ src, dst }) => chosen.has(src) || chosen.has(dst)),
  };
}

const nothing: never[] = [];

export function Overview(view: ViewProps) {
  const { place, status, period } = view;
  const { segment = "wan", metric: metricName = "loss", range, end, sites: wanted } = place.settings;
  const live = useLive(JSON.stringify([segment, range, end]), refreshMs(period, status), async (cancel) => {
    const matrix = await inKeptSteps(period, ({ start, end }) =>
      get<Matrix>("matrix", { segment, start, end }, cancel),
    );
    return {
      ...matrix,
      paths: pathsOf(matrix),
      absenceOn: (src_site?: string, dst_site?: string) => absenceIn(matrix.gaps, matrix, { src_site, dst_site }),
    };
  });
  const metric = metrics.get(metricName) ?? loss;
  const { paths = nothing, sites = nothing, absenceOn } = live.data ?? {};
  const shown = useMemo(() => narrowed(sites, paths, wanted), [sites, paths, wanted]);
  const empty = absenceOn?.().text ?? noAnswer(live);
  const linkOf = (src_site: string, dst_site: string) =>
    linkTo("path", { src_site, dst_site, segment, ...sameTime(period) });

  return (
    <>
      <div class="toolbar">
        <h1>Overview</h1>
        <Choice place={place} name="segment" chosen={segment} options={segmentsIn(view.network)} />
        <TimeBar view={view} shown={live.data} />
      </div>
      <div class="tiles">
        <PathTiles paths={paths} total={live.data?.total} empty={empty} />
        {!period.held && <FleetTiles status={status} />}
      </div>
      <Caveats live={live} />
      <Holdups view={view} sites={[]} />
      <RecentIncidents view={view} />
      <div class={view.network.sites.length > 30 ? "columns large" : "columns"}>
        <Card
          id="matrix"
          title="Site to site"
          note={<Choice place={place} name="metric" chosen={metricName} options={metricNames} />}
        >
          {(view.network.sites.length > 12 || wanted) && (
            <TextField place={place} name="sites" label="Only sites" hint="parts of their names" />
          )}
          {absenceOn ? (
            <Grid sites={shown.sites} paths={paths} metric={metric} absenceOn={absenceOn} linkOf={linkOf} />
          ) : (
            <p class="empty">{empty}</p>
          )}
          <Key metric={metric} />
        </Card>
        <Card id="worst" title="Worst paths" note={`by ${metric.rankedBy}`}>
          <WorstPaths
            paths={shown.paths}
            metric={metric}
            empty={paths.length > 0 ? "No such site has samples." : empty}
            linkOf={linkOf}
          />
        </Card>
      </div>
    </>
  );
}
