// The worst flows that match a filter.
import { useState } from "preact/hooks";
import { absenceIn } from "../data/absence";
import type { Direction, Page, Parameters, Row } from "../data/api";
import { saveCsv } from "../data/csv";
import {
  clockTime,
  count,
  counted,
  countsText,
  decided,
  entryName,
  isoTime,
  lossShare,
  measureOf,
  notableLoss,
  rangeText,
  segmentNames,
  segmentsIn,
  shareText,
  variationOf,
} from "../data/figures";
import { dscpName, flowFilters, flowName } from "../data/flows";
import { useLive } from "../data/live";
import { marksOf } from "../data/paths";
import { type Period, inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type Settings, type ViewProps, linkTo, linkWith } from "../data/place";
import {
  type Search,
  flowKey,
  getWorst,
  getWorstFlows,
  mostRanked,
  otherNames,
  packetsLost,
  worstOfEachFlow,
} from "../data/ranking";
import { Card, Caveats, Choice, Covers, Loss, Tags, Time, metricNames, noAnswer } from "../parts/common";
import { ListField, TextField, namesOf } from "../parts/fields";
import { Holdups, Unseen } from "../parts/reasons";
import { type Columns, Table } from "../parts/table";
import { TimeBar } from "../parts/time_bar";

const mostShown = 100;

function Filters({ place, network }: ViewProps) {
  const sites = namesOf(network.sites);
  return (
    <div class="filters">
      <TextField place={place} name="host" label="Address, prefix or flow" hint="10.2.0.0/16" />
      <TextField place={place} name="port" label="Port" hint="443" />
      <TextField place={place} name="proto" label="Protocol" hint="UDP or 17" />
      <TextField place={place} name="dscp" label="DSCP" hint="EF or 46" />
      <ListField place={place} name="src_site" label="From site" options={sites} />
      <ListField place={place} name="dst_site" label="To site" options={sites} />
      <ListField place={place} name="from" label="Entering at" options={namesOf(network.probes)} />
      <ListField place={place} name="watch" label="Watch" options={namesOf(network.watches)} />
    </div>
  );
}

/** `paths` has a query for each, with a bar between. Their segments are parts of the WAN, and give way to any other. */
function pathsIn(paths: string, segment: string): Parameters[] {
  const names = ["src_site", "dst_site", ...(["wan", "leg", "transit"].includes(segment) ? ["segment", "from"] : [])];
  return paths
    .split("|")
    .map((query) => Object.fromEntries([...new URLSearchParams(query)].filter(([name]) => names.includes(name))));
}

/** `site`, which is at either end, `paths` and `carrier` come from an incident's link. */
function searchOf(settings: Settings, { start, end }: Period): Search {
  const { segment = "any", order = "loss", src_site, dst_site, from, site, carrier, paths } = settings;
  const ends = site
    ? [
        { src_site: site, dst_site },
        { src_site, dst_site: site },
      ].filter((one) => (!src_site || one.src_site === src_site) && (!dst_site || one.dst_site === dst_site))
    : [{ src_site, dst_site }];
  return {
    common: { from, segment: segment === "any" ? undefined : segment, start, end, step: "all", order },
    choices: flowFilters(settings).flatMap((flow) =>
      (paths && !src_site && !dst_site && !from ? pathsIn(paths, segment) : ends).map((sites) => ({
        ...flow,
        ...sites,
      })),
    ),
    carrier,
  };
}

/** A search in one segment would miss that the same flows lose more in another. */
async function worseElsewhere({ common, choices }: Search, rows: Row[], cancel: AbortSignal): Promise<Row | undefined> {
  const isForFlows = ["host", "src", "port", "proto", "dscp", "watch"].some((name) => choices[0]?.[name]);
  if (!common.segment || common.order !== "loss" || !isForFlows) return;
  const all = await getWorst({ common: { ...common, segment: undefined, from: undefined }, choices }, 8, cancel);
  const [worst] = worstOfEachFlow(all.rows, true);
  return worst && worst.segment !== common.segment && packetsLost(worst) > (rows[0] ? packetsLost(rows[0]) : 0)
    ? worst
    : undefined;
}

