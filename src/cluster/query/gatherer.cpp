#include "cluster/query/gatherer.h"

#include <algorithm>
#include <bit>

#include "cluster/query/flow_paths.h"
#include "cluster/query/omissions.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos echo_patience = 50ms;
constexpr Nanos follower_trust = 250ms;
constexpr Nanos answer_limit = 8s;
/// A replica replies within a second, but its answer may be large.
constexpr Nanos survey_call_limit = 20s;
constexpr Nanos hedge_pause = 8s;
constexpr Nanos quick_answer = 1s;
constexpr int64_t fewest_rows_of_a_full_page = 1000;
constexpr int64_t most_pages_in_one = 256;
/// Of the work of a ranking.
constexpr double scouting_share = 0.9;

ShardSet shard_between(config::SiteId src_site, config::SiteId dst_site) {
  return only(store::shard_of(config::Lane::between(src_site, dst_site)));
}

bool is_beyond_a_head(const results::Query& query, const ShardRecords& records) {
  return query.after && std::ranges::any_of(*query.after, [&](const auto& place) {
           return place.first < shard_count && results::height_at(place.second) > records[place.first].head.height;
         });
}

/// A release with only level 1 ignores an exclusion of one segment. `peer` is null for this collector.
bool would_misread(const Peer* peer, const results::Query& query) {
  return peer != nullptr && peer->levels.newest < 2 &&
         std::ranges::any_of(query.exclusions, &results::Exclusion::names_a_segment);
}

/// For a collector that cannot learn the newest heads.
results::Omission newest_rows(const Agreement& agreement, ShardSet shards, const results::Query& query) {
  using enum results::Omission::Kind;
  const NetworkTimeline& timeline = *agreement.timeline();
  const auto is_known = [&](const std::string& site) { return timeline.sites().contains(config::id_of(site)); };
  results::Omission rows =
      omit_lanes(agreement.awaits_confirmers() ? starting : cut_off, timeline, lanes_of(timeline, shards), query);
  if (!query.src_site || !query.dst_site) {
    rows = {fmt::format("{}, and of {}", rows.text, results::unheard_sites), rows.kind};
  } else if (!is_known(*query.src_site) || !is_known(*query.dst_site)) {
    rows = {std::string(results::unheard_sites), rows.kind};
  }
  rows.text =
      fmt::format("the newest rows of {}: {} {}", rows.text, agreement.self(),
                  rows.kind == starting ? results::has_just_started : "reaches neither etcd nor every other collector");
  return rows;
}

}  // namespace

struct Gatherer::Gathering {
  results::Query query;
  std::function<void(results::Answer)> done;
  Nanos deadline{};
  bool stored_only = false;
  bool is_hedge = false;  ///< It races a slow replica, and counts only if it reaches all of its shards.
  std::map<std::string, ShardSet> tried;
  ShardSet retried = 0;  ///< Every replica has declined once, and they are now asked as a last resort.
  ShardSet unreached = 0;
  size_t outstanding = 0;
  std::vector<results::Answer> parts;
  std::vector<SharedBytes> packed_parts;
  results::Omissions unavailable;
  ProgressPtr survey;  ///< Set if it is one. It then has no deadline and no hedge, since a stalled replica declines.
  std::pair<double, double> shares{0, 1};  ///< Of its progress, before and after this gathering.
  ShardSet surveyed = 0;
  ShardSet read = 0;
};

Gatherer::Gatherer(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, Answerer& answerer)
    : loop_(loop),
      agreement_(agreement),
      peers_(peers),
      answerer_(answerer),
      surveyor_(loop, scheduler, agreement, answerer),
      begin_(loop, 2ms, [this] { begin_round(); }) {
  peers.on_echo.listen([this] { check_echoes(); });
  peers.serve<ShardQuery>([this](ShardQuery request, Peers::Respond<ShardQuery> respond) {
    const auto reply = [respond = std::move(respond)](Answerer::Found found) {
      respond({std::move(found.packed), found.declined, found.unread});
    };
    answer_here(std::move(request), reply, true);
  });
}

void Gatherer::confirm(std::function<void(bool)> done) {
  next_round_.push_back(std::move(done));
  begin_.request();
}

