// Finds the spells of loss in one entry's rows, by cutting them where the share of loss changes.
import type { Row } from "./api";
import { decided, notableLoss } from "./figures";

export interface Spell {
  first: Row;
  start: number;
  end: number;
  lost: number;
  /** Nothing in the rows shows that it began, or ended, inside them. */
  opensRows: boolean;
  closesRows: boolean;
}

interface Level {
  from: number;
  to: number;
  lost: number;
  samples: number;
}

/** The gain in log likelihood that a cut must bring. Chance gives as much about once in a thousand places. */
const priceOfCut = 7;
const leastLosses = 5;
/** Neighbouring levels are one spell unless one loses this many times as much as the other. */
const widestRatio = 5;

const shareOf = ({ lost, samples }: Level) => lost / samples;

function logLikelihood(lost: number, samples: number, share = lost / samples): number {
  return (lost && lost * Math.log(share)) + (samples - lost && (samples - lost) * Math.log(1 - share));
}

/** The best partition into steady levels, by dynamic programming over the place of the last cut. */
function levelsOf(rows: Row[]): Level[] {
  const cuts = [{ at: 0, lost: 0, samples: 0, score: 0, levels: [] as Level[] }];
  let [lost, samples] = [0, 0];
  rows.forEach((row, index) => {
    lost += row.lost;
    samples += decided(row);
    const scores = cuts.map((cut) => cut.score + logLikelihood(lost - cut.lost, samples - cut.samples) - priceOfCut);
    const score = Math.max(...scores);
    const last = cuts[scores.indexOf(score)];
    if (!last) return;
    const level = { from: last.at, to: index + 1, lost: lost - last.lost, samples: samples - last.samples };
    cuts.push({ at: index + 1, lost, samples, score, levels: [...last.levels, level] });
  });
  return cuts.at(-1)?.levels ?? [];
}

function joinAlike(levels: Level[]): Level[] {
  const joined: Level[] = [];
  for (const level of levels) {
    const last = joined.at(-1);
    if (last?.to !== level.from || Math.abs(Math.log(shareOf(last) / shareOf(level))) > Math.log(widestRatio)) {
      joined.push({ ...level });
    } else {
      Object.assign(last, { to: level.to, lost: last.lost + level.lost, samples: last.samples + level.samples });
    }
  }
  return joined;
}

/** Background loss gives a few losses in a row now and then, so a spell must be too much for chance. */
const standsOut = ({ lost, samples }: Level) =>
  lost >= leastLosses && logLikelihood(lost, samples) - logLikelihood(lost, samples, notableLoss) > priceOfCut;

/** `entry` is in order of time, and has no pending packet. */
export function spellsIn(entry: Row[]): Spell[] {
  const rows = entry.filter((row) => decided(row) > 0);
  if (!rows.some((row) => row.lost > notableLoss * decided(row))) return [];
  const lossy = levelsOf(rows).filter((level) => shareOf(level) > notableLoss);
  return joinAlike(lossy)
    .filter(standsOut)
    .flatMap(({ from, to, lost }) => {
      const hit = rows.slice(from, to).filter((row) => row.lost > 0);
      const [first, last] = [hit[0], hit.at(-1)];
      if (!first || !last) return [];
      const end = last.time + last.seconds;
      return { first, start: first.time, end, lost, opensRows: from === 0, closesRows: to === rows.length };
    });
}