function whyNone({ src_site, dst_site }: Settings, { gaps }: Page, period: Period): string {
  const { kind, text, blind } = absenceIn(gaps, period, { src_site, dst_site });
  if (blind) return `Nothing to show, and that is ${text}. ${blind} was blind for some of this time.`;
  return kind === "none"
    ? "No sampled packet matches. That is no evidence of loss, nor of its absence."
    : `Nothing to show, and that is ${text.replace("not yet:", "not final yet:")}.`;
}

async function load(view: ViewProps, cancel: AbortSignal) {
  const { settings } = view.place;
  const isAny = (settings.segment ?? "any") === "any";
  const page = await inKeptSteps(view.period, (period) => getWorstFlows(searchOf(settings, period), mostShown, cancel));
  const search = searchOf(settings, page.period);
  const rows = isAny ? worstOfEachFlow(page.rows, search.common.order === "loss") : page.rows;
  // A loss in one segment stands by itself, but a quiet figure speaks for all of them.
  const inAllSegments = (row: Row) =>
    (lossShare(row) ?? 0) > notableLoss ? row : { ...row, coverage: row.coverage.all_segments ?? row.coverage };
  const shown = rows.slice(0, mostShown).map(inAllSegments);
  const renamed = isAny ? otherNames(page.rows) : new Set();
  const isInTheWan = ({ segment }: Row) => ["wan", "leg", "transit"].includes(segment);
  const bearsOnARow = (path: Direction) =>
    shown.some((row) => isInTheWan(row) && row.src_site === path.src_site && row.dst_site === path.dst_site);
  return {
    ...page,
    rows: shown.filter((row) => !renamed.has(flowKey(row))),
    underOtherNames: shown.filter((row) => renamed.has(flowKey(row))),
    unseen: page.unseen?.filter(bearsOnARow),
    isCut: page.isCut || rows.length > mostShown,
    search,
    empty: whyNone(settings, page, page.period),
    elsewhere: await worseElsewhere(search, rows, cancel),
  };
}

function Export({ search }: { search: Search }) {
  const [progress, setProgress] = useState("");
  const save = async () => {
    setProgress("Fetching…");
    const { signal } = new AbortController();
    const { rows, omissions } = await getWorst(search, mostRanked, signal);
    const gaps = omissions.length > 0 ? { not_covered: omissions.map(({ text }) => text).join("; ") } : {};
    saveCsv(
      `flows-${isoTime(Number(search.common.start)).replaceAll(":", "")}.csv`,
      rows.map((row) => ({ ...row, ...gaps })),
    );
    setProgress(`Saved ${rows.length === mostRanked ? "only the worst " : ""}${counted(rows.length, "row")}.`);
  };
  return (
    <>
      <output>{progress}</output>{" "}
      <button
        id="export"
        type="button"
        class="button"
        onClick={() => save().catch((error) => setProgress(`Not saved: ${error.message}`))}
      >
        Export CSV
      </button>
    </>
  );
}

/** The API ranks by packets lost, or by the maximum. That figure comes first, so that a phone shows it too. */
const rankedColumns = new Map(
  Object.entries({ loss: "Packets lost", delay: "Most delay", variation: "Most variation" }),
);

function packetsLostText(row: Row): string {
  if (decided(row) === 0) return shareText(row);
  return (packetsLost(row) > row.lost ? "about " : "") + count(packetsLost(row));
}

