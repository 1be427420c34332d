// A path's classes side by side, so that voice can be told from the rest.
import type { Row } from "../data/api";
import { counted, entryName, measureOf, unitOf, variationOf } from "../data/figures";
import { dscpName } from "../data/flows";
import { Card, Covers, Loss, Time } from "./common";
import { type Columns, Table } from "./table";

const wayOf = (row: Row) => `${row.src_site} → ${row.dst_site} by ${entryName(row)}`;

export function Classes({ sums, linkOf }: { sums: Row[]; linkOf: (sum: Row) => string }) {
  const columns: Columns<Row> = {
    Class: (sum) => (
      <>
        {typeof sum.dscp === "number" ? (
          <a href={linkOf(sum)}>{dscpName(sum.dscp)}</a>
        ) : sum.sent > 0 ? (
          "not recorded"
        ) : (
          "any"
        )}
        <div class="quiet under">{wayOf(sum)}</div>
      </>
    ),
    Loss: (sum) => (
      <>
        <Loss of={sum} /> <Covers of={sum} />
      </>
    ),
    Median: (sum) => <Time of={measureOf(sum.delay_us, "p50")} />,
    p99: (sum) => <Time of={measureOf(sum.delay_us, "p99")} />,
    "p99 variation": (sum) => <Time of={variationOf(sum, "p99")} />,
    Reordered: (sum) => (sum.reordered === undefined ? "not counted" : counted(sum.reordered, unitOf(sum))),
  };
  return (
    <Card id="classes" title="By class" note="DSCP as the packets entered, over the whole period">
      <Table
        items={sums.filter((sum) => sum.sent > 0 || sum.coverage.uncounted)}
        keyOf={(sum) => `${wayOf(sum)} ${sum.dscp}`}
        columns={columns}
        empty="No class has samples to show."
      />
    </Card>
  );
}
