// Small pieces that every view uses.
import type { ComponentChildren } from "preact";
import { type Losses, type Omission, Refusal } from "../data/api";
import {
  type Measure,
  clockTime,
  countsText,
  coverageText,
  duration,
  errorText,
  isRough,
  lossShare,
  rangeText,
  shareText,
} from "../data/figures";
import type { Live } from "../data/live";
import { type Marks, levelOf, loss } from "../data/paths";
import { type Place, linkWith } from "../data/place";

export function Card(props: { title: string; id?: string; note?: ComponentChildren; children: ComponentChildren }) {
  return (
    <section class="card" id={props.id}>
      <header>
        <h2>{props.title}</h2>
        <span class="quiet">{props.note}</span>
      </header>
      {props.children}
    </section>
  );
}

export function Choice(props: { place: Place; name: string; chosen: string; options: Record<string, string> }) {
  return (
    <nav class="choice" aria-label={props.name}>
      {Object.entries(props.options).map(([value, label]) => (
        <a key={value} href={linkWith(props.place, { [props.name]: value })} aria-current={value === props.chosen}>
          {label}
        </a>
      ))}
    </nav>
  );
}

export const metricNames = { loss: "Loss", delay: "Delay", variation: "Variation" };

export function Tags({ marks }: { marks: Marks }) {
  return (
    <>
      {marks.provisional ? <span class="tag provisional">provisional</span> : <span class="tag">final</span>}{" "}
      {marks.unknown && <span class="tag unknown">partly unknown</span>}{" "}
      {marks.degraded && <span class="tag degraded">degraded</span>}
    </>
  );
}

export function Loss({ of, hasRangeBeside }: { of: Losses; hasRangeBeside?: boolean }) {
  const share = lossShare(of);
  return (
    <span class="loss">
      <span class="whole">
        <i class={`swatch ${share === null ? "blank" : `heat-${levelOf(loss, share)}`}`} />
        {shareText(of)}
      </span>{" "}
      <small class="quiet">({countsText(of)})</small>
      {isRough(of) && !hasRangeBeside && (
        <>
          {" "}
          <small class="quiet whole">{`range ${rangeText(of)}`}</small>
        </>
      )}
    </span>
  );
}

/** What a figure does not cover, and why. */
export function Covers({ of }: { of: Losses }) {
  const text = coverageText(of.coverage);
  return text ? <small class="quiet covers">{text}</small> : null;
}

export function Time({ of }: { of: Measure | null }) {
  if (!of) return <span>–</span>;
  return (
    <span>
      <span class="whole">{duration(of.us)}</span> <small class="quiet whole">{errorText(of)}</small>
    </span>
  );
}

/** Text whose commands are in backticks. */
export function Advice({ text }: { text: string }) {
  return <>{text.split("`").map((part, index) => (index % 2 ? <code key={part}>{part}</code> : part))}</>;
}

/** Says why what is on screen may be old or incomplete. */
export function Caveats({ live }: { live: Live<{ omissions?: Omission[] }> }) {
  if (live.error instanceof Refusal) return <p class="notice">{live.error.message}</p>;
  if (live.error) {
    const age = live.received ? `Stale since ${clockTime(live.received)} UTC` : "No answer";
    return <p class="notice">{`${age}: ${live.error.message}. Trying again.`}</p>;
  }
  if (live.progress !== undefined && !live.data) {
    return (
      <p class="notice">
        <progress value={live.progress} aria-label="Progress" /> Reading: {Math.round(100 * live.progress)}% done.
      </p>
    );
  }
  const unavailable = live.data?.omissions?.map(({ text }) => text) ?? [];
  if (unavailable.length === 0) return null;
  const [first = "", ...others] = unavailable;
  if (others.length === 0 && first.length < 160) return <p class="notice">Not covered: {first}</p>;
  return (
    <details class="notice">
      <summary>Not covered: {first.slice(0, 120)}…</summary>
      {unavailable.join("; ")}
    </details>
  );
}

/** What to say in place of figures that have not come. */
export const noAnswer = (live: Live<unknown>): string => (live.error ? "No answer." : "Loading…");
