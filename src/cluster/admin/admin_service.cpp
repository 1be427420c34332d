#include "cluster/admin/admin_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/admin/fleet.h"
#include "cluster/charter/counters.h"
#include "cluster/peers/absence.h"
#include "cluster/repair/needs.h"
#include "match/matcher.h"

namespace sojourn::cluster {
namespace {

using Kind = Outcome::Kind;

constexpr size_t most_connections = 64;
/// Well within the time that an administrator waits for a reply.
constexpr Nanos saving_patience = 2s;
constexpr Nanos saving_poll = 10ms;
/// Longer than a restart of the process, and short enough that rows are still on time.
constexpr Nanos down_after = 3s;
constexpr Nanos needs_patience = 1s;
/// Until etcd has taken a revision, input goes on being deleted by the old one's reach.
constexpr Second slow_etcd_seconds = 10;
/// Versions whose seconds are not yet final are kept beyond the usual number, up to this.
constexpr size_t most_unfinished_revisions = 4 * most_revisions;
constexpr Second replay_age_seconds = 24 * 3600;

/// Seconds before the first version that is kept are never judged, and nothing names them.
Result<> check_kept(const Charter& charter, Second kept_before, Slot first_needed, const NetworkTimeline& timeline) {
  const auto kept = decode_charter(encode_charter(charter), charter.level);
  SOJOURN_TRY(kept);
  const Second from = kept->revisions.front().in_force_from;
  if (from == kept_before || timeline.era_at(from).reach(from, Reach::widest).begin <= first_needed) return {};
  return fail(
      "no more versions can be kept, and rows still wait under the oldest; bring back or retire the probes that "
      "`sojourn status` names");
}

/// Whether a watch that has thresholds gets other flows than it last had before `second`, even if it was removed since.
bool redefines_a_judged_watch(const NetworkTimeline& timeline, Second second, const config::Network& after) {
  const auto definition = [](const config::Network& network, const std::string& name) {
    std::set<std::pair<config::FlowFilter, std::optional<uint8_t>>> filters;
    for (const config::Watch& watch : network.watches) {
      if (watch.name == name) filters.emplace(watch.flows, watch.dscp);
    }
    return filters;
  };
  std::set<std::string> judged;
  for (const config::Sla& sla : after.slas) judged.insert(sla.watch);
  return std::ranges::any_of(judged, [&](const std::string& name) {
    for (const Era& era : std::views::reverse(timeline.eras())) {
      const auto former = definition(*era.network, name);
      if (era.seconds.begin < second && !former.empty()) return former != definition(after, name);
    }
    return false;
  });
}

Outcome with_layout_flaws(std::string message, const Charter& charter) {
  for (const std::string& flaw : layout_flaws(charter.seats)) message += "\nnote: " + flaw;
  return {Kind::done, std::move(message)};
}

template <typename Reply>
Outcome outcome_of(const Reply& reply) {
  return {Kind::done, std::string(text_of(pack(admin_format, reply)))};
}

}  // namespace

AdminService::AdminService(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers,
                           const Intake& intake, const ProbeRuns& probe_runs, const ProbeLiveness& liveness,
                           const Chains& chains, Recovery& recovery)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      intake_(intake),
      probe_runs_(probe_runs),
      liveness_(liveness),
      chains_(chains),
      recovery_(recovery) {
  agreement.on_reach.listen([this] { found_if_vacant(); });
  repeat(loop, 250ms, [this] { balance(); });
}

void AdminService::found_if_vacant() {
  if (!agreement_.vacant() || agreement_.charter().seat(agreement_.self()) == nullptr) return;
  // Any one founder may remember a cluster, and shows it before it is in reach. An empty etcd is then a lost one.
  if (!std::ranges::all_of(peers_.all(), &Peer::reachable)) return;
  Level level = agreement_.levels().newest;
  for (const Peer* peer : peers_.all()) level = std::min(level, peer->levels.newest);
  agreement_.found(level);
}

void AdminService::serve(std::unique_ptr<Connection> connection) {
  if (connections_.size() >= most_connections) return;
  const uint64_t id = ++last_connection_;
  const Reply reply = [this, id](const Outcome& outcome) {
    if (const auto open = connections_.find(id); open != connections_.end())
      open->second->send(pack(admin_format, outcome));
  };
  const auto on_message = [this, reply](const SharedBytes& bytes) {
    const auto order = unpack<Order>(admin_format, bytes);
    if (!order) return reply({Kind::refused, order.error().message});
    std::visit([&](const auto& chosen) { carry_out(chosen, reply); }, *order);
  };
  (connections_[id] = std::move(connection))
      ->start({.on_message = on_message,
               .on_close = [this, id](const Error&) { connections_.erase(id); },
               .largest_message = 2 * config::largest_file_bytes});
  loop_.schedule(longest_order, [this, id] { connections_.erase(id); });
}

/// A refusal by `edit` is final, but trouble with etcd may be this collector's alone.
void AdminService::amend(std::function<Result<bool>(Charter&)> edit, std::function<Outcome()> outcome,
                         const Reply& reply, Agreement::Premise premise) {
  const auto refused = std::make_shared<bool>(false);
  agreement_.amend(
      [refused, edit = std::move(edit)](Charter& charter) {
        return edit(charter).or_else([&](const Error&) { *refused = true; });
      },
      [this, refused, outcome = std::move(outcome), reply](const Result<>& amended) {
        if (!amended) return reply({*refused ? Kind::refused : Kind::try_another, amended.error().message});
        // Only then does a peer whose address has changed count as out of reach.
        loop_.post([this, outcome, reply] {
          reply_once_saved(agreement_.charter().version, outcome(), reply, loop_.steady_now() + saving_patience);
        });
      },
      premise);
}

/// etcd has no backup but the collectors' disks, so an order is done only when it is on those of two zones, or as near
/// to that as the disks that work allow.
void AdminService::reply_once_saved(uint64_t version, const Outcome& outcome, const Reply& reply, Nanos deadline) {
  Copies possible;
  Copies made;
  const auto count = [&](ZoneNumber zone, bool saves, uint64_t saved) {
    if (saves) possible.add(zone, all_shards);
    if (saved >= version) made.add(zone, all_shards);
  };
  count(peers_.zone(), agreement_.saves_charter(), agreement_.saved_charter());
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable) count(peer->zone, peer->condition.saves_charter, peer->condition.saved_charter);
  }
  if (outcome.kind != Kind::done || (made.on_disks(1) != 0 && made.is_as_safe_as(possible))) return reply(outcome);
  if (loop_.steady_now() >= deadline)
    return reply({Kind::under_way, "The change is made. Waiting for the collectors' disks to take it."});
  loop_.schedule(saving_poll, [=, this] { reply_once_saved(version, outcome, reply, deadline); });
}

