// The monitor's own health, now: what is wrong and what to do, then the collectors and the probes.
import { useMemo } from "preact/hooks";
import type { CollectorStatus, EtcdMember, Network, ProbeStatus, Status } from "../data/api";
import { byName, count, counted, duration, scaled, words } from "../data/figures";
import { type ViewProps, linkWith } from "../data/place";
import { type Trouble, ailmentsOf, troublesOf } from "../data/troubles";
import { Advice, Card } from "../parts/common";
import { TextField } from "../parts/fields";
import { type Columns, Table } from "../parts/table";

const mostTroubles = 8;
const mostProbes = 60;
const mostLagging = 20;

function Health({ good, text }: { good: boolean; text: string }) {
  return <span class={good ? "good" : "bad"}>{`${good ? "●" : "▲"} ${text}`}</span>;
}

function Use({ used, of, unit }: { used: number; of: number; unit: string }) {
  return (
    <>
      <span class="whole">
        <meter value={used} max={of || 1} /> {scaled(used, unit)}
      </span>{" "}
      <small class="quiet whole">of {scaled(of, unit)}</small>
    </>
  );
}

function TroubleItem({ trouble: { cause, details, effect, remedy } }: { trouble: Trouble }) {
  return (
    <li class="trouble">
      <b class="bad">▲ {cause}</b>
      <div>
        {details.map((detail) => (
          <p key={detail}>{detail}</p>
        ))}
        {effect && <p class="quiet">{effect}</p>}
        {remedy && (
          <p>
            <b>Do: </b>
            <Advice text={remedy} />
          </p>
        )}
      </div>
    </li>
  );
}

const someOf = (names: string[]) =>
  names.slice(0, mostLagging).join(", ") +
  (names.length > mostLagging ? ` and ${names.length - mostLagging} more` : "");

function Upgrade({ level: { in_force, next, lagging_collectors, lagging_probes } }: Pick<Status, "level">) {
  const isComplete = lagging_collectors.length + lagging_probes.length === 0;
  if (next === null && isComplete) return null;
  return (
    <Card id="upgrade" title={`Upgrade to level ${next ?? in_force}`} note={`level ${in_force} is in force`}>
      {lagging_collectors.length > 0 && <p>Collectors not known to have it: {someOf(lagging_collectors)}</p>}
      {lagging_probes.length > 0 && <p>Probes not known to have it: {someOf(lagging_probes)}</p>}
      {isComplete && (
        <p>
          <Advice text="All have it. Once you will not go back, run `sojourn raise-level`." />
        </p>
      )}
    </Card>
  );
}

const ifReached = (cell: Columns<CollectorStatus>[string]) => (one: CollectorStatus) =>
  one.reachable ? cell(one) : null;

const collectorColumns: Columns<CollectorStatus> = {
  Collector: ({ name, zone, version }) => (
    <>
      <b>{name}</b> <span class="quiet">{[zone && `zone ${zone}`, version].filter(Boolean).join(" · ")}</span>
    </>
  ),
  State: ({ reachable, ready }) => (
    <Health good={reachable && ready} text={reachable ? (ready ? "ready" : "not ready") : "unreachable"} />
  ),
  etcd: ifReached(({ reaches_etcd }) => (
    <Health good={reaches_etcd} text={reaches_etcd ? "reached" : "out of reach"} />
  )),
  Shards: ifReached((one) => count(one.shards_held)),
  Leading: ifReached((one) => count(one.shards_led)),
  "Catching up": ifReached((one) => count(one.shards_catching_up)),
  Input: ifReached((one) => scaled(one.input_bytes, "B")),
  Results: ifReached((one) => scaled(one.result_bytes, "B")),
  Free: ifReached((one) => scaled(one.free_bytes, "B")),
  Memory: ifReached((one) => <Use used={one.memory_bytes} of={one.memory_budget_bytes} unit="B" />),
};

const etcdColumns: Columns<EtcdMember> = {
  Member: ({ name }) => <b>{name}</b>,
  State: ({ fault }) => <Health good={fault === null} text={fault === null ? "in service" : "out of service"} />,
  Address: ({ address }) => address,
};

const spareText = (spare: number | null) =>
  spare === null ? "margin unknown" : `${spare > 0 ? counted(spare, "failure") : "no failure"} to spare`;

