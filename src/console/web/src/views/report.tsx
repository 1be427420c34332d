// The SLA report for a period: one for each carrier, which shows nothing of the others, and one for all.
import { type Parameters, urlOf } from "../data/api";
import { byName, distinct, lengthText, segmentsIn } from "../data/figures";
import { type ViewProps, pick } from "../data/place";
import { Card, Choice } from "../parts/common";
import { ListField, TextField, namesOf } from "../parts/fields";
import { Holdups } from "../parts/reasons";
import { type Columns, Table } from "../parts/table";
import { TimeBar } from "../parts/time_bar";

export function ReportView(view: ViewProps) {
  const { place, network, period } = view;
  const { segment = "wan", carrier: former = [] } = place.settings;
  // A window up to the present has pending packets, so no line could be met. The collector knows where to end it.
  // The period's own start is moved out to a whole step of a chart, which can be a day.
  const exact = { ...period, start: Math.max(0, period.end - period.range) };
  const window = period.held ? { start: exact.start, end: exact.end } : { last: period.range };
  const question = { ...pick(place.settings, ["src_site", "dst_site", "segment"]), ...window };
  const present = network.probes.flatMap((probe) => probe.carrier ?? []).sort(byName);
  const carriers = segment === "wan" || segment === "leg" ? distinct([former, present].flat()) : [];
  const link = (carrier: string, format: string): Parameters => ({ ...question, carrier, format });
  // The page then shows its progress until the report is ready.
  const wait = period.range > 86400 ? 2 : undefined;
  const columns: Columns<string> = {
    For: (carrier) => <b>{carrier || "All carriers, for your own use"}</b>,
    Report: (carrier) => (
      <span class="links">
        <a href={urlOf("report", { ...link(carrier, "html"), wait })}>Open</a>
        {["csv", "json"].map((format) => (
          <a key={format} href={urlOf("report", link(carrier, format))} download={`sla-${carrier || "all"}.${format}`}>
            {format.toUpperCase()}
          </a>
        ))}
      </span>
    ),
  };
  return (
    <>
      <div class="toolbar">
        <h1>SLA report</h1>
        <Choice place={place} name="segment" chosen={segment} options={segmentsIn(network)} />
        <TimeBar view={view} shown={period.held ? exact : `The last ${lengthText(period.range)}`} />
      </div>
      <div class="filters few">
        <ListField place={place} name="src_site" label="From site" options={namesOf(network.sites)} />
        <ListField place={place} name="dst_site" label="To site" options={namesOf(network.sites)} />
        <TextField place={place} name="carrier" label="A carrier's former name" />
      </div>
      <Holdups view={view} sites={[place.settings.src_site, place.settings.dst_site]} />
      <Card id="reports" title="Reports" note="A carrier's report shows nothing of the others.">
        <Table items={[...carriers, ""]} keyOf={String} columns={columns} empty="" />
      </Card>
    </>
  );
}