void Gatherer::begin_round() {
  if (!this_round_.empty() || next_round_.empty()) return;
  this_round_ = std::exchange(next_round_, {});
  const bool all_can_tell =
      agreement_.synced() && blocks_in(agreement_.records()) >= agreement_.witnessed_blocks() &&
      agreement_.charter().seat(agreement_.self()) != nullptr &&
      std::ranges::all_of(peers_.all(), [](const Peer* peer) { return peer->reachable && peer->condition.synced; });
  if (!all_can_tell) return ask_registry();
  sounded_at_ = peers_.sound();
  fall_back_ = loop_.after(echo_patience, [this] { ask_registry(); });
  check_echoes();
}

void Gatherer::check_echoes() {
  const auto has_echoed = [&](const Peer* peer) {
    return peer->heard_through >= *sounded_at_ && peer->condition.synced;
  };
  if (sounded_at_ && std::ranges::all_of(peers_.all(), has_echoed)) end_round(round_, true);
}

void Gatherer::ask_registry() {
  agreement_.refresh([this, round = round_](const Result<>& current) {
    if (current || !sounded_at_ || round != round_) return end_round(round, current.has_value());
    fall_back_ = loop_.after(10 * echo_patience, [this, round] { end_round(round, false); });
  });
}

void Gatherer::end_round(uint64_t round, bool confirmed) {
  if (round != round_) return;
  ++round_;
  confirmed_until_ = confirmed ? loop_.steady_now() + follower_trust : Nanos::min();
  sounded_at_.reset();
  fall_back_ = nullptr;
  for (const auto& done : std::exchange(this_round_, {})) done(confirmed);
  if (!next_round_.empty()) begin_.request();
}

ShardSet Gatherer::shards_of(const results::Query& query) const {
  ShardSet shards = 0;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    // Rows outlast the versions of the network file that had their sites.
    if (!agreement_.timeline()->lanes(shard).empty() || agreement_.records()[shard].head.height > 0)
      shards |= only(shard);
  }
  if (!query.src_site || !query.dst_site) return shards;
  return shards & shard_between(config::id_of(*query.src_site), config::id_of(*query.dst_site));
}

void Gatherer::answer_here(ShardQuery request, Answerer::Respond respond, bool for_peer) {
  request.survey != 0 ? surveyor_.answer(std::move(request), std::move(respond), for_peer)
                      : answerer_.answer(std::move(request), std::move(respond), for_peer);
}

std::optional<Second> Gatherer::end_of_fuller_page(const results::Query& query, const results::Answer& page) const {
  const auto rows = std::ssize(page.rows);
  if (page.next.empty() || rows >= std::min<int64_t>((query.limit + 1) / 2, fewest_rows_of_a_full_page))
    return std::nullopt;
  // One lane has one thread in any case.
  if (const auto directions = directions_of_flows(*agreement_.timeline(), query); directions && directions->size() <= 2)
    return std::nullopt;
  const auto start = results::resume_position(query);
  const auto reached = results::resume_position({.cursor = page.next});
  if (!start || !reached) return std::nullopt;
  const Second steps = std::max<Second>((reached->time - std::max(start->time, query.start)) / query.step, 1);
  return reached->time +
         steps * query.step * (rows == 0 ? most_pages_in_one : std::min(query.limit / rows - 1, most_pages_in_one));
}

void Gatherer::query(results::Query query, std::function<void(results::Answer)> done, ProgressPtr progress) {
  if (!progress) progress = std::make_shared<Progress>();
  if (is_survey(query)) return gather(std::move(query), std::move(done), std::move(progress));
  const bool may_be_sparse = (!query.flows.empty() || !query.dscps.empty()) && !query.after && query.step != 0 &&
                             query.order == results::Order::time && !(query.src_site && query.dst_site);
  if (!may_be_sparse) return gather(std::move(query), std::move(done), nullptr);
  // A search for rare flows is read again as a survey, of as much time as should fill the page.
  const auto fill = [this, query, progress, done = std::move(done)](results::Answer page) {
    const std::optional<Second> end = end_of_fuller_page(query, page);
    if (!end) return done(std::move(page));
    results::Query fuller = query;
    fuller.end = std::min(*end, query.end);
    const auto lead_on = [done, end, is_last = *end >= query.end](results::Answer all) {
      if (all.next.empty() && !is_last) all.next = results::cursor_at({.time = *end});
      done(std::move(all));
    };
    gather(std::move(fuller), lead_on, progress);
  };
  gather(std::move(query), fill, nullptr);
}