function probeColumns(network: Network, ailments: Map<string, string>): Columns<ProbeStatus> {
  const declared = new Map(network.probes.map((probe) => [probe.name, probe]));
  // What an absent probe last said is no longer true of it.
  const ifHeard = (cell: Columns<ProbeStatus>[string]) => (probe: ProbeStatus) =>
    probe.state === "ok" || probe.state === "unhealthy" ? cell(probe) : null;
  return {
    Probe: ({ name, site }) => (
      <>
        <b>{name}</b>{" "}
        <span class="quiet">
          {[site, declared.get(name)?.position, declared.get(name)?.carrier].filter(Boolean).join(" · ")}
        </span>
      </>
    ),
    State: ({ name, state }) => (
      <Health good={state === "ok" && !ailments.has(name)} text={ailments.get(name) ?? words(state)} />
    ),
    Clock: ifHeard(({ name, clock }) => {
      const source = declared.get(name)?.clock_source;
      if (clock.error_us !== null) return `± ${duration(clock.error_us)}, ${source}`;
      return source === "none" ? "no source of its own" : `no time from ${source}`;
    }),
    Frames: ifHeard(({ frames }) => scaled(frames.seen, "")),
    Spool: ifHeard(({ spool }) => <Use used={spool.bytes} of={spool.cap_bytes} unit="B" />),
    Unsent: ifHeard(({ spool }) => count(spool.unacknowledged_batches)),
    "Report budget": ifHeard(({ reports }) => (
      <>
        <Use used={reports.bits_per_second} of={reports.budget_bits_per_second} unit="b/s" />
        {reports.shed_bits > 0 && <div class="bad">shedding to 1 in {2 ** reports.shed_bits} samples</div>}
      </>
    )),
    Collector: ifHeard(({ collector }) => collector || "–"),
  };
}

export function Fleet({ place, status, network }: ViewProps) {
  const { find = "", all } = place.settings;
  const [troubles, ailments] = useMemo(() => [troublesOf(status), ailmentsOf(status)] as const, [status]);
  const rankOf = ({ name, state }: ProbeStatus) =>
    ailments.has(name) ? Number(state === "ok") : state === "retired" ? 2 : 3;
  const probes = status.probes
    .filter(({ name, site }) => `${name} ${site}`.toLowerCase().includes(find.toLowerCase()))
    .sort((a, b) => rankOf(a) - rankOf(b) || byName(a.name, b.name));
  const collectors = status.collectors.toSorted(
    (a, b) => Number(a.reachable && a.ready) - Number(b.reachable && b.ready),
  );
  const showAll = (total: number, most: number, noun: string) =>
    !all &&
    total > most && (
      <p class="more">
        <a href={linkWith(place, { all: 1 })}>Show all {counted(total, noun)}</a>
      </p>
    );
  return (
    <>
      <Card id="troubles" title="Needs attention" note="now">
        {troubles.length === 0 && <p class="empty">Nothing is overdue or degraded.</p>}
        <ul class="troubles">
          {troubles.slice(0, all ? undefined : mostTroubles).map((trouble) => (
            <TroubleItem key={trouble.cause + trouble.details[0]} trouble={trouble} />
          ))}
        </ul>
        {showAll(troubles.length, mostTroubles, "cause")}
      </Card>
      <Upgrade level={status.level} />
      <Card
        id="collectors"
        title="Collectors"
        note={`${spareText(status.margin.collectors)} · network file version ${status.network_version}`}
      >
        <Table items={collectors} keyOf={({ name }) => name} columns={collectorColumns} empty="None." />
      </Card>
      <Card id="etcd" title="etcd" note={spareText(status.margin.etcd_members)}>
        <Table items={status.etcd_members} keyOf={({ name }) => name} columns={etcdColumns} empty="None." />
      </Card>
      <Card
        id="probes"
        title={`Probes, keeping ${network.automatic ? "as many packets as fit" : `1 packet in ${network.one_in}`}`}
        note={<TextField place={place} name="find" label="Probe or site" />}
      >
        <Table
          items={probes.slice(0, all ? undefined : mostProbes)}
          keyOf={({ name }) => name}
          columns={probeColumns(network, ailments)}
          empty="None."
        />
        {showAll(probes.length, mostProbes, "probe")}
      </Card>
    </>
  );
}
