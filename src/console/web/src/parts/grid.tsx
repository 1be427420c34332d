// The site-by-site matrix. It is a canvas because 250 sites make 62,500 cells.
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Absence } from "../data/absence";
import { percent, rangeText } from "../data/figures";
import { type Marks, type Metric, type Path, levelOf } from "../data/paths";
import { go } from "../data/place";
import { Covers, Loss, Tags, Time } from "./common";
import { colour, useWidth } from "./screen";

interface Props {
  sites: string[];
  paths: Path[];
  metric: Metric;
  absenceOn: (src: string, dst: string) => Absence;
  linkOf: (src: string, dst: string) => string;
}

const margin = 92;
/** Wide cells have room for level labels above them. */
const topOf = (pitch: number) => (pitch < 80 ? margin : 28);

function drawCorner(pen: CanvasRenderingContext2D, x: number, y: number, inwards: number) {
  pen.beginPath();
  pen.moveTo(x, y);
  pen.lineTo(x + inwards, y);
  pen.lineTo(x, y - inwards);
  pen.fill();
}

type Spot = [x: number, y: number];

function drawCell(
  pen: CanvasRenderingContext2D,
  value: number | null,
  marks: Marks,
  metric: Metric,
  [x, y]: Spot,
  size: number,
) {
  const level = value === null ? null : levelOf(metric, value);
  pen.fillStyle = colour(level === null ? "blank" : `${metric.colours}-${level}`);
  pen.fillRect(x, y, size, size);
  const { unknown, degraded, provisional } = marks;
  const hasText = size >= 52 || (value === null && size >= 12);
  if (!(unknown || degraded || provisional || hasText)) return;
  pen.strokeStyle = pen.fillStyle = colour(level !== null && level >= 3 ? "paper" : "ink");
  const corner = Math.min(size / 2.2, 12);
  if (unknown) drawCorner(pen, x, y + size, corner);
  if (degraded) drawCorner(pen, x + size, y, -corner);
  if (provisional && size >= 6) pen.strokeRect(x + 1.5, y + 1.5, size - 3, size - 3);
  if (hasText) pen.fillText(value === null ? "?" : metric.text(value), x + size / 2, y + size / 2);
}

/** Each cell's path, row by row. */
function cellsOf({ sites, paths }: Props): (Path | undefined)[] {
  const places = new Map(sites.map((site, place) => [site, place]));
  const cells = new Array<Path | undefined>(sites.length ** 2).fill(undefined);
  for (const path of paths) {
    const [row, column] = [places.get(path.src), places.get(path.dst)];
    if (row !== undefined && column !== undefined) cells[row * sites.length + column] = path;
  }
  return cells;
}

function drawLabels(pen: CanvasRenderingContext2D, sites: string[], pitch: number) {
  pen.fillStyle = colour("ink");
  const every = Math.ceil(12 / pitch);
  for (let index = 0; index < sites.length; index += every) {
    const name = sites[index] ?? "";
    const label = name.length > 13 ? `${name.slice(0, 12)}…` : name;
    const middle = margin + (index + 0.5) * pitch;
    pen.textAlign = "right";
    pen.fillText(label, margin - 8, middle - margin + topOf(pitch));
    pen.save();
    pen.translate(middle, topOf(pitch) - 12);
    pen.textAlign = pitch < 80 ? "left" : "center";
    if (pitch < 80) pen.rotate(-Math.PI / 2);
    pen.fillText(label, 0, 0);
    pen.restore();
  }
  pen.fillStyle = colour("quiet");
  pen.textAlign = "right";
  pen.fillText("from ↓  to →", margin - 8, topOf(pitch) - 12);
}

function draw(
  canvas: HTMLCanvasElement,
  { sites, metric, absenceOn }: Props,
  cells: (Path | undefined)[],
  pitch: number,
) {
  const side = margin + pitch * sites.length;
  canvas.style.width = `${side}px`;
  canvas.width = side * devicePixelRatio;
  canvas.height = (side - margin + topOf(pitch)) * devicePixelRatio;
  const pen = canvas.getContext("2d");
  if (!pen) return;
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `${pitch >= 52 ? 13 : 11}px system-ui, sans-serif`;
  pen.textBaseline = "middle";
  drawLabels(pen, sites, pitch);
  pen.textAlign = "center";
  pen.setLineDash([2, 2]);
  const size = pitch - (pitch >= 52 ? 3 : Number(pitch >= 5));
  cells.forEach((path, index) => {
    const [row, column] = [Math.floor(index / sites.length), index % sites.length];
    const [x, y] = [margin + column * pitch, topOf(pitch) + row * pitch];
    if (path) return drawCell(pen, metric.of(path), path.marks, metric, [x, y], size);
    if (row === column) return;
    const { kind } = absenceOn(sites[row] ?? "", sites[column] ?? "");
    const marks = { provisional: kind === "provisional", unknown: kind === "unknown", degraded: false };
    if (kind !== "none") return drawCell(pen, null, marks, metric, [x, y], size);
    pen.fillStyle = colour("line");
    if (size >= 6) pen.fillRect(x + size / 2 - 1, y + size / 2 - 1, 2, 2);
  });
}

