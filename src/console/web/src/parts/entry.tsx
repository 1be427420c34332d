// The sum of what entered one segment at one probe, as a box in a route.
import type { Row } from "../data/api";
import { entryName, lossShare, measureOf, notableLoss, rangeText } from "../data/figures";
import { marksOf } from "../data/paths";
import { Loss, Tags, Time } from "./common";

export function Entry({ sum, link }: { sum: Row; link: string }) {
  const marks = marksOf(sum);
  return (
    <a class={(lossShare(sum) ?? 0) > notableLoss ? "entry alarm" : "entry"} href={link}>
      <b>{entryName(sum)}</b>
      <Loss of={sum} />
      <span>
        <span class="quiet">range</span> {rangeText(sum)}
      </span>
      <span>
        <span class="quiet">median</span> <Time of={measureOf(sum.delay_us, "p50")} />
      </span>
      <span>
        <span class="quiet">p99</span> <Time of={measureOf(sum.delay_us, "p99")} />
      </span>
      {Object.values(marks).includes(true) && (
        <span>
          <Tags marks={marks} />
        </span>
      )}
    </a>
  );
}
