// What is wrong with the monitor itself, once for each cause, and what to do about it.
import { type Holdup, causeOf } from "./absence";
import type { ProbeStatus, Status } from "./api";
import { counted, dateTime, distinct, groupBy, lengthText, some, words } from "./figures";

export interface Trouble {
  cause: string;
  details: string[];
  effect: string;
  /** Commands are in backticks. */
  remedy: string;
}

/** For the reasons in `unknown_because`, and a probe's `unhealthy`. */
const remedies = new Map(
  Object.entries({
    capture_drops: "Give the probe, or the program that feeds it, more CPU time.",
    link_down: "Check the capture interface and its cable.",
    offload: "Run `sojourn doctor` on the probe's machine, and turn off the offloads that it names.",
    frames_cut_short: "Capture at least 160 bytes of each frame.",
    not_capturing: "The probe was not running, or had no frames.",
    spool_lost: "Give the probe's spool more room, and keep its folder across restarts.",
    clock_step: "Use a clock source that slews.",
    tap_silent: "Check the tap or mirror port.",
    over_budget: "Run `sojourn plan`, and check the site's link_mbps.",
    retired: "The retirement ends when the probe is next heard.",
    never_reported: "The probe was away for over 6 hours.",
    settings_differ: "Check that the probe has the cluster's secrets and network file.",
    tap_missed_packets: "Check for an overloaded mirror port, or a way around the tap.",
    packets_rewritten: "Put a NAT's addresses in its site's prefixes, and tap both ends outside any encryption.",
    clock_uncertain: "Give the probe a clock source, and check the collectors' clocks.",
    frames_unreadable: "The tap sees a tag, link type or tunnel that it cannot read.  Tap outside it.",
    ttl_expired: "Packets left with few hops to live, as in a traceroute. Nothing is broken.",
    address_moved: "Check the sites' prefixes in the network file.",
    inconclusive: "Too little was seen to tell loss from a NAT or a router. Watch the flow at 1 in 1.",
    unlisted_tunnel:
      "A tunnel to an address of no site could have carried them, and the probe's warning names it. " +
      `Add a [[tunnel]] with its addresses, or if it joins no two sites, set outside_tunnels = "unrelated". ` +
      "If that is set, a tunnel's frames kept pace with the missing packets, perhaps by chance.",
    way_unknown: "More than one way through the hubs fits them. Name the circuits, or set fed_by.",
    never_joined: "The receiver was never seen to join the group. If it does not want it, take it out of receivers.",
    default_route: "Only a default route puts the destination at that site. List the destination's own prefix.",
    left_group: "The receiver had left the multicast group. Nothing is broken.",
    identical_packets: "Packets with the same bytes cannot be told apart. Nothing is broken.",
  }),
);

export const remedyFor = (reason: string): string => remedies.get(reason) ?? "";

export interface ClockFault {
  text: string;
  probes: string[];
  paths: Status["degraded"];
}

/** A blame lists faults, each of which names its own probe first. A contradiction names all of its suspects. */
export function clockFaultsOf({ degraded, probes }: Status): ClockFault[] {
  const names = new Set(probes.map(({ name }) => name));
  const faults = degraded.flatMap((path) => path.blame.split("; ").map((text) => ({ text, path })));
  return groupBy(faults, ({ text }) => text.replace(/\d+ µs/, "")).map(([, alike]) => {
    const text = alike[0]?.text ?? "";
    const named = text.split(/[ ,:]+/).filter((word) => names.has(word));
    const suspects = text.startsWith("packets seem") ? named : named.slice(0, 1);
    return { text, probes: suspects, paths: alike.map(({ path }) => path) };
  });
}

/** Its clock may be sound: the probe takes its site's time from packets, and a second's packets can tell it badly. */
const isRoughlyLent = ({ text }: ClockFault) =>
  /has no clock source, and (its hops|too little traffic)|nothing shows that a queue did it/.test(text);

/** A probe with no source borrows its site's time, so it is not at fault where those that lend it are. */
function rootClockFaultsOf(status: Status): ClockFault[] {
  const sites = new Map(status.probes.map(({ name, site }) => [name, site]));
  const siteOf = ({ probes: [probe = ""] }: ClockFault) => sites.get(probe);
  const borrows = (fault: ClockFault) => isRoughlyLent(fault) || fault.text.includes(" has no clock source");
  const faults = clockFaultsOf(status);
  const lenders = new Set(faults.filter((fault) => !borrows(fault)).map(siteOf));
  return faults.filter((fault) => !borrows(fault) || !lenders.has(siteOf(fault)));
}

const namesOf = (list: { name: string }[]) => list.map(({ name }) => name);

function delayText(holdups: Holdup[]): string {
  if (holdups.length === 0) return "No result is overdue yet.";
  const since = dateTime(Math.min(...holdups.map((holdup) => holdup.since)));
  const pairs = holdups.map((holdup) => `${holdup.site} ⇄ ${holdup.other_site}`);
  return `Not final since ${since}: ${some(pairs, 3)}.`;
}

