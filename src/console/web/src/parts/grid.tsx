// The site-by-site matrix. It is a canvas because 250 sites make 62,500 cells.
import { useEffect, useRef, useState } from "preact/hooks";
import { duration, lossText } from "../data/figures";
import { type Metric, type Path, levelOf } from "../data/paths";
import { go } from "../data/place";
import { Delay, Tags } from "./common";
import { colour, useWidth } from "./screen";

interface Props {
  sites: string[];
  paths: Path[];
  metric: Metric;
  linkOf: (src: string, dst: string) => string;
}

const margin = 92;
/** Wide cells have room for level labels above them. */
const topOf = (pitch: number) => (pitch < 80 ? margin : 28);
const pairKey = (src?: string, dst?: string) => JSON.stringify([src, dst]);

function drawMarks(pen: CanvasRenderingContext2D, path: Path, size: number, ink: string) {
  pen.strokeStyle = pen.fillStyle = ink;
  const corner = Math.min(size / 2.2, 12);
  if (path.marks.unknown) pen.fill(new Path2D(`M0 ${size} v${-corner} L${corner} ${size} z`));
  if (path.marks.degraded) pen.fill(new Path2D(`M${size} 0 h${-corner} L${size} ${corner} z`));
  if (path.marks.provisional) {
    pen.setLineDash([2, 2]);
    pen.strokeRect(1.5, 1.5, size - 3, size - 3);
  }
}

function drawCell(pen: CanvasRenderingContext2D, path: Path | undefined, metric: Metric, size: number) {
  if (!path) {
    pen.fillStyle = colour("line");
    return pen.fillRect(size / 2 - 1, size / 2 - 1, 2, 2);
  }
  const value = metric.of(path);
  const level = value === null ? null : levelOf(metric, value);
  pen.fillStyle = colour(level === null ? "blank" : `${metric.colours}-${level}`);
  pen.fillRect(0, 0, size, size);
  const ink = colour(level !== null && level >= 3 ? "paper" : "ink");
  drawMarks(pen, path, size, ink);
  if (size >= 52 || (value === null && size >= 12)) {
    pen.fillText(value === null ? "?" : metric.text(value), size / 2, size / 2);
  }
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

function draw(canvas: HTMLCanvasElement, { sites, metric }: Props, paths: Map<string, Path>, pitch: number) {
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
  const gap = pitch >= 52 ? 3 : 1;
  sites.forEach((src, row) =>
    sites.forEach((dst, column) => {
      if (src === dst) return;
      pen.save();
      pen.translate(margin + column * pitch, topOf(pitch) + row * pitch);
      drawCell(pen, paths.get(pairKey(src, dst)), metric, pitch - gap);
      pen.restore();
    }),
  );
}

export function Grid(props: Props) {
  const [frame, width] = useWidth();
  const canvas = useRef<HTMLCanvasElement>(null);
  const [pointed, setPointed] = useState<{ src: string; dst: string; x: number; y: number }>();
  const pitch = Math.max(5, Math.min(130, Math.floor((Math.min(width, 820) - margin) / props.sites.length)));
  const paths = new Map(props.paths.map((path) => [pairKey(path.src, path.dst), path]));

  // biome-ignore lint/correctness/useExhaustiveDependencies: moving the pointer must not redraw every cell.
  useEffect(() => void (canvas.current && draw(canvas.current, props, paths, pitch)), [props, pitch]);

  const cellAt = (event: MouseEvent) => {
    const [src, dst] = [event.offsetY - topOf(pitch), event.offsetX - margin].map(
      (at) => props.sites[Math.floor(at / pitch)],
    );
    return src && dst && src !== dst ? { src, dst, x: event.clientX, y: event.clientY } : undefined;
  };
  const open = (event: MouseEvent) => {
    const cell = cellAt(event);
    if (cell) go(props.linkOf(cell.src, cell.dst));
  };
  const path = pointed && paths.get(pairKey(pointed.src, pointed.dst));
  return (
    <div class="scroll" ref={frame}>
      {/* biome-ignore lint/a11y/useKeyWithClickEvents: the table of paths beside it has the same links. */}
      <canvas
        class="grid"
        ref={canvas}
        onMouseMove={(event) => setPointed(cellAt(event))}
        onMouseLeave={() => setPointed(undefined)}
        onClick={open}
      />
      {pointed && (
        <div class="tip" style={{ left: pointed.x + 14, top: pointed.y + 14 }}>
          <b>{`${pointed.src} → ${pointed.dst}`}</b>
          {path ? <Summary path={path} /> : <div>no samples</div>}
        </div>
      )}
    </div>
  );
}

function Summary({ path }: { path: Path }) {
  return (
    <>
      <div>loss {lossText(path)}</div>
      <div>
        median <Delay us={path.p50} bound={path.bound} />
      </div>
      <div>p99 variation {duration(path.variation)}</div>
      <Tags marks={path.marks} />
    </>
  );
}