/// A cluster that has only replayed old captures, or seen nothing, uses the new file for whatever it is given next.
Second AdminService::first_second_of_revision(const config::Network& network, Second final_until) const {
  const NetworkTimeline& timeline = *agreement_.timeline();
  // This clock may be behind, and seconds that probes have reported must keep their file.
  const Second now = second_of(std::max(slot_at(peers_.wall_now()), intake_.known_through()));
  RangeSet seen;
  for (const auto& [site, probes] : timeline.sites()) {
    for (const config::ProbeId probe : probes) seen |= timeline.readers(intake_.known_slots(probe), Reach::widest);
  }
  const bool unused =
      std::ranges::all_of(agreement_.records(), [](const ShardRecord& record) { return record.head.height == 0; });
  const Second last = agreement_.charter().revisions.back().in_force_from;
  if (seen.empty() && unused) return last;
  // Its first second must read no further back than input has been kept.
  const Slot growth = timeline.era_at(now).reach(0, Reach::widest).begin - match::reach(network, 0, 24h).begin;
  const Second delay = growth > 0 ? second_of(growth) + slow_etcd_seconds : 0;
  // The input of final seconds is deleted, so what is still held may be older than they are.
  const Second used_until = std::max(seen.hull().end, final_until);
  const bool only_replays = !seen.empty() && used_until < now - replay_age_seconds;
  const Second soonest = only_replays ? std::max(last, used_until + delay) : now + revision_lead_seconds + delay;
  // Reports read a watch by the minute, and one that had two definitions would be unknown.
  return redefines_a_judged_watch(timeline, soonest, network) ? (soonest + 59) / 60 * 60 : soonest;
}

