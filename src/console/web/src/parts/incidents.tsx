// A list of incidents, each with the way to its evidence.
import { type Incident, urlOf } from "../data/api";
import { carriersOf, counted, lengthText, percent, segmentNames, spanText, words } from "../data/figures";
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

function whereOf({ probe, site, direction, paths, src_site, dst_site }: Incident): string {
  if (probe) return probe;
  if (paths.length < 2 && src_site) return `${src_site} → ${dst_site}`;
  if (!site) return counted(paths.length, "path");
  return `${{ outbound: "from", inbound: "to", both: "to and from" }[direction ?? "both"]} ${site}, ${counted(paths.length, "path")}`;
}

function sizeOf({ kind, suspected, loss_percent, lost, added_delay_ms, reason, paths, moved_to }: Incident): string {
  if (kind === "moved") return `to ${moved_to ?? "another circuit"}`;
  if (suspected) return "suspected";
  if (kind === "delay") return `up to ${added_delay_ms} ms`;
  if (kind === "blind_tap" || kind === "bad_clock" || loss_percent === null)
    return reason ? words(reason) : counted(paths.length, "path");
  const [share, samples] = [percent(loss_percent / 100), counted(lost, "sample")];
  return paths.length > 1 ? `${share} on the worst path (${samples} lost on all)` : `${share} (${samples} lost)`;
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
  if (kind === "moved") return <>The circuit carried none of this traffic. Ask its carrier why.</>;
  const { from, ...extent } = extentOf(incident);
  const whose = carrier && other_carriers.length === 0 ? { carrier } : { from };
  return (
    <>
      <span class="links">
        <a
          href={linkTo("flows", {
            ...extent,
            from,
            site: (!extent.src_site && !extent.dst_site && incident.site) || undefined,
            carrier: (!from && carrier) || undefined,
            order: kind === "delay" ? kind : undefined,
            range: end - start,
            end,
          })}
        >
          Flows hit
        </a>
        <a href={urlOf("report", { ...extent, ...whose, start, end, format: "html" })}>Report</a>
      </span>
      {flows?.map(({ flow }) => (
        <div key={flowName(flow)} class="under flow quiet">
          {flowName(flow)}
        </div>
      ))}
      {flows && flows_partial && <div class="under quiet">from part of its time</div>}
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
      </>
    ),
    Size: sizeOf,
    When: spanText,
    Lasted: ({ start, end, ongoing }) =>
      ongoing ? (
        <b class="bad whole">{lengthText(end - start)} so far</b>
      ) : (
        <span class="whole">{lengthText(end - start)}</span>
      ),
    "Follow up": (incident) => <Evidence incident={incident} />,
  };
  return <Table items={incidents} keyOf={({ id }) => id} columns={columns} empty={empty} />;
}
