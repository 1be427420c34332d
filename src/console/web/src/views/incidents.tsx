// What happened in a period: outages, loss, added delay, blind taps and bad clocks.
import { type Incident, type Incidents, get } from "../data/api";
import { counted, distinct } from "../data/figures";
import { useLive } from "../data/live";
import { sameTime } from "../data/period";
import { type ViewProps, linkTo, linkWith, pick } from "../data/place";
import { Card, Caveats, Choice, noAnswer } from "../parts/common";
import { ListField, namesOf } from "../parts/fields";
import { IncidentList, kindNames } from "../parts/incidents";
import { Holdups } from "../parts/reasons";
import { TimeBar } from "../parts/time_bar";

const mostShown = 200;
const mostRecent = 4;
const mostUnjudged = 8;
const recentRange = 3600;
/** The collector reads the whole period for each answer. */
const everyMs = (range: number) => (range > recentRange ? 30_000 : 10_000);

function noneText(answer: Incidents): string {
  return answer.omissions.length > 0 ? "None in the part that could be read." : "None in the final results.";
}

const unjudgedWhy = { few_samples: "few samples", forked_leg: "a leg leads to several sites" };

function Unjudged({ unjudged, unjudged_count }: Incidents) {
  const named = unjudged.slice(0, mostUnjudged);
  const names = named.map((path) => `${path.src_site} → ${path.dst_site} (${unjudgedWhy[path.reason]})`);
  const more = (unjudged_count ?? 0) - named.length;
  return named.length === 0 ? null : (
    <p id="unjudged" class="quiet">
      Incidents may be missed on {names.join(", ")}
      {more > 0 && ` and ${counted(more, "more path")}`}.
    </p>
  );
}

/** For the overview: the hour up to the end of its period, or all of a longer one. */
export function RecentIncidents({ view }: { view: ViewProps }) {
  const { range, end } = sameTime(view.period, recentRange);
  const live = useLive(`${range} ${end}`, everyMs(range), (cancel) =>
    get<Incidents>(
      "incidents",
      { start: Math.max(0, view.period.end - range), end: view.period.end, flows: 0, unjudged: 0 },
      cancel,
    ),
  );
  const { incidents = [] } = live.data ?? {};
  // A clock can be bad for months, and must not crowd out this minute's burst.
  const isUrgent = ({ ongoing, kind }: Incident) => Number(ongoing && (kind === "outage" || kind === "loss"));
  const shown = incidents.toSorted((a, b) => isUrgent(b) - isUrgent(a)).slice(0, mostRecent);
  const all = (
    <a href={linkTo("incidents", { range, end })}>
      {incidents.length > mostRecent ? `All ${counted(incidents.length, "incident")}` : "More"}
    </a>
  );
  const title =
    range > view.period.range
      ? `Incidents in the ${end ? "hour up to then" : "last hour"}`
      : "Incidents in this period";
  return (
    <Card id="incidents" title={title} note={all}>
      <Caveats live={live} />
      <IncidentList incidents={shown} view={view} empty={live.data ? noneText(live.data) : noAnswer(live)} />
    </Card>
  );
}

export function IncidentsView(view: ViewProps) {
  const { place, network, period } = view;
  const { kind = "", site, all } = place.settings;
  const live = useLive(JSON.stringify({ ...place.settings, all: undefined }), everyMs(period.range), (cancel) => {
    const filters = pick(place.settings, ["kind", "site", "carrier"]);
    return get<Incidents>("incidents", { ...filters, start: period.start, end: period.end, flows: 2 }, cancel);
  });
  const { incidents = [] } = live.data ?? {};
  const carriers = distinct([...network.probes, ...incidents].flatMap(({ carrier }) => carrier ?? [])).sort();
  return (
    <>
      <div class="toolbar">
        <h1>Incidents</h1>
        <TimeBar view={view} shown={live.data} />
      </div>
      <div class="filters few">
        <ListField place={place} name="site" label="Site" options={namesOf(network.sites)} />
        <ListField place={place} name="carrier" label="Carrier" options={carriers} />
      </div>
      <div class="toolbar">
        <Choice place={place} name="kind" chosen={kind} options={{ "": "All", ...kindNames }} />
      </div>
      <Caveats live={live} />
      <Holdups view={view} sites={[site]} />
      <Card id="incidents" title="Newest first" note={live.data && counted(incidents.length, "incident")}>
        <IncidentList
          incidents={incidents.slice(0, all ? undefined : mostShown)}
          view={view}
          empty={live.data ? noneText(live.data) : noAnswer(live)}
        />
        {!all && incidents.length > mostShown && (
          <p class="more">
            <a href={linkWith(place, { all: 1 })}>Show all</a>
          </p>
        )}
      </Card>
      {live.data && <Unjudged {...live.data} />}
    </>
  );
}