void AdminService::carry_out(const order::Apply& order, const Reply& reply) {
  const auto parsed = config::parse_network(order.text, order.file_name);
  if (!parsed) return reply({Kind::refused, parsed.error().message});
  if (const auto read = Fleet(agreement_, peers_, liveness_).check_all_can_read(**parsed); !read)
    return reply({Kind::refused, read.error().message});
  // Its number may have been given to another file, in time that this cluster has forgotten.
  if (agreement_.awaits_confirmers()) return reply({Kind::under_way, "Waiting a moment for the probes."});
  // The others may be at work without it, and its clock alone could date the version before seconds that are final.
  const size_t present = std::ranges::count_if(peers_.all(), &Peer::reachable) + 1;
  if (2 * present < peers_.all().size() + 1)
    return reply({Kind::try_another, agreement_.self() + " reaches too few collectors to date a new version"});
  agreement_.read_spans([this, network = *parsed, reply](const Result<Spans>& spans) {
    if (!spans) return reply({Kind::try_another, spans.error().message});
    Second final_until = second_of(earliest_slot);
    for (const auto& [shard, span] : *spans) final_until = std::max(final_until, span.hull().end);
    find_first_needed([=, this](Slot first_needed) { apply(network, first_needed, final_until, reply); });
  });
}

void AdminService::find_first_needed(std::function<void(Slot)> done) {
  struct Answers {
    ShardSet unheard = 0;
    Slot first = latest_slot;
    size_t awaited = 1;
    std::function<void(Slot)> done;

    void need(const RangeSet& slots) { first = slots.empty() ? first : std::min(first, slots.hull().begin); }
    void count() {
      if ((--awaited == 0 || unheard == 0) && done) std::exchange(done, nullptr)(unheard == 0 ? first : earliest_slot);
    }
  };
  const auto answers =
      std::make_shared<Answers>(Answers{.unheard = all_shards & ~agreement_.held(), .done = std::move(done)});
  answers->need(work_out_needs(*agreement_.timeline(), intake_, chains_).any);
  // A probe that has not been heard since a loss may have spooled all of it.
  for (const LostTime& lost : agreement_.charter().lost) {
    const auto is_unheard = [&](config::ProbeId probe) { return !lost.floors.contains(probe); };
    if (std::ranges::any_of(agreement_.timeline()->floorless(), is_unheard))
      answers->first = std::min(answers->first, first_slot_of(lost.kept_until));
  }
  for (const config::Probe& probe : agreement_.timeline()->newest()->probes) {
    const ProbeRuns::Page* page = probe_runs_.page(probe.id);
    if (page != nullptr && !page->runs.empty() && current_run(page->runs)->second.endings.empty() &&
        !agreement_.charter().retired.contains(probe.id))
      answers->first = std::min(answers->first, intake_.known_through());
  }
  for (Peer* peer : peers_.all()) {
    if (!peer->reachable || (peer->shards & answers->unheard) == 0) continue;
    ++answers->awaited;
    peers_.call(*peer, TakeStock{}, needs_patience, [answers, peer](std::optional<TakeStock::Reply> stocks) {
      for (const Shard shard : each(stocks ? peer->shards : 0)) {
        for (const auto& [site, slots] : (*stocks)[shard].needed) answers->need(slots);
        answers->unheard &= ~only(shard);
      }
      answers->count();
    });
  }
  answers->count();
}

void AdminService::apply(const config::NetworkPtr& network, Slot first_needed, Second final_until, const Reply& reply) {
  const auto changed = std::make_shared<bool>(false);
  const auto edit = [this, changed, network, first_needed, final_until](Charter& charter) -> Result<bool> {
    const std::string& text = network->text;
    auto& revisions = charter.revisions;
    // Within a reign, probes that follow a version which was lost take only a newer one.
    const bool skips = recovery_.hears_of_a_lost_file();
    *changed = revisions.back().text != text || skips;
    const bool rezoned = follow_zones(charter.seats, *agreement_.timeline()->newest(), *network);
    if (!*changed) return rezoned;
    const uint64_t epoch =
        skips ? std::max(charter.version, version_after_loss(0, peers_.wall_now())) : charter.version;
    const config::Revision next{next_file_version(revisions.back().version, epoch),
                                first_second_of_revision(*network, final_until), text};
    // One that a fast clock dated far ahead must not hold up its successors.
    charter.make_way_for(next);
    const Slot unfinished = std::min(first_needed, intake_.known_through());
    const Second kept_from = revisions.empty() ? next.in_force_from : revisions.front().in_force_from;
    while (revisions.size() >= most_unfinished_revisions ||
           (revisions.size() >= most_revisions && first_slot_of(revisions[1].in_force_from) <= unfinished))
      revisions.erase(revisions.begin());
    revisions.push_back(next);
    SOJOURN_TRY(check_kept(charter, kept_from, first_needed, *agreement_.timeline()));
    return true;
  };
  const auto outcome = [this, changed] {
    const config::Revision& revision = agreement_.charter().revisions.back();
    const Second wait = revision.in_force_from - second_of(slot_at(peers_.wall_now()));
    return with_layout_flaws(*changed ? fmt::format("Version {} of the network file is in force{}.", revision.version,
                                                    wait > 0 ? fmt::format(" in {} s", wait) : "")
                                      : fmt::format("The network file is unchanged, at version {}.", revision.version),
                             agreement_.charter());
  };
  // A version for time that has passed must not land after some of that time has turned final under the old one.
  const bool backdated = first_second_of_revision(*network, final_until) <= second_of(slot_at(peers_.wall_now()));
  amend(edit, outcome, reply, backdated ? Agreement::Premise::charter_and_heads : Agreement::Premise::charter);
}

