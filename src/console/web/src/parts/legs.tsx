// A path's legs and the hubs between them, in the order in which packets pass them.
import type { Network, Row } from "../data/api";
import { distinct, entryName, groupBy, lossShare, notableLoss } from "../data/figures";
import { packetsLost } from "../data/ranking";
import { Entry } from "./entry";

type SiteOf = (probe: string) => string;

/** How many legs lie before each site, by the longest way there. Routes may change, so the legs can form a loop. */
function depthsOf(legs: Row[], siteOf: SiteOf): Map<string, number> {
  const depths = new Map<string, number>();
  const visit = (site: string, passed: string[]) => {
    if (passed.includes(site) || (depths.get(site) ?? -1) >= passed.length) return;
    depths.set(site, passed.length);
    const next = legs.filter((leg) => siteOf(leg.from) === site).flatMap((leg) => leg.to.map(siteOf));
    for (const one of distinct(next)) visit(one, [...passed, site]);
  };
  for (const source of distinct(legs.map((leg) => leg.src_site))) visit(source, []);
  return depths;
}

function titleOf(step: Row, siteOf: SiteOf): string {
  const site = siteOf(step.from);
  if (step.segment === "transit") return `Through ${site}`;
  return step.to.length > 0 ? `${site} → ${distinct(step.to.map(siteOf)).join(" or ")}` : `Out of ${site}`;
}

const lostIn = (rows: Row[]) => rows.reduce((lost, row) => lost + packetsLost(row), 0);

/** The rows of the step that lost the most, unless the WAN lost more than that in steps that are not among these. */
function worstOf(steps: Row[][], sums: Row[]): Row[] | undefined {
  const [worst = []] = steps.sort((a, b) => lostIn(b) - lostIn(a));
  const wan = sums.filter((sum) => sum.segment === "wan");
  const isNotable = worst.some((step) => (lossShare(step) ?? 0) > notableLoss);
  return isNotable && wan.length > 0 && lostIn(wan) - lostIn(steps.flat()) < lostIn(worst) ? worst : undefined;
}

/** `sums` are one direction's, in all segments. A path with no legs shows nothing. */
export function Legs({ sums, network, linkOf }: { sums: Row[]; network: Network; linkOf: (sum: Row) => string }) {
  const steps = sums.filter((sum) => sum.segment === "leg" || sum.segment === "transit");
  if (steps.length === 0) return null;
  const sites = new Map(network.probes.map((probe) => [probe.name, probe.site]));
  const siteOf = (probe: string) => sites.get(probe) ?? probe;
  const legs = steps.filter((step) => step.segment === "leg");
  const depths = depthsOf(legs, siteOf);
  const placeOf = (step: Row) => String(2 * (depths.get(siteOf(step.from)) ?? 1) + Number(step.segment === "leg"));
  const guilty = worstOf(
    groupBy(steps, (step) => titleOf(step, siteOf)).map(([, rows]) => rows),
    sums,
  );
  return (
    <ol class="legs" aria-label="Legs, in order">
      {groupBy(steps, placeOf).map(([place, alongside]) => (
        <li key={place} class="stage">
          {groupBy(alongside, (step) => titleOf(step, siteOf)).map(([title, entries]) => (
            <section key={title}>
              <h3>
                {title}
                {entries.some((sum) => guilty?.includes(sum)) && <span class="guilty"> · lost the most</span>}
              </h3>
              {entries.map((sum) => (
                <Entry key={`${entryName(sum)} ${sum.flow?.dscp}`} sum={sum} link={linkOf(sum)} />
              ))}
            </section>
          ))}
        </li>
      ))}
    </ol>
  );
}