void Gatherer::gather(results::Query query, std::function<void(results::Answer)> done, ProgressPtr survey) {
  const auto gathering =
      std::make_shared<Gathering>(Gathering{std::move(query), std::move(done), loop_.steady_now() + answer_limit});
  gathering->survey = std::move(survey);
  // A follower of the chains gets later blocks next time, so it need only learn when this collector is cut off.
  const results::Query& asked = gathering->query;
  if (asked.after && !asked.after->empty() && !asked.evidence && loop_.steady_now() < confirmed_until_ &&
      !is_beyond_a_head(asked, agreement_.records()))
    return begin(gathering, shards_of(asked));
  confirm([this, gathering](bool confirmed) {
    const ShardSet shards = shards_of(gathering->query);
    if (confirmed && is_beyond_a_head(gathering->query, agreement_.records()))
      gathering->unavailable.push_back(results::foreign_cursor());
    if (!confirmed) {
      gathering->unavailable.push_back(newest_rows(agreement_, shards, gathering->query));
      // The majority may have gone on without us, and made final what is provisional here.
      // Even a majority may not know the newest blocks, and a sum without them could take a loss back.
      const auto reached = std::ranges::count_if(peers_.all(), &Peer::reachable);
      if (2 * static_cast<size_t>(reached) < peers_.all().size() || gathering->query.step != 1) {
        if (gathering->query.state == results::State::provisional) return finish(gathering);
        gathering->query.state = results::State::final;
      }
      // What is undecided here may be lost in those blocks, unless it is still in its loss wait.
      const Second waiting_from = (peers_.wall_now() - agreement_.timeline()->newest()->loss_wait) / 1s - 1;
      gathering->done = [waiting_from, done = std::move(gathering->done)](results::Answer answer) {
        std::erase_if(answer.rows, [&](const results::Row& row) {
          return (row.pending > 0 || !row.waiting_for.empty()) && row.time <= waiting_from;
        });
        done(std::move(answer));
      };
    }
    begin(gathering, shards);
  });
}

/// Any replica can answer for final seconds, and the one here saves the others' work on rows that the page has no room
/// for.
void Gatherer::begin(const GatheringPtr& gathering, ShardSet shards) {
  results::Query& query = gathering->query;
  // Not for a follower, whose place must move on in every shard.
  if (!query.after && !query.directions) query.directions = directions_of_flows(*agreement_.timeline(), query);
  if (query.directions) {
    ShardSet needed = 0;
    for (const auto& [src_site, dst_site] : *query.directions) needed |= shard_between(src_site, dst_site);
    shards &= needed;
  }
  gathering->stored_only = query.after || query.state == results::State::final;
  const bool ranks_flows = !query.after && query.kind == results::RowKind::flow && query.order != results::Order::time;
  if (ranks_flows && std::popcount(shards) > 1) return scout(gathering, shards);
  if (gathering->stored_only || query.step != 1 || query.order != results::Order::time) return ask(gathering, shards);
  const Second start = std::max(query.start, results::resume_position(query).value_or(results::Position{}).time);
  const Second final_end = answerer_.final_until(shards, start);
  gathering->stored_only = final_end >= query.end;
  if (gathering->stored_only || final_end == start || query.cursor.empty()) return ask(gathering, shards);

  // A reader who is paging will probably fill this page too before the final seconds end.
  const auto trial = std::make_shared<Gathering>(*gathering);
  trial->query.end = final_end;
  trial->stored_only = true;
  trial->done = [this, gathering, shards](results::Answer answer) {
    answer.next.empty() ? ask(gathering, shards) : gathering->done(std::move(answer));
  };
  ask(trial, shards);
}

