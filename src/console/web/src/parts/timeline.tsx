// Delay, loss, traffic and the state of every interval, for several tracks on one time axis.
import { useMemo, useState } from "preact/hooks";
import type { Absence } from "../data/absence";
import type { Row } from "../data/api";
import {
  bitRate,
  bitRateText,
  dateTime,
  duration,
  lengthText,
  lossShare,
  measureOf,
  percent,
  trafficText,
  variationOf,
  words,
} from "../data/figures";
import { marksOf } from "../data/paths";
import { type Period, holding, zoomed } from "../data/period";
import { type ViewProps, go, linkWith } from "../data/place";
import { Chart, type Line } from "./chart";
import { Card, Choice, Loss, Tags, Time } from "./common";
import { colour } from "./screen";
import { type Columns, Table } from "./table";

export interface Track {
  name: string;
  rows: Row[];
  /** Why the interval that starts at `time` has no row. */
  absenceAt: (time: number) => Absence;
}

/** A track's row for each interval, where it has one. */
type Slots = (Row | undefined)[];

const trackColour = (index: number) => colour(`track-${index % 6}`);

const hasTraffic = (tracks: Track[]) => tracks.some(({ rows }) => rows.some((row) => typeof row.bytes === "number"));

function lineOf(slots: Slots, value: (row: Row) => number | null | undefined, style: Line["style"]): Line {
  const values = slots.map((row) => (row ? (value(row) ?? null) : null));
  // A value between two holes has no line to show it.
  const lone = () =>
    values.flatMap((at, i) => (at !== null && (values[i - 1] ?? values[i + 1] ?? null) === null ? i : []));
  const points = { show: false, size: 4, fill: style.stroke as string, filter: style.width ? lone : undefined };
  return { values, style: { points, ...style } };
}

function delayLines(slots: Slots, index: number): Line[] {
  const stroke = trackColour(index);
  const edge = (side: number) => (row: Row) => {
    const median = measureOf(row.delay_us, "p50");
    return median && median.us + side * median.error;
  };
  return [
    lineOf(slots, edge(1), { stroke: "transparent", width: 0 }),
    lineOf(slots, edge(-1), { stroke: "transparent", width: 0 }),
    lineOf(slots, (row) => row.delay_us?.p50, { stroke, width: 2 }),
    lineOf(slots, (row) => row.delay_us?.p99, { stroke, width: 1, dash: [4, 3] }),
  ];
}

function stateOf(row: Row): string {
  const marks = marksOf(row);
  return marks.provisional ? "provisional" : marks.unknown ? "unknown" : marks.degraded ? "degraded" : "final";
}

function layOut(tracks: Track[], { start, end, step }: Period) {
  const times = Array.from({ length: Math.ceil((end - start) / step) }, (_, index) => start + index * step);
  const slots: Slots[] = tracks.map(({ rows }) => {
    const byTime = new Map(rows.map((row) => [row.time, row]));
    return times.map((time) => byTime.get(time));
  });
  const plain = (value: (row: Row) => number | null | undefined) =>
    slots.map((track, index) => lineOf(track, value, { stroke: trackColour(index), width: 1.5 }));
  const statesOf = ({ absenceAt }: Track, index: number) =>
    (slots[index] ?? []).map((row, at) => (row ? stateOf(row) : absenceAt(start + at * step).kind));
  return {
    times,
    slots,
    states: tracks.map(statesOf),
    delay: slots.flatMap(delayLines),
    bands: slots.map((_, i) => ({ series: [4 * i + 1, 4 * i + 2] as [number, number], fill: `${trackColour(i)}26` })),
    // Lone samples would draw a line at 0.
    variation: plain((row) => row.variation_us?.p99 || (variationOf(row, "p99")?.understated === false ? 0 : null)),
    loss: plain(lossShare),
    traffic: plain(bitRate),
  };
}

const stateNames: Record<string, string> = {
  final: "final",
  provisional: "provisional, or not yet",
  unknown: "unknown",
  degraded: "degraded",
  none: "no samples",
};

function Strip({ states, index }: { states: string[]; index: number }) {
  const runs: { state: string; first: number; length: number }[] = [];
  states.forEach((state, first) => {
    const last = runs.at(-1);
    if (last?.state === state) last.length++;
    else runs.push({ state, first, length: 1 });
  });
  return (
    <div class="strip">
      <i class="swatch" style={{ background: trackColour(index) }} />
      {runs.map(({ state, first, length }) => (
        <span key={first} class={`state ${state}`} title={stateNames[state]} style={{ flexGrow: length }} />
      ))}
    </div>
  );
}