void AdminService::carry_out(const order::Retire& order, const Reply& reply) {
  const auto edit = [this, name = order.probe](Charter& charter) -> Result<bool> {
    const config::Probe* probe = agreement_.timeline()->probe(config::id_of(name));
    if (probe == nullptr || probe->name != name) return fail("the network file has no probe named \"{}\"", name);
    return charter.retired.try_emplace(probe->id, charter.version + 1).second;
  };
  const std::string message =
      fmt::format("{} is retired until it is next heard. Rows that wait for it turn final as unknown.", order.probe);
  amend(
      edit,
      [message] {
        return Outcome{Kind::done, message};
      },
      reply);
}

Result<std::string> AdminService::zone_of_newcomer(const Charter& charter, const order::ChangeMembers& order) const {
  const std::string& name = order.add->name;
  if (!order.zone.empty()) return check_zone_name(order.zone).map([&] { return order.zone; });
  if (const Seat* seat = charter.seat(name)) return seat->zone;
  if (std::string filed = zone_in(*agreement_.timeline()->newest(), name); !filed.empty()) return filed;
  if (const Seat* seat = order.remove ? charter.seat(*order.remove) : nullptr) return seat->zone;
  // It would pass for a zone of its own, and its copy for a safe one.
  if (std::ranges::none_of(charter.seats, &std::string::empty, &Seat::zone))
    return fail("the other collectors have zones, so {} needs one; give --zone, or apply a network file that has it",
                name);
  return std::string();
}

Result<bool> AdminService::change_seats(Charter& charter, const order::ChangeMembers& order) const {
  bool changed = false;
  const auto seat_of = [&](const std::string& name) { return const_cast<Seat*>(charter.seat(name)); };
  if (order.add && order.remove == order.add->name) {
    return fail(
        "to replace {0} under the same name, start it on the new disk; if its address changes, run `sojourn "
        "add-collector {0}=HOST:PORT`",
        order.add->name);
  }
  if (order.remove && !order.resumed && charter.seat(*order.remove) == nullptr)
    return fail("the cluster has no collector named \"{}\"", *order.remove);
  if (order.add) {
    const auto zone = zone_of_newcomer(charter, order);
    SOJOURN_TRY(zone);
    Seat* seat = seat_of(order.add->name);
    if (seat == nullptr && charter.seats.size() >= most_collectors)
      return fail("a cluster has {} collectors at most", most_collectors);
    if (seat == nullptr) seat = &charter.seats.emplace_back();
    changed = seat->member != *order.add || seat->leaving || seat->zone != *zone;
    *seat = {*order.add, false, *zone};
    std::erase(charter.given_up, order.add->name);
  }
  if (Seat* seat = order.remove ? seat_of(*order.remove) : nullptr;
      seat != nullptr && !std::exchange(seat->leaving, true)) {
    if (std::ranges::all_of(charter.seats, &Seat::leaving)) return fail("{} is the last collector", *order.remove);
    changed = true;
  }
  // One that fails in the middle of its removal may come back with the only copy of something.
  const Peer* leaver = order.remove && (changed || !order.resumed) ? peers_.find(*order.remove) : nullptr;
  if (leaver != nullptr && !leaver->reachable && std::ranges::count(charter.given_up, leaver->name) == 0) {
    charter.given_up.push_back(leaver->name);
    changed = true;
  }
  return changed;
}