/// Otherwise each collector would read the rows of its own worst flows, and most of those would be thrown away.
void Gatherer::scout(const GatheringPtr& gathering, ShardSet shards) {
  const auto scouting = std::make_shared<Gathering>(*gathering);
  scouting->query.scouts = true;
  scouting->shares.second = gathering->shares.first = scouting_share;
  scouting->done = [this, gathering, shards](results::Answer scouted) {
    if (has_any(scouted.unavailable, {results::Omission::Kind::unfinished})) return gathering->done(std::move(scouted));
    // Rows with nothing to rank them by fill a list that would be short.
    if (scouted.leaders.size() < gathering->query.limit) return ask(gathering, shards);
    const auto reading = std::make_shared<Gathering>(*gathering);
    ShardSet needed = 0;
    for (auto& [score, position] : scouted.leaders) {
      needed |= shard_between(config::id_of(position.src_site), config::id_of(position.dst_site));
      reading->query.leaders.push_back(std::move(position));
    }
    reading->unavailable = std::move(scouted.unavailable);
    reading->done = [this, gathering, shards](results::Answer answer) {
      // A provisional row may have gone since.
      const bool is_short = answer.rows.size() < gathering->query.limit && answer.unavailable.empty();
      is_short ? ask(gathering, shards) : gathering->done(std::move(answer));
    };
    ask(reading, needed);
  };
  ask(scouting, shards);
}

/// Best first. Of two that act, the later in the order of preference has stepped in for a reason.
std::vector<std::string> Gatherer::respondents(Shard shard, bool final_only) const {
  std::vector<std::pair<int, std::string>> ranked;
  int place = 0;
  for (const std::string& name : agreement_.records()[shard].placement.replicas) {
    const Peer* peer = peers_.find(name);
    const bool self = name == agreement_.self();
    if (!self && (peer == nullptr || !peer->reachable)) continue;
    const Condition& condition = self ? peers_.condition() : peer->condition;
    const bool able = has(condition.able, shard);
    const bool acting = has(condition.acting, shard);
    ranked.emplace_back(final_only && self && (able || has(condition.whole, shard)) ? 100
                        : acting ? (condition.commits ? 50 : 40) + ++place
                        : able   ? 10
                                 : 0,
                        name);
  }
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& entry) { return entry.first; });
  std::vector<std::string> names;
  names.reserve(ranked.size());
  for (auto& [rank, name] : ranked) names.push_back(std::move(name));
  return names;
}

/// A replica whose disk hangs neither answers nor declines, so the others are asked too while there is still time.
Answerer::Respond Gatherer::await(const GatheringPtr& gathering, ShardSet shards, Nanos left) {
  const auto is_over = std::make_shared<bool>(false);
  const auto take_first = [this, gathering, shards, is_over](Answerer::Found found) {
    if (std::exchange(*is_over, true)) return;
    take(gathering, shards, std::move(found));
  };
  const auto hedge = std::make_shared<Timer>(loop_.after(left * 3 / 8, [this, gathering, shards, take_first] {
    // If all replicas are slow, asking more of them would only keep them so. A quick answer shows that they are not.
    const Nanos began = loop_.steady_now();
    if (began < next_hedge_at_) return;
    next_hedge_at_ = began + hedge_pause;
    const auto done = [this, began, take_first](results::Answer answer) {
      if (loop_.steady_now() - began < quick_answer) next_hedge_at_ = began;
      take_first({std::move(answer)});
    };
    ask(std::make_shared<Gathering>(
            Gathering{gathering->query, done, gathering->deadline, gathering->stored_only, true, gathering->tried}),
        shards);
  }));
  return [hedge, take_first](Answerer::Found found) {
    *hedge = nullptr;
    take_first(std::move(found));
  };
}