function reasonsOf(row: Row): string {
  const causes = row.unknown_because.map(({ reason, probe }) => `${words(reason)} at ${probe}`);
  return [...causes, ...row.waiting_for.map((probe) => `waiting for ${probe}`)].join(", ") || (row.coverage.why ?? "");
}

function Readings({ tracks, rows, time }: { tracks: Track[]; rows: Slots; time: number }) {
  const columns: Columns<{ track: Track; index: number; row?: Row }> = {
    [dateTime(time)]: ({ track, index }) => (
      <>
        <i class="swatch" style={{ background: trackColour(index) }} />
        {track.name}
      </>
    ),
    Loss: ({ track, row }) => (row ? <Loss of={row} /> : <span class="quiet">{track.absenceAt(time).text}</span>),
    Median: ({ row }) => <Time of={measureOf(row?.delay_us, "p50")} />,
    p99: ({ row }) => <Time of={measureOf(row?.delay_us, "p99")} />,
    "p99 variation": ({ row }) => <Time of={variationOf(row, "p99")} />,
    ...(hasTraffic(tracks) ? { Traffic: ({ row }) => row && trafficText(row) } : {}),
    State: ({ row }) =>
      row && (
        <>
          <Tags marks={marksOf(row)} /> <span class="quiet">{reasonsOf(row)}</span>
        </>
      ),
  };
  const items = tracks.map((track, index) => ({ track, index, row: rows[index] }));
  return <Table items={items} keyOf={({ track }) => track.name} columns={columns} empty="" />;
}

export function Timeline(props: { title: string; view: ViewProps; period: Period; tracks: Track[] }) {
  const { view, period, tracks } = props;
  const { place } = view;
  const laid = useMemo(() => layOut(tracks, period), [tracks, period]);
  const [pointed, setPointed] = useState<number>();
  const newest = Math.max(...laid.slots.map((slots) => slots.findLastIndex((row) => row?.state === "final")));
  const pointedIndex = laid.times.findIndex(
    (time) => pointed !== undefined && time <= pointed && pointed < time + period.step,
  );
  const shown = [pointedIndex, newest].find((index) => index >= 0) ?? laid.times.length - 1;
  const shared = {
    period,
    shown,
    times: laid.times,
    onPoint: (index: number | null) => setPointed(laid.times[index ?? -1]),
    onSelect: (start: number, end: number) => go(linkWith(place, holding(view, end - start + 1, end + 1))),
    onZoom: (factor: number, centre: number) => go(linkWith(place, zoomed(view, view.period, factor, centre))),
  };
  const chart = place.settings.chart === "variation" ? "variation" : "delay";

  return (
    <Card id="history" title={props.title} note={`${lengthText(period.step)} a point, in UTC. Drag to zoom.`}>
      <div class="toolbar">
        <Choice place={place} name="chart" chosen={chart} options={{ delay: "Delay", variation: "Variation" }} />
        <span class="quiet">
          {chart === "variation"
            ? "p99 above each second's minimum, which needs no common clock; few samples understate it"
            : "solid: median · dashed: p99 · band: the median's error"}
        </span>
      </div>
      <p class="key">
        {tracks.map((track, index) => (
          <span key={track.name}>
            <i class="swatch" style={{ background: trackColour(index) }} />
            {track.name}
          </span>
        ))}
      </p>
      {chart === "variation" ? (
        <Chart {...shared} name="Variation" lines={laid.variation} height={230} label={duration} leastTop={100} />
      ) : (
        <Chart {...shared} name="Delay" lines={laid.delay} bands={laid.bands} height={230} label={duration} />
      )}
      <h3>Loss</h3>
      <Chart {...shared} name="Loss" lines={laid.loss} height={140} label={percent} leastTop={0.01} />
      {hasTraffic(tracks) && (
        <>
          <h3>Traffic {period.step > 1 && <small class="quiet">over the seconds that had any</small>}</h3>
          <Chart {...shared} name="Traffic" lines={laid.traffic} height={140} label={bitRateText} leastTop={1000} />
        </>
      )}
      {tracks.map((track, index) => (
        <Strip key={track.name} states={laid.states[index] ?? []} index={index} />
      ))}
      <p class="key">
        {Object.entries(stateNames).map(([state, name]) => (
          <span key={state}>
            <i class={`state ${state}`} /> {name}
          </span>
        ))}
      </p>
      <Readings tracks={tracks} rows={laid.slots.map((slots) => slots[shown])} time={laid.times[shown] ?? 0} />
    </Card>
  );
}
