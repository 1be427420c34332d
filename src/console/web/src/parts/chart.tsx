// One uPlot chart on the time axis that all charts of a view share.
import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { clockTime, date } from "../data/figures";
import type { Period } from "../data/period";
import { colour, useWidth } from "./screen";

export interface Line {
  values: (number | null)[];
  style: uPlot.Series;
}

interface Props {
  name: string;
  period: Period;
  times: number[];
  lines: Line[];
  bands?: uPlot.Band[];
  height: number;
  label: (value: number) => string;
  /** The top of the scale is no lower than this, and its bottom is then 0. */
  leastTop?: number;
  /** The index of the time that the table below reads out. */
  shown: number;
  onPoint: (index: number | null) => void;
  onSelect: (start: number, end: number) => void;
  onZoom: (factor: number, centre: number) => void;
}

function timeLabels(ticks: number[]): string[] {
  const apart = (ticks[1] ?? 0) - (ticks[0] ?? 0);
  if (apart >= 86400) return ticks.map(date);
  return ticks.map((time) => (time % 86400 === 0 ? date(time) : clockTime(time).slice(0, apart >= 60 ? 5 : 8)));
}

function optionsOf(props: Props, width: number, latest: { current: Props }): uPlot.Options {
  const axis = { stroke: colour("quiet"), grid: { stroke: colour("blank"), width: 1 }, ticks: { show: false } };
  const { leastTop } = props;
  return {
    width,
    height: props.height,
    padding: [8, 36, 0, 0],
    legend: { show: false },
    tzDate: (time) => uPlot.tzDate(new Date(time * 1000), "UTC"),
    cursor: {
      y: false,
      points: { show: false },
      bind: { mousedown: () => null, click: () => null, dblclick: () => null },
      sync: { key: "time" },
    },
    scales: { y: leastTop ? { range: (_plot, _low, high) => [0, Math.max(leastTop, (high ?? 0) * 1.1)] } : {} },
    axes: [
      { ...axis, size: 28, space: 90, values: (_plot, ticks) => timeLabels(ticks) },
      { ...axis, size: 76, values: (_plot, ticks) => ticks.map(props.label) },
    ],
    series: [{}, ...props.lines.map((line) => line.style)],
    bands: props.bands,
    hooks: { setCursor: [(plot) => latest.current.onPoint(plot.cursor.idx ?? null)] },
  };
}

/** uPlot's own dragging knows only the mouse. */
function followPointers(plot: uPlot, latest: { current: Props }) {
  const { over } = plot;
  let from: number | undefined;
  const placeOf = ({ clientX }: PointerEvent) =>
    Math.min(Math.max(clientX - over.getBoundingClientRect().left, 0), over.clientWidth);
  const mark = (one: number, other: number) =>
    plot.setSelect({ left: Math.min(one, other), width: Math.abs(one - other), top: 0, height: over.clientHeight });
  over.onpointerdown = (event) => {
    if (event.button !== 0) return;
    from = placeOf(event);
    over.setPointerCapture(event.pointerId);
    plot.setCursor({ left: from, top: 1 });
  };
  over.onpointermove = (event) => from !== undefined && mark(from, placeOf(event));
  over.onpointerup = (event) => {
    const [one, other] = [from ?? placeOf(event), placeOf(event)];
    const timeAt = (end: typeof Math.min) => plot.posToVal(end(one, other), "x");
    if (Math.abs(one - other) > 8) latest.current.onSelect(timeAt(Math.min), timeAt(Math.max));
  };
  over.onlostpointercapture = () => {
    from = undefined;
    mark(0, 0);
  };
}

function followKey(event: KeyboardEvent, plot: uPlot, { times, shown, onPoint, onZoom }: Props) {
  const stride = event.shiftKey ? 10 : 1;
  const index = { ArrowLeft: shown - stride, ArrowRight: shown + stride, Home: 0, End: times.length }[event.key];
  const factor = { "+": 1 / 2, "=": 1 / 2, "-": 2 }[event.key];
  if (event.ctrlKey || event.metaKey || event.altKey || (index ?? factor) === undefined) return;
  event.preventDefault();
  if (factor) return onZoom(factor, times[shown] ?? 0);
  const within = Math.min(Math.max(index ?? 0, 0), times.length - 1);
  plot.setCursor({ left: plot.valToPos(times[within] ?? 0, "x"), top: 1 }, false);
  onPoint(within);
}

export function Chart(props: Props) {
  const [frame, width] = useWidth();
  const plot = useRef<uPlot>();
  const latest = useRef(props);
  latest.current = props;
  const data: uPlot.AlignedData = [props.times, ...props.lines.map((line) => line.values)];

  // biome-ignore lint/correctness/useExhaustiveDependencies: new data is set below, which keeps the cursor.
  useEffect(() => {
    plot.current = new uPlot(optionsOf(props, width, latest), data, frame.current ?? undefined);
    followPointers(plot.current, latest);
    return () => plot.current?.destroy();
  }, [width, props.name, props.lines.length, props.period.step]);

  // biome-ignore lint/correctness/useExhaustiveDependencies: `data` is made of these.
  useEffect(() => plot.current?.setData(data), [props.times, props.lines]);

  return (
    <div
      class="chart"
      ref={frame}
      role="slider"
      tabIndex={0}
      aria-label={`${props.name} chart. Arrow keys read it out in the table below, and plus and minus zoom.`}
      aria-valuemin={0}
      aria-valuemax={props.times.length - 1}
      aria-valuenow={props.shown}
      aria-valuetext={clockTime(props.times[props.shown] ?? 0)}
      onKeyDown={(event) => plot.current && followKey(event, plot.current, props)}
    />
  );
}
