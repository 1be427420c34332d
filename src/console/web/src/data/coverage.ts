// Whether a figure covers all the time and traffic that it is shown for. Counts cannot tell: a probe that is dead or
// blind counts nothing, so what is left reads as 0%. Every screen therefore passes its rows through here, which marks
// those that lack something, and `lossShare` gives no quiet figure for a marked row. The API marks the matrix's cells
// by the same rule.
import { type Absence, blindnessOf, notKnown, notYet, secondsLacked } from "./absence";
import type { Direction, Omission, Page, Row } from "./api";
import { notableLoss, segmentNames, some, words } from "./figures";
import type { Span } from "./period";

const spanOf = ({ time, seconds }: Row): Span => ({ start: time, end: time + seconds });

const isAlong = (one: Direction, other: Direction) =>
  one.src_site === other.src_site && one.dst_site === other.dst_site;

/** Time for which a path has no rows at all, though it may have had traffic. */
export function timeLacked(omissions: Omission[], span: Span, path: Direction, isFinal: boolean): Absence | undefined {
  const lacks = (...kinds: string[]) =>
    omissions.some(
      (one) =>
        kinds.includes(one.kind) &&
        secondsLacked(one, span, path.src_site, path.dst_site) > notableLoss * Math.min(span.end - span.start, 3600),
    );
  if (!isFinal && lacks("awaited")) return notYet("some records have yet to come");
  if (lacks("unwatched", "lost", "lacking", "unreadable")) return notKnown("some of this time has no results");
}

/** Why packets may have entered a path's row uncounted. */
function gapOf(path: Row, omissions: Omission[]): Absence | undefined {
  if (path.waiting_for.includes(path.from)) return notYet(`waiting for ${path.from}`);
  const reasons = blindnessOf(path).map(({ reason }) => words(reason));
  // A single second counts no time.
  const { blind_seconds = reasons.length, active_seconds = 1 } = path;
  if (blind_seconds > notableLoss * active_seconds) return notKnown(`${some(reasons)} at ${path.from}`);
  return timeLacked(omissions, spanOf(path), path, path.state === "final");
}

/** The gap of any of the chosen rows of `paths` that overlaps the span. */
export function gapAmong(paths: Page, { start, end }: Span, isChosen: (path: Row) => boolean): Absence | undefined {
  return paths.rows
    .filter((path) => path.time < end && start < path.time + path.seconds && isChosen(path))
    .map((path) => gapOf(path, paths.omissions))
    .find(Boolean);
}

const marked = (row: Row, gap?: Absence): Row => (gap ? { ...row, uncounted: true, gap } : row);

/** The rows of an answer about paths. */
export const judgedPaths = ({ rows, omissions }: Page): Row[] => rows.map((row) => marked(row, gapOf(row, omissions)));

/** Rows of flows or classes count no blind or late time, so they go by `paths`, which has the same times. */
export const judgedBy = (paths: Page, rows: Row[]): Row[] =>
  rows.map((row) =>
    marked(
      row,
      gapAmong(
        paths,
        spanOf(row),
        (path) => isAlong(path, row) && path.segment === row.segment && path.from === row.from,
      ),
    ),
  );

const isOfTheWan = ({ segment }: Row) => ["wan", "leg", "transit"].includes(segment);

/** The shares that bear on these rows. */
export const unseenAmong = (rows: Row[], unseen: Page["unseen"]): Page["unseen"] =>
  unseen?.filter((path) => rows.some((row) => isOfTheWan(row) && isAlong(path, row)));

/** Gives the sums of a path's WAN the share of its packets that no hand-off saw. */
export const withUnseen = (sums: Row[], unseen: Page["unseen"]): Row[] =>
  sums.map((sum) => ({ ...sum, unseenShare: unseenAmong([sum], unseen)?.[0]?.share }));

/** Reasons that concern single packets or flows, and so say nothing of a path's other flows. */
const ofSinglePackets = [
  "identical_packets",
  "ttl_expired",
  "inconclusive",
  "unlisted_tunnel",
  "way_unknown",
  "never_joined",
  "default_route",
  "packets_rewritten",
  "address_moved",
  "left_group",
];

/** Why a notable part of what a row did count has no fate. */
function undecidedIn({ sent, unknown, pending, waiting_for, segment }: Row): Absence | undefined {
  if (unknown + pending <= notableLoss * sent) return;
  if (pending === 0) return notKnown(`${segmentNames[segment]} is partly unknown`);
  return notYet(waiting_for.length > 0 ? `waiting for ${some(waiting_for)}` : `${segmentNames[segment]} is pending`);
}

/** One row that stands for a flow in all segments. `own` are those of its rows that are at hand. */
export function judgedAsAWhole(paths: Page, line: Row, own: Row[], period: Span): Row {
  const beside = (path: Row) => own.filter((row) => row.segment === path.segment);
  const isAtHand = (path: Row) => beside(path).some((row) => row.from === path.from);
  const mayPass = (path: Row) =>
    isAlong(path, line) && (isAtHand(path) || beside(path).length === 0 || ["leg", "transit"].includes(path.segment));
  const hasAFault = (path: Row) =>
    path.waiting_for.length > 0 || path.unknown_because.some(({ reason }) => !ofSinglePackets.includes(reason));
  const standIns = paths.rows.filter((path) => mayPass(path) && !isAtHand(path) && hasAFault(path));
  const others = [...own.filter((row) => row !== line), ...standIns];
  return marked(line, gapAmong(paths, period, mayPass) ?? others.map(undecidedIn).find(Boolean));
}
