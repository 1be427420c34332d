// A list of incidents, each with the way to its evidence.
import { type Incident, queryOf, urlOf } from "../data/api";
import {
  carriersOf,
  clockTime,
  counted,
  distinct,
  lengthText,
  percent,
  segmentNames,
  spanText,
  words,
} from "../data/figures";
import { flowName } from "../data/flows";
import { around } from "../data/period";
import { type ViewProps, linkTo } from "../data/place";
import { remedyFor } from "../data/troubles";
import { Advice } from "./common";
import { type Columns, Table } from "./table";

export const kindNames = {
  outage: "Outage",
  loss: "Loss",
  delay: "Added delay",
  moved: "Moved circuit",
  blind_tap: "Blind tap",
  bad_clock: "Bad clock",
};

/** `paths` has an entry for each probe. */
const pathsHit = ({ paths }: Incident) =>
  counted(distinct(paths.map((path) => `${path.src_site}\n${path.dst_site}`)).length, "path");

/** The place that the API's summary names. Trouble on a leg lies between the leg's own two sites. */
function whereOf(incident: Incident): string {
  const { probe, site, direction, paths, segment } = incident;
  if (probe) return probe;
  if (segment === "transit") return `through ${site}`;
  const steps = paths.map((path) => path.step ?? path);
  const [first, ...others] = distinct(steps.map((step) => `${step.src_site} → ${step.dst_site}`));
  if (first && others.length === 0) return first;
  if (site && direction)
    return `${{ outbound: "from", inbound: "to", both: "to and from" }[direction]} ${site}, ${pathsHit(incident)}`;
  const ends = distinct(steps.flatMap((step) => [step.src_site, step.dst_site]));
  return ends.length === 2 ? ends.join(" ⇄ ") : pathsHit(incident);
}

function sizeOf(incident: Incident): string {
  const { kind, suspected, loss_percent, lost, added_delay_ms, reason, paths, moved_to, counted_start, counted_end } =
    incident;
  if (kind === "moved") return `to ${moved_to ?? "another circuit"}`;
  if (suspected) return "suspected";
  if (kind === "delay") return `up to ${added_delay_ms} ms`;
  if (kind === "blind_tap" || lost === null || loss_percent === null)
    return reason ? words(reason) : pathsHit(incident);
  const [share, samples] = [percent(loss_percent / 100), counted(lost, "sample")];
  const isWider = counted_start < incident.start || counted_end > incident.end;
  const size = paths.length > 1 ? `${share} on the worst path (${samples} lost on all)` : `${share} (${samples} lost)`;
  return isWider ? `${size}, counted ${clockTime(counted_start)} to ${clockTime(counted_end)}` : size;
}

/** The worst path, with some time on either side. */
function pathOf(incident: Incident, view: ViewProps) {
  const { src_site, dst_site, segment } = incident;
  return {
    src_site: src_site ?? undefined,
    dst_site: dst_site ?? undefined,
    segment: segment ?? undefined,
    ...around(view, incident),
  };
}

/** The filters that cover all of its paths. */
function extentOf({ paths, segment }: Incident) {
  const shared = (field: "src_site" | "dst_site" | "from") =>
    paths.every((path) => path[field] === paths[0]?.[field]) ? paths[0]?.[field] : undefined;
  return {
    src_site: shared("src_site"),
    dst_site: shared("dst_site"),
    from: shared("from"),
    segment: segment ?? undefined,
  };
}

const mostPathsInALink = 24;

/** For Flows. Paths that pass through a hub have no end in common, and the hub's own have no legs. */
function pathsThroughAHub({ paths, segment, site }: Incident): string {
  const each = paths.map(({ step, ...path }) => ({
    ...path,
    segment: step ? (segment === "transit" ? segment : "leg") : "wan",
  }));
  const wider = each.map(({ segment, src_site, dst_site }) => ({
    segment,
    src_site: src_site === site ? site : undefined,
    dst_site: dst_site === site ? site : undefined,
  }));
  return distinct((each.length > mostPathsInALink ? wider : each).map(queryOf)).join("|");
}

function Evidence({ incident }: { incident: Incident }) {
  const {
    counted_start: start,
    counted_end: end,
    kind,
    carrier,
    other_carriers,
    reason,
    flows,
    flows_partial,
  } = incident;
  if (kind === "blind_tap") return <Advice text={remedyFor(reason ?? "")} />;
  if (kind === "bad_clock") return <>Loss and variation still hold.</>;
  if (incident.partial) return <>Some flows left their circuit for a while. Its carrier or your routers can say why.</>;
  if (kind === "moved") return <>The circuit carried none of this traffic. Ask its carrier why.</>;
  const { from, ...extent } = extentOf(incident);
  const hit =
    incident.paths.length > 1 && incident.paths.some((path) => path.step)
      ? { segment: extent.segment, paths: pathsThroughAHub(incident) }
      : { ...extent, from, site: (!extent.src_site && !extent.dst_site && incident.site) || undefined };
  // Its share of loss is that of these seconds, so the report gives the same.
  const ownTime = { start: incident.start, end: incident.end };
  const whose = carrier && other_carriers.length === 0 ? { carrier } : { from };
  return (
    <>
      <span class="links">
        <a
          href={linkTo("flows", {
            ...hit,
            carrier: (!from && carrier) || undefined,
            order: kind === "delay" ? kind : undefined,
            range: end - start,
            end,
          })}
        >
          Flows hit
        </a>
        <a href={urlOf("report", { ...extent, ...whose, ...ownTime, format: "html" })}>Report</a>
      </span>
      {flows?.map(({ flow }) => (
        <div key={flowName(flow)} class="under flow quiet">
          {flowName(flow)}
        </div>
      ))}
      {flows && flows_partial && <div class="under quiet">from part of its time, or the minutes around it</div>}
    </>
  );
}

export function IncidentList({ incidents, view, empty }: { incidents: Incident[]; view: ViewProps; empty: string }) {
  const columns: Columns<Incident> = {
    Incident: (incident) => (
      <>
        <span class={`tag kind ${incident.kind}`}>{kindNames[incident.kind]}</span>{" "}
        <a
          title={incident.summary}
          href={incident.src_site ? linkTo("path", pathOf(incident, view)) : linkTo("overview", around(view, incident))}
        >
          {[
            carriersOf(incident) || (incident.segment && segmentNames[incident.segment]),
            incident.watch && `watch ${incident.watch}`,
            whereOf(incident),
          ]
            .filter(Boolean)
            .join(": ")}
        </a>
        {incident.part_of && ` (${incident.part_of})`}
      </>
    ),
    Size: sizeOf,
    When: spanText,
    Lasted: ({ start, end, ongoing, provisional }) =>
      ongoing ? (
        <b class="bad whole">{lengthText(end - start)} so far</b>
      ) : (
        <>
          <span class="whole">{lengthText(end - start)}</span>
          {provisional && (
            <div class="under quiet" title="It may still change, until its hour is final.">
              provisional
            </div>
          )}
        </>
      ),
    "Follow up": (incident) => <Evidence incident={incident} />,
  };
  return <Table items={incidents} keyOf={({ id }) => id} columns={columns} empty={empty} />;
}
