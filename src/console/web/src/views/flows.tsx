// The worst flows that match a filter.
import { useState } from "preact/hooks";
import { absenceOf, notKnown } from "../data/absence";
import { type Page, type Parameters, type Row, get, getRows } from "../data/api";
import { saveCsv } from "../data/csv";
import {
  clockTime,
  count,
  counted,
  countsText,
  entryName,
  isoTime,
  measureOf,
  rangeText,
  segmentNames,
  shareText,
  some,
} from "../data/figures";
import { dscpName, flowFilters, flowName } from "../data/flows";
import { useLive } from "../data/live";
import { marksOf } from "../data/paths";
import { type Period, inKeptSteps, refreshMs, sameTime } from "../data/period";
import { type Settings, type ViewProps, linkTo, linkWith, pick } from "../data/place";
import { flowKey, worstOfEachFlow } from "../data/ranking";
import { Card, Caveats, Choice, Loss, Tags, Time, metricNames, noAnswer } from "../parts/common";
import { ListField, TextField, namesOf } from "../parts/fields";
import { Holdups } from "../parts/reasons";
import { type Columns, Table } from "../parts/table";
import { TimeBar } from "../parts/time_bar";

const mostShown = 100;
const mostExported = 20_000;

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

function questionOf(settings: Settings, { start, end }: Period): Parameters {
  const { segment = "any", order = "loss" } = settings;
  const where = {
    ...pick(settings, ["src_site", "dst_site", "from"]),
    segment: segment === "any" ? undefined : segment,
  };
  return { ...flowFilters(settings), ...where, start, end, step: "all", order };
}

/** A search in one segment would miss that the same flows lose more in another. */
async function worseElsewhere(question: Parameters, rows: Row[], cancel: AbortSignal): Promise<Row | undefined> {
  if (
    !question.segment ||
    question.order !== "loss" ||
    !["host", "src", "port", "proto", "dscp", "watch"].some((name) => question[name])
  )
    return;
  const all = await get<Page>("flows", { ...question, segment: undefined, from: undefined, limit: 8 }, cancel);
  const [worst] = worstOfEachFlow(all.rows, true);
  return worst && worst.segment !== question.segment && worst.lost > (rows[0]?.lost ?? 0) ? worst : undefined;
}

/** Why nothing matches. An entry probe that was blind has no flow rows, but says so in its path's. */
async function whyNone(view: ViewProps, question: Parameters, page: Page, cancel: AbortSignal): Promise<string> {
  const { src_site, dst_site } = view.place.settings;
  let absence = absenceOf(view, page.unavailable)(Number(question.end), src_site, dst_site);
  if (absence.kind === "none") {
    const { segment, from, start, end, step } = question;
    const paths = await getRows("paths", { src_site, dst_site, segment, from, start, end, step }, cancel);
    const blindRows = paths.rows.filter((row) => row.unknown_because.some(({ probe }) => probe === row.from));
    const blind = [...new Set(blindRows.map((row) => row.from))];
    if (blind.length > 0)
      absence = notKnown(`${some(blind)} ${blind.length > 1 ? "were" : "was"} blind for some of this time`);
    else if (segment === "wan" && paths.unseen?.length)
      absence = notKnown("some packets pass no hand-off, as in a tunnel. End to end has them");
    else if (paths.unavailable.length > 0) absence = notKnown("the answer does not cover everything");
  }
  if (absence.kind !== "none")
    return `Nothing to show, and that is ${absence.text.replace("not yet:", "not final yet:")}.`;
  return "No sampled packet matches. That is no evidence of loss, nor of its absence.";
}