function columnsOf(view: ViewProps, order: string, { start, end }: Period): Columns<Row> {
  const pathOf = ({ src_site, dst_site, segment }: Row) => ({ src_site, dst_site, segment, ...sameTime(view.period) });
  const ranked: Columns<Row> =
    order === "loss"
      ? { "Packets lost": packetsLostText }
      : {
          [rankedColumns.get(order) ?? ""]: (row) => (
            <Time of={order === "delay" ? measureOf(row.delay_us, "max") : variationOf(row, "max")} />
          ),
        };
  const loss: Columns<Row> = { Loss: (row) => <Loss of={row} hasRangeBeside /> };
  return {
    Flow: (row) =>
      row.flow && (
        <>
          <a class="flow" href={linkTo("flow", { ...pathOf(row), ...row.flow, dscp: undefined })}>
            {flowName(row.flow)}
          </a>
          <div class="quiet under">
            <a href={linkTo("path", pathOf(row))}>{`${row.src_site} → ${row.dst_site}`}</a>
            {` · ${segmentNames[row.segment]} · ${entryName(row)} · ${dscpName(row.flow.dscp)} · 1 in ${row.one_in}`}
          </div>
        </>
      ),
    ...(order === "loss" ? { ...loss, ...ranked } : { ...ranked, ...loss }),
    ...(order === "loss" ? { "Samples lost": (row: Row) => count(row.lost) } : {}),
    "Loss range": rangeText,
    "p99 delay": (row) => <Time of={measureOf(row.delay_us, "p99")} />,
    State: (row) => (
      <>
        <Tags marks={marksOf(row)} />
        <Covers of={row} />{" "}
        {row.seconds < end - start && (
          <small class="quiet whole">{`only ${clockTime(row.time)} to ${clockTime(row.time + row.seconds)}`}</small>
        )}
      </>
    ),
  };
}

export function FlowsView(view: ViewProps) {
  const { place, period, status } = view;
  const { segment = "any", order = "loss", src_site, dst_site, site, carrier, paths } = place.settings;
  const live = useLive(JSON.stringify(place.settings), 3 * refreshMs(period, status), (cancel) => load(view, cancel));
  const { rows = [], underOtherNames = [], elsewhere, search } = live.data ?? {};
  const table = {
    keyOf: (row: Row) => `${flowKey(row)} ${entryName(row)} ${row.flow?.dscp} ${row.seconds === 1 && row.time}`,
    columns: columnsOf(view, order, live.data?.period ?? period),
    sortedBy: rankedColumns.get(order),
  };
  return (
    <>
      <div class="toolbar">
        <h1>Flows</h1>
        <TimeBar view={view} shown={live.data?.period} />
      </div>
      <Filters {...view} />
      <div class="toolbar">
        <span class="quiet">Worst by</span>
        <Choice place={place} name="order" chosen={order} options={metricNames} />
        <span class="quiet">in segment</span>
        <Choice place={place} name="segment" chosen={segment} options={{ any: "Any", ...segmentsIn(view.network) }} />
      </div>
      {(site || carrier || paths) && (
        <p id="extent" class="quiet">
          {`Only ${[carrier && `on ${carrier}`, site && `to and from ${site}`, paths && "on an incident's paths"].filter(Boolean).join(", ")}. `}
          <a href={linkWith(place, { site: undefined, paths: undefined, carrier: undefined })}>Show the others too</a>
        </p>
      )}
      <Caveats live={live} />
      <Holdups view={view} sites={[src_site, dst_site]} />
      <Unseen paths={live.data?.unseen} />
      {elsewhere?.flow && (
        <p class="finding">
          <b>{`More is lost in ${segmentNames[elsewhere.segment]}`}</b>
          {`: ${flowName(elsewhere.flow)} lost ${shareText(elsewhere)} (${countsText(elsewhere)}) there. `}
          <a href={linkWith(place, { segment: elsewhere.segment, from: undefined, carrier: undefined })}>Show it</a>
        </p>
      )}
      <Card
        id="flows"
        title={`Worst first, by ${rankedColumns.get(order)?.toLowerCase() ?? order}`}
        note={search && rows.length > 0 && <Export search={search} />}
      >
        <Table {...table} items={rows} empty={live.data?.empty ?? noAnswer(live)} />
        {live.data?.isCut && <p class="more quiet">These are the worst {rows.length}. Filter or export for more.</p>}
      </Card>
      {underOtherNames.length > 0 && (
        <Card
          id="renamed"
          title="Named only at the hand-offs"
          note="A NAT or a tunnel may give the flows above these names, so do not add their losses."
        >
          <Table {...table} items={underOtherNames} empty="" />
        </Card>
      )}
    </>
  );
}
