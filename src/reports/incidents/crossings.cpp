#include "reports/incidents/crossings.h"

#include <algorithm>
#include <map>
#include <set>

#include "match/carriers.h"
#include "reports/incidents/likeness.h"
#include "reports/incidents/spates.h"

namespace sojourn::reports {
namespace {

struct Doubt {
  size_t row = 0;
  results::Episode episode;
  Second unit = 60;
};

/// One cause gives many paths an episode in the same minutes, and one query serves them all.
using Doubts = std::map<std::pair<SlotRange, results::Segment>, std::vector<Doubt>>;

/// Whether the far site had a hand-off on the row's own carrier.
bool could_have_kept_to_one(const results::Row& row, Second time, const config::History& history) {
  const auto [own, others] = match::carriers_of(network_at(time, history), row.segment, row.from, row.dst_site, {});
  return own == row.carrier && others.empty();
}

/// Only a query for episodes sums the final seconds of a time that is not all final.
results::Query query_for(const Doubts::value_type& doubts, const results::Answer& answer) {
  std::set<results::SitePair> directions;
  for (const Doubt& doubt : doubts.second) {
    const results::Row& row = answer.rows[doubt.row];
    directions.emplace(config::id_of(row.src_site), config::id_of(row.dst_site));
  }
  const auto& [minutes, segment] = doubts.first;
  return {.start = minutes.begin,
          .end = minutes.end,
          .step = 0,
          .segment = segment,
          .state = results::State::final,
          .limit = results::no_limit,
          .directions = std::vector(directions.begin(), directions.end()),
          .by_carrier = true,
          .episodes = true};
}

struct Looking {
  results::Answer answer;
  Doubts doubts;
  Errand errand;
  Source::Answered done;
  bool is_short = false;
  size_t looks = 0;
};

/// The way of a path in the minutes around an episode. `sum` covers those, and may be of whole hours.
results::Trace::Way way_around(const Doubt& doubt, const results::Row& sum) {
  using enum results::Trace::Way;
  // Below level 2, another collector's rows come without their minutes.
  if (sum.ways.value.empty()) {
    if (sum.other_carriers.empty()) return sum.delivered > 0 ? own_carrier : nothing_arrived;
    return doubt.unit > 60 ? unrecorded : other_carriers;
  }
  const SlotRange around = time_around({doubt.episode.start, doubt.episode.end}, 60);
  results::Trace::Way all = nothing_arrived;
  for (const auto& [time, way] : sum.ways.value) all = around.contains(time) ? std::max(all, way) : all;
  return all;
}

void settle(const Doubt& doubt, const results::Answer& then, Looking& looking) {
  results::Row& row = looking.answer.rows[doubt.row];
  const auto sum = std::ranges::find_if(then.rows, [&](const results::Row& one) {
    return one.from == row.from && one.dst_site == row.dst_site && one.src_site == row.src_site &&
           one.carrier == row.carrier;
  });
  if (sum == then.rows.end() && doubt.unit == 60 && !then.expired.minutes.empty()) {
    looking.doubts[{time_around({doubt.episode.start, doubt.episode.end}, 3600), row.segment}].push_back(
        {doubt.row, doubt.episode, 3600});
  } else if (sum == then.rows.end()) {
    looking.is_short |= lacks_rows(then.unavailable);
  } else if (const auto way = way_around(doubt, *sum); way == results::Trace::Way::own_carrier) {
    std::erase(row.episodes, doubt.episode);
    looking.answer.rows.emplace_back(*sum).episodes = {doubt.episode};
    looking.answer.rows.back().other_carriers.clear();
  } else {
    looking.is_short |= way == results::Trace::Way::unrecorded;
  }
}

void look_on(Source& cluster, const std::shared_ptr<Looking>& looking) {
  if (looking->doubts.empty() || !looking->errand.is_wanted()) {
    if (looking->is_short || !looking->doubts.empty()) {
      looking->answer.unavailable.push_back(
          {"the carrier of some incidents on paths that crossed two: the minutes around them were gone or out of reach",
           results::Omission::Kind::unattributed});
    }
    return looking->done(std::move(looking->answer));
  }
  const results::Query query = query_for(*looking->doubts.begin(), looking->answer);
  const std::vector<Doubt> doubts = std::move(looking->doubts.extract(looking->doubts.begin()).mapped());
  const auto looks = static_cast<double>(looking->looks++);
  const double share = looks / (looks + 1 + static_cast<double>(looking->doubts.size()));
  cluster.query_all_pages(query, looking->errand.part(share, share),
                          [&cluster, looking, doubts](const results::Answer& then) {
                            for (const Doubt& doubt : doubts) settle(doubt, then, *looking);
                            look_on(cluster, looking);
                          });
}

}  // namespace

SlotRange time_around(SlotRange seconds, Second unit) {
  return {std::max<Second>(seconds.begin - results::longest_silence, 0) / unit * unit,
          (seconds.end + results::longest_silence + unit - 1) / unit * unit};
}

void narrow_crossings(Source& cluster, const config::History& history, results::Answer answer, const Errand& errand,
                      Source::Answered done) {
  Doubts doubts;
  for (size_t index = 0; index < answer.rows.size(); ++index) {
    const results::Row& row = answer.rows[index];
    if (row.other_carriers.empty()) continue;
    for (const results::Episode& episode : row.episodes) {
      if (Item{&row, &episode}.is_faint()) continue;
      if (episode.trouble <= results::Trouble::delay && could_have_kept_to_one(row, episode.start, history))
        doubts[{time_around({episode.start, episode.end}, 60), row.segment}].push_back({index, episode});
    }
  }
  look_on(cluster, std::make_shared<Looking>(Looking{std::move(answer), std::move(doubts), errand, std::move(done)}));
}

}  // namespace sojourn::reports