/** Those that are more than a spent margin. */
const faultsOf = ({ problems, margin }: Status) => problems.filter((problem) => !margin.problems.includes(problem));

function outlookOf(spare: number | null): string {
  if (spare === null || spare > 0) return "";
  return spare < 0 ? "Some results cannot turn final." : "Results go on, but one more failure would stop some.";
}

function etcdTroubles({ etcd_members, margin }: Status): Trouble[] {
  const down = etcd_members.filter(({ fault }) => fault !== null);
  return (down.length === 0 ? [] : [down]).map((members) => ({
    cause: `etcd is without ${some(namesOf(members))}`,
    details: members.map(({ name, fault }) => `${name}: ${fault}`),
    effect: outlookOf(margin.etcd_members),
    remedy: "Start each member, or mend its network. If its disk is lost, start it on an empty folder.",
  }));
}

function collectorTroubles(status: Status): Trouble[] {
  const { collectors, margin, answered_by } = status;
  const short = margin.shards_short_of_copies.length;
  const shards = short > 0 ? [`No failure to spare in ${counted(short, "shard")}.`] : [];
  const dead = collectors.filter((collector) => !collector.reachable);
  const echoes = (problem: string, name: string) =>
    problem.split(/[ :]/, 4).slice(1).join(" ") === `cannot reach ${name}`;
  const others = faultsOf(status).filter((problem) => !dead.some(({ name }) => echoes(problem, name)));
  const behind = collectors.filter((one) => one.reachable && (!one.ready || one.shards_catching_up > 0));
  const troubles = dead.map(({ name }) => ({
    cause: `Collector ${name} cannot be reached from ${answered_by}`,
    details: shards,
    effect: outlookOf(margin.collectors),
    remedy: `Start it, or mend its network. If its disk is lost, start it on an empty folder. If the machine is gone for good: \`sojourn replace-collector ${name} NEW=HOST:PORT\``,
  }));
  const shared = groupBy(others, (problem) => problem.slice(problem.indexOf(" ") + 1)).map(([problem, alike]) => ({
    cause: `${some(alike.map((one) => one.slice(0, one.indexOf(" "))))} ${problem}`,
    details: [],
    effect: problem.startsWith("is overloaded")
      ? "Ranges are wider, and nothing counts as lost for it. Sampling recovers by itself once there is room."
      : "",
    remedy: problem.includes("cannot reach etcd")
      ? "Start etcd's members, and watch the collectors' disks meanwhile. If most are lost for good: `sojourn recover`"
      : problem.includes("cannot save")
        ? "Check the collector's disk. If it is full, lower [retention] or add a collector. Delete no files."
        : "",
  }));
  const waiting = behind.length === 0 || shared.length > 0 ? [] : [behind];
  return [
    ...troubles,
    ...etcdTroubles(status),
    ...shared,
    ...waiting.map((list) => ({
      cause: `Not ready, or catching up: ${some(namesOf(list))}`,
      details: shards,
      effect: "",
      remedy: "Wait, and restart no other collector meanwhile.",
    })),
  ];
}

const isAway = ({ state }: ProbeStatus) => state === "silent" || state === "never_heard";

function awayTrouble(away: ProbeStatus[], whole: string | false, holdups: Holdup[]): Trouble {
  const names = new Set(namesOf(away));
  const silences = away.flatMap((probe) => probe.silent_seconds ?? []);
  const lengths = distinct([Math.min(...silences), Math.max(...silences)].map(lengthText)).join(" to ");
  const silent = `been silent for ${lengths}${silences.length < away.length ? ", or never been heard" : ""}`;
  const how = silences.length === 0 ? "never been heard" : silent;
  const check = whole
    ? `Check the way from ${whole} to the collectors, and that the probes run.`
    : "Check that it runs and reaches a collector: `sojourn doctor` on its machine tells.";
  return {
    cause: whole
      ? `All probes of ${whole} have ${how}`
      : `${some([...names])} ${away.length > 1 ? "have" : "has"} ${how}`,
    details: whole ? [some([...names])] : [],
    effect: delayText(holdups.filter((holdup) => holdup.waiting_for.some((name) => names.has(name)))),
    remedy: `${check} A probe that is only cut off keeps its records for 6 hours, and nothing is lost. For one that is gone for good: \`sojourn retire ${away.length > 1 ? "NAME" : away[0]?.name}\``,
  };
}

function awayTroubles({ probes, holdups }: Status): Trouble[] {
  const inService = probes.filter((probe) => probe.state !== "retired");
  if (inService.length > 1 && inService.every(isAway)) return [awayTrouble(inService, "every site", holdups)];
  return groupBy(inService, (probe) => probe.site).flatMap(([site, all]) => {
    const away = all.filter(isAway);
    return away.length === 0 ? [] : awayTrouble(away, all.length > 1 && all.every(isAway) && site, holdups);
  });
}