type Cell = [row: number, column: number];

const moves: Record<string, Cell> = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };

export function Grid(props: Props) {
  const { sites } = props;
  const [frame, width] = useWidth();
  const canvas = useRef<HTMLCanvasElement>(null);
  const [pointed, setPointed] = useState<Cell>();
  const pitch = Math.max(2, Math.min(110, Math.floor((Math.min(width, 850) - margin) / sites.length)));
  // biome-ignore lint/correctness/useExhaustiveDependencies: only a new answer or other sites change the cells.
  const cells = useMemo(() => cellsOf(props), [props.paths, sites]);

  // biome-ignore lint/correctness/useExhaustiveDependencies: neither the pointer nor the status must redraw every cell.
  useEffect(() => void (canvas.current && draw(canvas.current, props, cells, pitch)), [cells, props.metric, pitch]);

  const cellAt = ({ offsetX, offsetY }: MouseEvent): Cell => [
    Math.floor((offsetY - topOf(pitch)) / pitch),
    Math.floor((offsetX - margin) / pitch),
  ];
  const open = ([row, column]: Cell) => {
    const [src, dst] = [sites[row], sites[column]];
    if (src && dst && src !== dst) go(props.linkOf(src, dst));
  };
  const onKeyDown = (event: KeyboardEvent) => {
    const [row, column] = pointed ?? [0, 1];
    const move = moves[event.key];
    if (event.key === "Enter") open([row, column]);
    if (!move || event.altKey) return;
    event.preventDefault();
    const moved = (at: number, by: number) =>
      Math.min(Math.max(at + by * (event.shiftKey ? 10 : 1), 0), sites.length - 1);
    setPointed([moved(row, move[0]), moved(column, move[1])]);
  };
  const [row, column] = pointed ?? [-1, -1];
  const [src, dst] = [sites[row], sites[column]];
  const spot = {
    left: margin + column * pitch - 2,
    top: topOf(pitch) + row * pitch - 2,
    width: pitch + 2,
    height: pitch + 2,
  };
  return (
    <>
      <div class="scroll" ref={frame}>
        <div class="grid">
          <canvas
            ref={canvas}
            tabIndex={0}
            aria-label="Every path. Arrow keys choose one, and Enter opens it."
            onMouseMove={(event) => setPointed(cellAt(event))}
            onMouseLeave={() => setPointed(undefined)}
            onFocus={() => setPointed(pointed ?? [0, 1])}
            onBlur={() => setPointed(undefined)}
            onClick={(event) => open(cellAt(event))}
            onKeyDown={onKeyDown}
          />
          {src && dst && <i class="spot" style={spot} />}
        </div>
      </div>
      <output>
        {src && dst && src !== dst && (
          <div class="tip" style={tipPlace(canvas.current, spot)}>
            <b>{`${src} → ${dst}`}</b>
            <Summary path={cells[row * sites.length + column]} absence={props.absenceOn(src, dst)} />
          </div>
        )}
      </output>
    </>
  );
}

/** Below the cell and to its right, where the window has room. */
function tipPlace(canvas: HTMLCanvasElement | null, spot: { left: number; top: number; width: number }) {
  const { left = 0, top = 0 } = canvas?.getBoundingClientRect() ?? {};
  return {
    left: Math.min(left + spot.left + spot.width + 8, innerWidth - 290),
    top: Math.min(top + spot.top + spot.width + 8, innerHeight - 150),
  };
}

function Summary({ path, absence }: { path?: Path; absence: Absence }) {
  if (!path) return <div>{absence.text}</div>;
  return (
    <>
      <div>
        loss <Loss of={path} />
      </div>
      <div>range {rangeText(path)}</div>
      {path.unseenShare > 0 && <div>{percent(path.unseenShare)} of the packets pass no hand-off: see End to end</div>}
      <div>
        median <Time of={path.median} />
      </div>
      <div>
        p99 variation <Time of={path.variation} />
      </div>
      <Tags marks={path.marks} /> <Covers of={path} />
    </>
  );
}