void Gatherer::ask(const GatheringPtr& gathering, ShardSet shards) {
  const Nanos left = gathering->deadline - loop_.steady_now();
  std::map<std::pair<std::string, bool>, ShardSet> asked;
  for (const Shard shard : each(shards)) {
    // Those that act share the shards evenly, so a survey goes to them.
    const bool is_spread = gathering->survey && std::popcount(shards) > 1;
    std::vector<std::string> names = respondents(shard, gathering->stored_only && !is_spread);
    std::erase_if(names, [&](const std::string& name) { return would_misread(peers_.find(name), gathering->query); });
    auto next =
        std::ranges::find_if(names, [&](const std::string& name) { return !has(gathering->tried[name], shard); });
    if (next == names.end() && !has(gathering->retried, shard) && !gathering->is_hedge) {
      gathering->retried |= only(shard);
      for (auto& [name, tried] : gathering->tried) tried &= ~only(shard);
      next = names.begin();
    }
    if (next == names.end() || (left <= 0ns && !gathering->survey)) {
      gathering->unreached |= only(shard);
      continue;
    }
    gathering->tried[*next] |= only(shard);
    asked[{*next, has(gathering->retried, shard)}] |= only(shard);
  }
  gathering->outstanding += asked.size();
  if (gathering->outstanding == 0) return finish(gathering);
  for (const auto& [respondent, some] : asked) {
    ShardQuery request{gathering->query, some, respondent.second, gathering->stored_only};
    if (gathering->survey) {
      request.survey = loop_.random() | 1;
      follow_survey(gathering, respondent.first, std::move(request));
    } else {
      call(respondent.first, std::move(request), left, await(gathering, some, left));
    }
  }
}

void Gatherer::call(const std::string& replica, ShardQuery request, Nanos limit, Answerer::Respond respond) {
  Peer* peer = peers_.find(replica);
  if (peer == nullptr) return answer_here(std::move(request), std::move(respond), false);
  const ShardSet shards = request.shards;
  peers_.call(*peer, std::move(request), limit,
              [respond = std::move(respond), shards](std::optional<ShardQuery::Reply> reply) {
                if (!reply) return respond({.declined = shards});
                respond({.packed = std::move(reply->answer), .declined = reply->declined, .unread = reply->unread});
              });
}

void Gatherer::follow_survey(const GatheringPtr& gathering, const std::string& replica, ShardQuery request) {
  gathering->surveyed |= request.shards;
  call(replica, request, survey_call_limit, [this, gathering, replica, request](Answerer::Found found) {
    gathering->read |= request.shards & ~found.unread.value_or(found.declined);
    const auto [from, to] = gathering->shares;
    gathering->survey->share = from + (to - from) * std::popcount(gathering->read) / std::popcount(gathering->surveyed);
    if (!found.unread) return take(gathering, request.shards, std::move(found));
    if (!gathering->survey->is_dropped) return follow_survey(gathering, replica, request);
    call(replica, {.survey = request.survey}, survey_call_limit, [](const Answerer::Found&) {});
    take(gathering, request.shards, {{.unavailable = {dropped_reading()}}});
  });
}

void Gatherer::take(const GatheringPtr& gathering, ShardSet shards, Answerer::Found found) {
  --gathering->outstanding;
  if (found.declined != shards && found.packed.empty()) gathering->parts.push_back(std::move(found.answer));
  if (found.declined != shards && !found.packed.empty()) gathering->packed_parts.push_back(std::move(found.packed));
  ask(gathering, found.declined & shards);
}

void Gatherer::finish(const GatheringPtr& gathering) {
  if (gathering->unreached != 0) {
    if (gathering->is_hedge) return;
    const NetworkTimeline& timeline = *agreement_.timeline();
    gathering->unavailable.push_back(omit_lanes(results::Omission::Kind::unreachable, timeline,
                                                lanes_of(timeline, gathering->unreached), gathering->query));
    gathering->unavailable.back().text += ": no collector in reach can answer";
  }
  const auto deliver = [gathering](results::Answer answer) {
    add_omissions(answer.unavailable, std::move(gathering->unavailable));
    gathering->done(std::move(answer));
  };
  if (gathering->parts.size() == 1 && gathering->packed_parts.empty()) return deliver(std::move(gathering->parts[0]));
  const auto merge = [gathering] {
    for (const SharedBytes& packed : std::exchange(gathering->packed_parts, {})) {
      auto part = unpack<results::Answer>(answer_format, packed);
      gathering->parts.push_back(part ? std::move(*part) : results::Answer{.unavailable = {{part.error().message}}});
    }
    return results::merge(gathering->query, std::move(gathering->parts));
  };
  loop_.compute(Pool::read, merge, deliver);
}

}  // namespace sojourn::cluster
