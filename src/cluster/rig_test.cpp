#include "cluster/rig_test.h"

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "batch/link/messages.h"
#include "batch/roster.h"
#include "results/row_text.h"

namespace sojourn::cluster {
namespace {

constexpr int packets_per_slot = 3;
constexpr Nanos tick_period = 50ms;

std::string site_name(int site) { return fmt::format("s{}", site); }

uint64_t digest_of(int src, int dst, Slot slot, int packet) {
  uint64_t mixed = ((static_cast<uint64_t>(slot) * 64 + src) * 64 + dst) * 8 + packet;
  for (int round = 0; round < 3; ++round) mixed = (mixed ^ (mixed >> 31)) * 0x9e3779b97f4a7c15ULL;
  return mixed;
}

bool is_lost(uint64_t digest) { return (digest >> 20) % 16 == 0; }

/// `stage` is 0 to 3. Every packet crosses within its slot, and losses are on the wan.
batch::Slice slice_of(int src, int dst, Slot slot, int stage) {
  batch::Slice slice;
  for (int packet = 0; packet < packets_per_slot; ++packet) {
    const uint64_t digest = digest_of(src, dst, slot, packet);
    const auto offset_us = static_cast<uint32_t>(10'000 + packet * 60'000 + stage * 300 + (stage >= 2 ? 20'000 : 0));
    if (stage < 2 || !is_lost(digest)) slice.records.push_back({digest, offset_us});
  }
  const FlowKey flow{or_throw(parse_address(fmt::format("10.{}.0.1", src))),
                     or_throw(parse_address(fmt::format("10.{}.0.1", dst))), 1, 2, 17};
  if (!slice.records.empty()) slice.runs.push_back({flow, 0, static_cast<uint32_t>(slice.records.size())});
  return slice;
}

}  // namespace

std::string network_text(int sites) {
  std::string text = "[sampling]\none_in = 1\n";
  for (int site = 0; site < sites; ++site) {
    text += fmt::format("[[site]]\nname = \"s{0}\"\nprefixes = [\"10.{0}.0.0/16\"]\n", site);
    for (const char* position : {"edge", "handoff"}) {
      text += fmt::format("[[probe]]\nname = \"s{0}-{1}\"\nsite = \"s{0}\"\nposition = \"{2}\"\n", site, position[0],
                          position);
      text += "clock = { source = \"declared\", max_error_us = 25 }\n";
    }
  }
  return text;
}

Rig::Rig(uint64_t seed, int collectors, int sites, int zones)
    : world(seed), sites(sites), next_slot_(first_slot_of(rig_start)) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  settings_.network = or_throw(config::parse_network(network_text(sites), "test"));
  for (int i = 1; i <= collectors; ++i) settings_.founders.push_back({fmt::format("c{}", i), {"host", 1}});
  for (int i = 0; i < collectors && zones > 0; ++i)
    settings_.zones[settings_.founders[i].name] = fmt::format("z{}", i % zones + 1);
  for (const Member& founder : settings_.founders) start(founder.name);
  for (int site = 0; site < sites; ++site) {
    probes[site_name(site) + "-e"] = {site, true};
    probes[site_name(site) + "-h"] = {site, false};
  }
  for (auto& [name, probe] : probes) probe.target = world.random()() % collectors;
  world.schedule(tick_period, [this] { tick(); });
  EXPECT_TRUE(await_settled(5s));
}

void Rig::start(const std::string& name) {
  Server& server = servers[name];
  server.host = &world.boot({Role::collector, name});
  settings_.self = {name, {"host", 1}};
  settings_.levels = server.levels;
  settings_.gauge = server.gauge;
  server.collector = or_throw(Collector::start(*server.host, *server.disk, *server.host, *server.host, settings_));
}

void Rig::crash(const std::string& name, bool power_loss) {
  Server& server = servers[name];
  server.host->crash(power_loss);
  server.collector = nullptr;
  if (power_loss) server.disk->crash(world.random());
}

void Rig::isolate(const std::string& name, bool from_etcd) {
  for (const auto& [other, server] : servers) world.set_cut(name, other, other != name);
  world.set_cut(name, fakes::etcd_name, from_etcd);
}

batch::Batch Rig::batch_of(const std::string& name, Slot slot) const {
  const Probe& probe = probes.at(name);
  batch::Batch batch{{config::id_of(name), config::id_of(site_name(probe.site)), slot, probe.incarnation}, {}};
  batch.header.network_version = probe.network_version;
  batch.header.roster = probe.roster;
  batch.header.addresses = probe.addresses;
  batch.header.clock = {.epoch = 1,
                        .start = start_of(slot),
                        .axis_error = probe.axis_error,
                        .anchor = batch::Anchor{0ns, 0ns, 25us, batch::Basis::declared}};
  for (int other = 0; other < sites; ++other) {
    if (other == probe.site) continue;
    for (const auto direction : {batch::Direction::outbound, batch::Direction::inbound}) {
      if (!(direction == batch::Direction::outbound ? sends(probe.site, other, slot) : sends(other, probe.site, slot)))
        continue;
      const batch::Slice slice = direction == batch::Direction::outbound
                                     ? slice_of(probe.site, other, slot, probe.edge ? 0 : 1)
                                     : slice_of(other, probe.site, slot, probe.edge ? 3 : 2);
      if (!slice.records.empty())
        batch.slices.push_back({config::id_of(site_name(other)), direction, batch::encode_slice(slice)});
      batch.header.frames = batch.header.records += slice.records.size();
    }
  }
  std::ranges::sort(batch.slices, {}, [](const auto& slice) { return std::pair(slice.peer, slice.direction); });
  return batch;
}

void Rig::offer(const std::string& name, batch::Report report) {
  const auto* gap = std::get_if<batch::Gap>(&report);
  const Slot slot = gap != nullptr ? gap->slots.begin : std::get<batch::Batch>(report).header.slot;
  probes[name].unacknowledged[{slot, ++reports_}].first = std::move(report);
}

void Rig::go_live(const std::string& name) {
  Probe& probe = probes[name];
  probe.live = true;
  probe.pin = {};
  probe.unacknowledged.clear();
  offer(name, batch::Gap{config::id_of(name), {earliest_slot, next_slot_}, ++probe.incarnation});
}

void Rig::all_go_live() {
  for (const auto& [name, probe] : probes) go_live(name);
}

void Rig::follow_file(const std::string& name, uint64_t version, const std::string& text) {
  const config::NetworkPtr network = or_throw(config::parse_network(text, "test"));
  Probe& probe = probes.at(name);
  probe.network_version = version;
  probe.addresses = batch::addresses_digest(*network);
  probe.roster = batch::roster_digest(*network, config::id_of(site_name(probe.site)));
}

void Rig::all_follow_file(uint64_t version, const std::string& text) {
  for (const auto& [name, probe] : probes) follow_file(name, version, text);
}

void Rig::replay(const std::string& name, Second begin, Second end) {
  const uint64_t incarnation = ++probes[name].incarnation;
  offer(name, batch::Gap{config::id_of(name), {earliest_slot, first_slot_of(begin)}, incarnation});
  for (Slot slot = first_slot_of(begin); slot < first_slot_of(end); ++slot) offer(name, batch_of(name, slot));
  offer(name, batch::Gap{config::id_of(name), {first_slot_of(end), latest_slot}, incarnation});
}

size_t Rig::unacknowledged() const {
  size_t reports = 0;
  for (const auto& [name, probe] : probes) reports += probe.unacknowledged.size();
  return reports;
}

void Rig::tick() {
  for (; next_slot_ < slot_at(world.now()); ++next_slot_) {
    for (const auto& [name, probe] : probes) {
      if (probe.live) offer(name, batch_of(name, next_slot_));
    }
  }
  for (auto& [name, probe] : probes) {
    if (!probe.cut && !probe.unacknowledged.empty()) send(name, probe);
  }
  world.schedule(tick_period, [this] { tick(); });
}

void Rig::send(const std::string& name, Probe& probe) {
  constexpr size_t most_per_tick = 16;
  const Server& server = std::next(servers.begin(), static_cast<ptrdiff_t>(probe.target % servers.size()))->second;
  if (!server.collector) return void(++probe.target);
  Collector* collector = server.collector.get();
  size_t sent = 0;
  bool timed_out = false;
  batch::ProbeStatus status{.network_version = probe.network_version,
                            .origin = probe.origin,
                            .milestone = {.seal = 1},  // One that proves nothing.
                            .addresses = probe.addresses,
                            .roster = probe.roster,
                            .levels = probe.levels};
  if (probe.started != 0ns) status.running_seconds = (world.now() - probe.started) / 1s;
  status.owes_earlier_gap = probe.unacknowledged.begin()->first.first == earliest_slot;
  status.unacknowledged_batches = probe.unacknowledged.size();
  status.oldest_unacknowledged = probe.unacknowledged.begin()->first.first;
  for (auto& [key, waiting] : probe.unacknowledged) {
    if (probe.lag > 0 && key.first + probe.lag >= next_slot_) break;
    const bool is_live = key.first + 1 == next_slot_;
    if (waiting.second > world.now() || (++sent > most_per_tick && !is_live)) continue;
    timed_out |= std::exchange(waiting.second, world.now() + 1500ms) != 0ns;
    server.host->post([&probe, collector, status, key = key, report = waiting.first, id = config::id_of(name),
                       run = probe.incarnation, target = probe.target]() mutable {
      if (run != probe.incarnation) return;
      const auto note = [&probe, key, target](const Result<>& saved) {
        if (saved) return void(probe.unacknowledged.erase(key));
        if (probe.unacknowledged.contains(key)) probe.unacknowledged[key].second = {};
        probe.target = std::max(probe.target, target + 1);
      };
      status.pin = probe.pin;
      status.recollection = {probe.recollection};
      if (probe.milestone) status.milestone = *probe.milestone;
      collector->hear(id, run, status);
      const batch::ReignId reign = collector->welcome(id, status);
      if (reign == 0) return note(fail("it is turned away"));
      const bool moves = std::exchange(probe.pin.reign, reign) != reign && status.pin.reign != 0;
      if (const auto given = collector->milestone();
          given && probe.milestone && (moves || given->blocks >= probe.milestone->blocks))
        probe.milestone = given;
      if (const auto directory = collector->directory(); directory->level >= status.recollection.since)
        probe.recollection = directory->recollection();
      probe.pin.sent_until = std::max(probe.pin.sent_until, batch::due_slot(batch::slots_of(report)) + 1);
      collector->save(report, note);
    });
  }
  probe.target += timed_out ? 1 : 0;
}

void Rig::keep_reading() {
  const Server& server = std::next(servers.begin(), static_cast<ptrdiff_t>(world.random()() % servers.size()))->second;
  if (server.collector) {
    const results::Query query{.start = now() - 15, .end = now() + 1};
    server.host->post([this, query, collector = server.collector.get()] {
      collector->query(
          query, [this, query, at = world.now()](const results::Answer& answer) { check_history(query, answer, at); });
    });
  }
  world.schedule(130ms, [this] { keep_reading(); });
}

void Rig::check_history(const results::Query& query, const results::Answer& answer, Nanos asked_at) {
  std::set<decltype(seen_)::key_type> present;
  for (const results::Row& row : answer.rows) {
    const auto key = std::tuple(row.time, row.src_site, row.dst_site, row.segment);
    std::string text;
    results::append_json(text, row);
    EXPECT_TRUE(present.insert(key).second) << "twice: " << text;
    Seen& seen = seen_[key];
    const bool final = row.state == results::State::final;
    if (seen.at < asked_at && answer.unavailable.empty()) {
      EXPECT_GE(row.lost, seen.lost) << "a loss was taken back: " << text;
    }
    if (!seen.text.empty() && (final || seen.at < asked_at)) {
      EXPECT_EQ(text, seen.text);
    }
    if (seen.text.empty() && (final || row.lost > seen.lost)) {
      seen = {final ? text : "", row.lost, world.now()};
      if (final) worst_time_to_final = std::max(worst_time_to_final, world.now() - std::chrono::seconds(row.time + 1));
    }
  }
  const auto end = seen_.lower_bound({query.end, "", "", {}});
  for (auto seen = seen_.lower_bound({query.start, "", "", {}}); answer.unavailable.empty() && seen != end; ++seen) {
    EXPECT_TRUE(seen->second.text.empty() || seen->second.at >= asked_at || present.contains(seen->first))
        << "missing: " << seen->second.text;
  }
}

results::Answer Rig::ask(const std::string& name, results::Query query) {
  const auto answer = std::make_shared<std::optional<results::Answer>>();
  Server& server = servers[name];
  server.host->post([&server, answer, query = std::move(query)] {
    server.collector->query(query, [answer](results::Answer given) { *answer = std::move(given); });
  });
  EXPECT_TRUE(world.run_until([&] { return answer->has_value(); }, 15s));
  return answer->value_or(results::Answer());
}

results::Answer Rig::paths(const std::string& name, Second begin, Second end) {
  return ask(name, {.start = begin, .end = end, .segment = results::Segment::wan, .limit = 1'000'000});
}

std::string Rig::fault_in(const std::string& name, Second begin, Second end) {
  const results::Answer answer = paths(name, begin, end);
  if (!answer.unavailable.empty()) return answer.unavailable.front();
  for (const results::Row& row : answer.rows) {
    uint64_t lost = 0;
    for (int packet = 0; packet < packets_per_slot * slots_per_second; ++packet) {
      const Slot slot = first_slot_of(row.time) + packet / packets_per_slot;
      lost += is_lost(digest_of(std::stoi(row.src_site.substr(1)), std::stoi(row.dst_site.substr(1)), slot,
                                packet % packets_per_slot))
                  ? 1
                  : 0;
    }
    if (row.state == results::State::final && row.lost == lost &&
        row.delivered + lost == packets_per_slot * slots_per_second && row.unknown == 0)
      continue;
    std::string text = fmt::format("at {}, expected {} lost in ", now(), lost);
    results::append_json(text, row);
    return text;
  }
  const size_t expected = (end - begin) * sites * (sites - 1);
  return answer.rows.size() == expected ? "" : fmt::format("{} rows, not {}", answer.rows.size(), expected);
}

std::string Rig::await_final(const std::string& name, Second begin, Second end, Nanos limit) {
  for (const Nanos deadline = world.now() + limit;; world.run_for(500ms)) {
    std::string fault = fault_in(name, begin, end);
    if (fault.empty() || world.now() >= deadline) return fault;
  }
}

Status Rig::status(const std::string& name) {
  std::optional<Status> status;
  servers[name].collector->status([&](Status given) { status = std::move(given); });
  EXPECT_TRUE(world.run_until([&] { return status.has_value(); }, 1h));
  return *status;
}

Result<std::string> Rig::order(const Order& order) {
  std::vector<Member> collectors;
  collectors.reserve(servers.size());
  for (const auto& [name, server] : servers) collectors.push_back({name, {"host", 1}});
  fakes::Host& host = world.boot({Role::admin, "admin"});
  std::optional<Result<std::string>> outcome;
  give_order(
      host, host, collectors, order, 10s, [](const std::string&) {},
      [&](Result<std::string> ended) { outcome = std::move(ended); });
  world.run_until([&] { return outcome.has_value(); }, 90s);
  host.crash(false);
  return outcome.value_or(fail("the order was still under way"));
}

bool Rig::await_settled(Nanos limit) {
  const auto is_settled = [](const auto& entry) {
    const auto& collector = entry.second.collector;
    return !collector || (collector->self().ready && collector->self().shards_catching_up == 0);
  };
  for (const Nanos deadline = world.now() + limit; world.now() < deadline; world.run_for(50ms)) {
    if (std::ranges::all_of(servers, is_settled)) return true;
  }
  return false;
}

}  // namespace sojourn::cluster