async function load(view: ViewProps, cancel: AbortSignal) {
  const { settings } = view.place;
  const isAny = (settings.segment ?? "any") === "any";
  const page = await inKeptSteps(view.period, (period) =>
    get<Page>("flows", { ...questionOf(settings, period), limit: mostShown * (isAny ? 4 : 1) }, cancel),
  );
  const question = questionOf(settings, page.period);
  const rows = isAny ? worstOfEachFlow(page.rows, question.order === "loss") : page.rows;
  const empty = rows.length === 0 ? await whyNone(view, question, page, cancel) : "";
  return {
    ...page,
    rows: rows.slice(0, mostShown),
    question,
    empty,
    elsewhere: await worseElsewhere(question, rows, cancel),
  };
}

function Export({ question }: { question: Parameters }) {
  const [progress, setProgress] = useState("");
  const save = async () => {
    setProgress("Fetching…");
    const { signal } = new AbortController();
    const { rows, unavailable } = await get<Page>("flows", { ...question, limit: mostExported }, signal);
    const gaps = unavailable.length > 0 ? { not_covered: unavailable.join("; ") } : {};
    saveCsv(
      `flows-${isoTime(Number(question.start)).replaceAll(":", "")}.csv`,
      rows.map((row) => ({ ...row, ...gaps })),
    );
    setProgress(`Saved ${rows.length === mostExported ? "only the worst " : ""}${counted(rows.length, "row")}.`);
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
const rankedColumns: Record<string, string> = {
  loss: "Samples lost",
  delay: "Most delay",
  variation: "Most variation",
};

function columnsOf(view: ViewProps, order: string, { start, end }: Period): Columns<Row> {
  const pathOf = ({ src_site, dst_site, segment }: Row) => ({ src_site, dst_site, segment, ...sameTime(view.period) });
  const ranked: Columns<Row> =
    order === "loss"
      ? { "Samples lost": (row) => count(row.lost) }
      : {
          [rankedColumns[order] ?? ""]: (row) => (
            <Time of={measureOf(order === "delay" ? row.delay_us : row.variation_us, "max")} />
          ),
        };
  const loss: Columns<Row> = { Loss: (row) => <Loss of={row} /> };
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
    "Loss range": rangeText,
    "p99 delay": (row) => <Time of={measureOf(row.delay_us, "p99")} />,
    State: (row) => (
      <>
        <Tags marks={marksOf(row)} />
        {row.seconds < end - start && (
          <small class="quiet whole">{`only ${clockTime(row.time)} to ${clockTime(row.time + row.seconds)}`}</small>
        )}
      </>
    ),
  };
}

export function FlowsView(view: ViewProps) {
  const { place, period, status } = view;
  const { segment = "any", order = "loss", src_site, dst_site } = place.settings;
  const live = useLive(JSON.stringify(place.settings), 3 * refreshMs(period, status), (cancel) => load(view, cancel));
  const { rows = [], elsewhere, question } = live.data ?? {};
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
        <Choice place={place} name="segment" chosen={segment} options={{ any: "Any", ...segmentNames }} />
      </div>
      <Caveats live={live} />
      <Holdups view={view} sites={[src_site, dst_site]} />
      {elsewhere?.flow && (
        <p class="finding">
          <b>{`More is lost in ${segmentNames[elsewhere.segment]}`}</b>
          {`: ${flowName(elsewhere.flow)} lost ${shareText(elsewhere)} (${countsText(elsewhere)}) there. `}
          <a href={linkWith(place, { segment: elsewhere.segment, from: undefined })}>Show it</a>
        </p>
      )}
      <Card
        id="flows"
        title={`Worst first, by ${rankedColumns[order]?.toLowerCase() ?? order}`}
        note={question && rows.length > 0 && <Export question={question} />}
      >
        <Table
          items={rows}
          keyOf={(row) => `${flowKey(row)} ${entryName(row)} ${row.flow?.dscp} ${row.seconds === 1 && row.time}`}
          columns={columnsOf(view, order, live.data?.period ?? period)}
          sortedBy={rankedColumns[order]}
          empty={live.data?.empty ?? noAnswer(live)}
        />
        {rows.length === mostShown && (
          <p class="more quiet">These are the worst {mostShown}. Filter or export for more.</p>
        )}
      </Card>
    </>
  );
}
