// The matrix's cells, and the scales on which they are coloured and ranked.
import { type Losses, type Matrix, type Row, unstated } from "./api";
import { type Measure, duration, lossShare, notableLoss, percent } from "./figures";

export interface Marks {
  provisional: boolean;
  unknown: boolean;
  degraded: boolean;
}

export function marksOf(row: Row): Marks {
  return {
    provisional: row.state === "provisional" || row.coverage.state === "not_yet",
    unknown: row.unknown > 0 || row.coverage.state === "not_known" || row.unknown_because.length > 0,
    degraded: row.delay_us?.degraded ?? false,
  };
}

export interface Path extends Losses {
  src: string;
  dst: string;
  median: Measure | null;
  variation: Measure | null;
  /** The share of the path's packets that passed no hand-off, as in a tunnel. */
  unseenShare: number;
  marks: Marks;
}

export function pathsOf({ sites, columns, cells, coverage }: Matrix): Path[] {
  const places = new Map(columns.map((column, place) => [column, place]));
  return cells.map((cell) => {
    const figure = (column: string) => cell[places.get(column) ?? -1] ?? null;
    const whole = (column: string) => figure(column) ?? 0;
    const measure = (column: string, error: number, understated = false) =>
      figure(column) === null ? null : { us: whole(column), error, understated };
    const flags = whole("flags");
    const [src, dst] = [sites[whole("src")] ?? "", sites[whole("dst")] ?? ""];
    const own = coverage[whole("coverage")] ?? unstated;
    return {
      src,
      dst,
      coverage: own,
      sent: whole("sent"),
      lost: whole("lost"),
      unknown: whole("unknown"),
      pending: whole("pending"),
      repeats: whole("repeats"),
      loss: figure("loss"),
      loss_interval: figure("loss_low") === null ? null : [whole("loss_low"), whole("loss_high")],
      median: measure("delay_p50_us", whole("error_bound_us") + whole("percentile_error_us")),
      variation: measure("variation_p99_us", whole("variation_error_us"), (flags & 8) !== 0),
      unseenShare: whole("unseen"),
      marks: {
        provisional: (flags & 1) !== 0,
        unknown: (flags & 2) !== 0 || own.state === "not_known",
        degraded: (flags & 4) !== 0,
      },
    };
  });
}

export interface Metric {
  of: (path: Path) => number | null;
  text: (value: number) => string;
  /** A value above the nth of these takes the colour of level n + 1. */
  levels: number[];
  colours: string;
  /** What the worst paths are ranked by, and the words for it. */
  rank: (path: Path) => number;
  rankedBy: string;
  /** The headings in their list, and the one that shows the rank. */
  columns: string[];
  sortedBy: string;
}

const shortDuration = (us: number) => (us >= 1000 ? `${Number((us / 1000).toPrecision(3))} ms` : duration(us));

export const loss: Metric = {
  of: lossShare,
  text: percent,
  levels: [0, notableLoss, 0.01, 0.05],
  colours: "heat",
  // One loss in a few samples is weaker evidence than many in thousands.
  rank: (path) => path.loss_interval?.[0] ?? -1,
  rankedBy: "the low end of the loss range",
  columns: ["Loss", "Loss range", "Median delay"],
  sortedBy: "Loss range",
};

const delay: Metric = {
  of: (path) => path.median?.us ?? null,
  text: shortDuration,
  levels: [10e3, 50e3, 100e3, 200e3],
  colours: "depth",
  rank: (path) => path.median?.us ?? -1,
  rankedBy: "median delay",
  columns: ["Median delay", "p99 variation", "Loss"],
  sortedBy: "Median delay",
};

const calmVariation = 2e3;

const variation: Metric = {
  of: ({ variation }) => (!variation || (variation.understated && variation.us <= calmVariation) ? null : variation.us),
  text: shortDuration,
  levels: [calmVariation, 5e3, 20e3, 50e3],
  colours: "heat",
  rank: (path) => path.variation?.us ?? -1,
  rankedBy: "p99 variation",
  columns: ["p99 variation", "Median delay", "Loss"],
  sortedBy: "p99 variation",
};

export const metrics = new Map(Object.entries({ loss, delay, variation }));

export const levelOf = (metric: Metric, value: number): number => metric.levels.filter((level) => value > level).length;