std::optional<std::string> AdminService::next_step_without(const std::string& leaver) const {
  const Nanos now = loop_.steady_now();
  const Charter& charter = agreement_.charter();
  if (const Peer* peer = peers_.find(leaver); peer == nullptr || !is_gone(*peer, peers_, charter, now))
    return std::nullopt;
  bool is_missed = peers_.condition().misses_the_gone;
  for (const Peer* peer : peers_.all()) {
    is_missed |= peer->reachable && peer->condition.misses_the_gone;
    if (peer->shards != 0 && is_away_since(*peer, peers_, now - leaver_patience) &&
        !is_gone(*peer, peers_, charter, now))
      return fmt::format("{0} is out of reach too: start it, or run `sojourn remove-collector {0}`.", peer->name);
  }
  if (!is_missed) return std::nullopt;
  return "Some final results were only on collectors that are gone: start one, or run `sojourn recover` to go on "
         "without them.";
}

Outcome AdminService::progress_of(const order::ChangeMembers& order) const {
  std::vector<std::string> names;
  for (const Seat& seat : agreement_.charter().seats) names.push_back(seat.member.name);
  const Peer* newcomer = order.add ? peers_.find(order.add->name) : nullptr;
  if (newcomer != nullptr && !newcomer->reachable) {
    return {Kind::under_way, fmt::format("Waiting for {} to start and listen at {}.", newcomer->name,
                                         format_endpoint(order.add->address))};
  }
  if (order.remove && agreement_.charter().seat(*order.remove) != nullptr) {
    if (const auto step = next_step_without(*order.remove))
      return {Kind::done, fmt::format("{} is given up, but cannot leave yet. {}", *order.remove, *step)};
    if (const ShardSet left = agreement_.shards_of(*order.remove))
      return {Kind::under_way, fmt::format("{} still has {} shards.", *order.remove, std::popcount(left))};
    for (const Peer* peer : peers_.all()) {
      if (!peer->reachable && peer->shards != 0)
        return {Kind::under_way, fmt::format("Waiting for {}, which is out of reach.", peer->name)};
    }
    return {Kind::under_way, "Copying shards."};
  }
  ShardSet copying = 0;
  for (const Candidate& one : candidates()) {
    if (one.takes_copies()) copying |= agreement_.shards_of(one.name) & ~one.settled;
    if (one.disk_fails && order.add && one.name == order.add->name)
      return {Kind::under_way, fmt::format("Waiting for {}, whose disk is full or failing.", one.name)};
  }
  for (const auto& [shard, placement] : plan_moves(agreement_.records(), candidates())) copying |= only(shard);
  if (copying != 0) return {Kind::under_way, "Copying shards."};
  return with_layout_flaws(fmt::format("The collectors are {}.", fmt::join(names, ", ")), agreement_.charter());
}

void AdminService::carry_out(const order::ChangeMembers& order, const Reply& reply) {
  const bool seated = agreement_.charter().seat(agreement_.self()) != nullptr;
  if (!seated || (order.remove == agreement_.self() && !peers_.all().empty()))
    return reply({Kind::try_another, agreement_.self() + " is leaving the cluster, or has left"});
  amend([this, order](Charter& charter) { return change_seats(charter, order); },
        [this, order] { return progress_of(order); }, reply);
}

void AdminService::carry_out(const order::RaiseLevel& order, const Reply& reply) {
  const auto raised = std::make_shared<bool>(false);
  const auto edit = [this, order, raised](Charter& charter) -> Result<bool> {
    const auto level = Fleet(agreement_, peers_, liveness_).level_to_raise_to(order.leaves_probes);
    SOJOURN_TRY(level);
    *raised = std::exchange(charter.level, *level) != *level;
    // Far enough ahead that no replica has judged that second by the old rules.
    charter.level_from =
        second_of(std::max(slot_at(peers_.wall_now()), intake_.known_through())) + revision_lead_seconds;
    return *raised;
  };
  const auto outcome = [this, raised] {
    return Outcome{Kind::done,
                   fmt::format("Level {} is in force{}", agreement_.level(),
                               *raised ? ". No collector or probe can now go back to a release that lacks it."
                                       : ", and no collector in reach has a later one.")};
  };
  amend(edit, outcome, reply);
}

void AdminService::carry_out(const order::Recover& order, const Reply& reply) { recovery_.carry_out(order, reply); }