/** The holdups that no absent probe and no problem of the cluster explains. */
function backlogTroubles(status: Status): Trouble[] {
  const { probes, holdups } = status;
  const problems = faultsOf(status);
  const away = new Set(namesOf(probes.filter(isAway)));
  const unexplained = holdups.filter(({ waiting_for, why }) =>
    waiting_for.length > 0 ? !waiting_for.some((name) => away.has(name)) : !problems.length || why.includes("backlog"),
  );
  return groupBy(unexplained, (holdup) => holdup.why).map(([why, alike]) => {
    const waiting_for = distinct(alike.flatMap((holdup) => holdup.waiting_for));
    return {
      cause: `Results are late: ${causeOf({ why, waiting_for })}`,
      details: [],
      effect: delayText(alike),
      remedy:
        waiting_for.length > 0
          ? "The probes are heard. Wait while they send their backlog, and start any collector that is down."
          : "Wait. If the backlog does not shrink, add a collector.",
    };
  });
}

/** Overloaded collectors make every probe shed, whatever its link. */
const isOverBudget = (probe: ProbeStatus, { overload }: Status) => probe.reports.shed_bits > overload.halvings;

function captureTroubles(status: Status): Trouble[] {
  const { probes } = status;
  const unhealthy = probes.filter((probe) => probe.state === "unhealthy");
  const warnings = probes.flatMap((probe) =>
    (isAway(probe) ? [] : (probe.warnings ?? [])).map((text) => ({ name: probe.name, text })),
  );
  const shedding = probes.filter((probe) => !isAway(probe) && isOverBudget(probe, status));
  return [
    ...groupBy(unhealthy, (probe) => probe.unhealthy ?? "").map(([reason, alike]) => ({
      cause: `Capture at ${some(namesOf(alike))}: ${words(reason)}`,
      details: [],
      effect: "Packets that go missing there count as unknown, not as lost.",
      remedy: remedyFor(reason),
    })),
    ...groupBy(warnings, ({ text }) => text.replace(/\d+/g, "")).map(([, alike]) => ({
      cause: `Warning from ${some(alike.map(({ name }) => name))}`,
      details: distinct(alike.map(({ text }) => text)).slice(0, 3),
      effect: "",
      remedy: "",
    })),
    ...(shedding.length === 0 ? [] : [shedding]).map((alike) => ({
      cause: `Over the report budget: ${some(namesOf(alike))}`,
      details: [],
      effect: "Fewer packets are sampled, so ranges are wider.",
      remedy: remedyFor("over_budget"),
    })),
  ];
}

/** A site's probes lend each other time, so their faults mostly have one cause. */
function clockTroubles(status: Status): Trouble[] {
  const sites = new Map(status.probes.map(({ name, site }) => [name, site]));
  const reported = status.probes.flatMap((probe): ClockFault[] =>
    probe.clock.problem && !isAway(probe)
      ? [{ text: `${probe.name} reports: ${probe.clock.problem}`, probes: [probe.name], paths: [] }]
      : [],
  );
  const siteOf = (fault: ClockFault) => distinct(fault.probes.map((name) => sites.get(name))).join(" or ");
  return groupBy([...rootClockFaultsOf(status), ...reported], siteOf).map(([site, faults]) => {
    const paths = distinct(faults.flatMap((fault) => fault.paths));
    const names = paths.map((path) => `${path.src_site} → ${path.dst_site}`);
    const what = faults.every(isRoughlyLent) ? "Borrowed time is rough" : "Bad clock";
    return {
      cause: site ? `${what} at ${site}` : "Clocks and declared delays disagree",
      details: faults.map((fault) => fault.text),
      effect: paths.length
        ? `Delay is degraded on ${status.unlisted_degraded > 0 ? "at least " : ""}${counted(paths.length, "path")}: ${some(names, 3)}. Loss and variation still hold.`
        : "No delay is degraded yet.",
      remedy: "Mend what is named above. `sojourn doctor` on a probe's machine checks its clock source.",
    };
  });
}

/** The gravest first. */
export function troublesOf(status: Status): Trouble[] {
  return [collectorTroubles, awayTroubles, backlogTroubles, captureTroubles, clockTroubles].flatMap((of) => of(status));
}

/** What is wrong with each probe that is in service and has a fault. */
export function ailmentsOf(status: Status): Map<string, string> {
  const blamed = new Set(rootClockFaultsOf(status).flatMap((fault) => (isRoughlyLent(fault) ? [] : fault.probes)));
  const ailmentOf = (probe: ProbeStatus) => {
    if (probe.state === "silent") return `silent for ${lengthText(probe.silent_seconds ?? 0)}`;
    if (probe.state !== "ok") return probe.state !== "retired" && words(probe.unhealthy ?? probe.state);
    if (probe.clock.problem || blamed.has(probe.name)) return "bad clock";
    if (probe.warnings?.length) return "has a warning";
    return isOverBudget(probe, status) && "over budget";
  };
  return new Map(status.probes.flatMap((probe) => [ailmentOf(probe) || []].flat().map((text) => [probe.name, text])));
}
