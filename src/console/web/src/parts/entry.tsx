// The sum of what entered one segment at one probe, as a box in a route.
import type { Row } from "../data/api";
import {
  counted,
  entryName,
  lengthText,
  lossShare,
  measureOf,
  notableLoss,
  rangeText,
  trafficText,
  unitOf,
} from "../data/figures";
import { marksOf } from "../data/paths";
import { Covers, Loss, Tags, Time } from "./common";

export function Entry({ sum, link }: { sum: Row; link: string }) {
  const marks = marksOf(sum);
  const { unavailable_seconds: down = 0, suspect_seconds: suspect = 0 } = sum.availability ?? {};
  const { reordered = 0 } = sum;
  return (
    <a class={(lossShare(sum) ?? 0) > notableLoss ? "entry alarm" : "entry"} href={link}>
      <b>{entryName(sum)}</b>
      <Loss of={sum} hasRangeBeside />
      <span>
        <span class="quiet">range</span> {rangeText(sum)}
      </span>
      <span>
        <span class="quiet">median</span> <Time of={measureOf(sum.delay_us, "p50")} />
      </span>
      <span>
        <span class="quiet">p99</span> <Time of={measureOf(sum.delay_us, "p99")} />
      </span>
      {!sum.flow && (
        <span>
          <span class="quiet">traffic</span> {trafficText(sum)}
        </span>
      )}
      {reordered > 0 && (
        <span>
          <span class="quiet">reordered</span> {counted(reordered, unitOf(sum))}
        </span>
      )}
      {down > 0 && (
        <span>
          <span class="quiet">down for</span> {lengthText(down)}
        </span>
      )}
      {suspect > 0 && (
        <span>
          <span class="quiet">{down > 0 ? "and perhaps" : "perhaps down for"}</span> {lengthText(suspect)}
        </span>
      )}
      {Object.values(marks).includes(true) && (
        <span>
          <Tags marks={marks} />
        </span>
      )}
      <Covers of={sum} />
    </a>
  );
}