void AdminService::carry_out(const order::ReadState& /*order*/, const Reply& reply) {
  // Without etcd, the newest heads are among what the collectors know.
  agreement_.refresh([this, reply](const Result<>&) {
    if (!agreement_.founded()) return reply({Kind::try_another, agreement_.self() + " has not joined the cluster yet"});
    order::ReadState::Reply state{agreement_.encoded_charter()};
    for (Shard shard = 0; shard < shard_count; ++shard) state.heads[shard] = agreement_.records()[shard].head;
    reply(outcome_of(state));
  });
}

void AdminService::carry_out(const FetchBlock& order, const Reply& reply) {
  chains_.give(order, [reply](const FetchBlock::Reply& block) { reply(outcome_of(block)); });
}

void AdminService::carry_out(const FetchHistory& order, const Reply& reply) {
  pieces_asked_.emplace_back(order, reply);
  if (pieces_asked_.size() == 1) give_next_piece();
}

/// One at a time, since new blocks are saved by the same thread.
void AdminService::give_next_piece() {
  loop_.schedule(scheduler_.rest_before_backup_piece(), [this] {
    chains_.give(pieces_asked_.front().first, [this](const FetchHistory::Reply& piece) {
      pieces_asked_.front().second(outcome_of(piece));
      pieces_asked_.pop_front();
      if (!pieces_asked_.empty()) give_next_piece();
    });
  });
}

std::vector<Candidate> AdminService::candidates() const {
  std::vector<Candidate> candidates;
  for (const Seat& seat : agreement_.charter().seats) {
    const Peer* peer = peers_.find(seat.member.name);
    if (peer == nullptr) {
      candidates.push_back({seat.member.name, seat.leaving, true, false, peers_.condition().settled()});
    } else {
      // By its own view alone, each end of a broken link would keep replacing the other.
      const bool absent = is_away_since(*peer, peers_, loop_.steady_now() - absent_after);
      candidates.push_back({peer->name, seat.leaving, peer->reachable, absent, peer->condition.settled()});
      candidates.back().is_down = is_away_since(*peer, peers_, loop_.steady_now() - down_after);
      candidates.back().gone = is_gone(*peer, peers_, agreement_.charter(), loop_.steady_now());
    }
    candidates.back().disk_fails = (peer != nullptr ? peer->condition : peers_.condition()).disk_fails;
    candidates.back().zone = seat.zone;
    candidates.back().awaited = zone_watch_.awaits(seat.zone, loop_.steady_now());
  }
  return candidates;
}

/// The first collector that can do so moves the shards. Should two try, their swaps settle it.
void AdminService::balance() {
  zone_watch_.look(candidates(), loop_.steady_now());
  const auto comes_first = [&](const Peer* peer) {
    return peer->reachable && peer->condition.commits && peer->name < agreement_.self();
  };
  if (moving_ || !agreement_.can_commit() || agreement_.charter().seat(agreement_.self()) == nullptr ||
      std::ranges::any_of(peers_.all(), comes_first))
    return;
  std::vector<Agreement::Change> changes;
  for (const auto& [shard, placement] : plan_moves(agreement_.records(), candidates())) {
    const ShardRecord& record = agreement_.records()[shard];
    changes.push_back({shard, record, {record.head, placement}});
  }
  const auto has_left = [this](const Seat& seat) {
    return seat.leaving && agreement_.shards_of(seat.member.name) == 0;
  };
  // Members turn a leaver away once its seat is gone, and a replica that is out of reach may still need its copy.
  const auto all_settled = [this](const Peer* peer) {
    return peer->shards == 0 || (peer->is_steady(loop_.steady_now()) && peer->heard_through > agreement_.placed_at() &&
                                 (peer->shards & ~peer->condition.settled()) == 0);
  };
  if (!changes.empty()) {
    moving_ = true;
    spdlog::info("moving {} shards", changes.size());
    agreement_.swap(std::move(changes), agreement_.charter().version,
                    [this](const Result<ShardSet>&) { moving_ = false; });
  } else if (std::ranges::any_of(agreement_.charter().seats, has_left) &&
             std::ranges::all_of(peers_.all(), all_settled) &&
             (agreement_.held() & ~peers_.condition().settled()) == 0) {
    moving_ = true;
    const auto unseat = [has_left](Charter& charter) {
      const bool changed = std::erase_if(charter.seats, has_left) > 0;
      std::erase_if(charter.given_up, [&](const std::string& name) { return charter.seat(name) == nullptr; });
      return changed;
    };
    agreement_.amend(unseat, [this](const Result<>&) { moving_ = false; });
  }
}

}  // namespace sojourn::cluster
