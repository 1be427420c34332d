#include "api/incidents/crossings.h"

#include <algorithm>

#include "api/incidents/spates.h"
#include "config/history.h"
#include "match/carriers.h"

namespace sojourn::api {
namespace {

/// Where most paths truly cross carriers, each episode would cost a query that changes nothing.
constexpr size_t most_looked_into = 100;

struct Doubt {
  size_t row = 0;
  results::Episode episode;
};

/// Whether the far site had a hand-off on the row's own carrier.
bool could_have_kept_to_one(const results::Row& row, Second time, const config::History& history) {
  const config::Network& network = *config::versions_during(history, time, time + 1).front().network;
  const auto [own, others] = match::carriers_of(network, row.segment, row.from, row.dst_site, {});
  return own == row.carrier && others.empty();
}

/// Nothing arrives in an outage to show the way, so it takes in the time around. Minutes outlast seconds. Only a
/// query for episodes sums the final seconds of a time that is not all final.
results::Query around(const results::Row& row, const results::Episode& episode) {
  return {.start = std::max<Second>(episode.start - results::longest_silence, 0) / 60 * 60,
          .end = (episode.end + results::longest_silence + 59) / 60 * 60,
          .step = 0,
          .src_site = row.src_site,
          .dst_site = row.dst_site,
          .segment = row.segment,
          .from = row.from,
          .state = results::State::final,
          .by_carrier = true,
          .episodes = true};
}

void look_into(ClusterReader& cluster, std::vector<Doubt> doubts, const std::shared_ptr<results::Answer>& answer,
               const ClusterReader::Answered& done) {
  if (doubts.empty()) return done(std::move(*answer));
  const Doubt doubt = std::move(doubts.back());
  doubts.pop_back();
  cluster.query(around(answer->rows[doubt.row], doubt.episode),
                [&cluster, doubt, doubts = std::move(doubts), answer, done](const results::Answer& then) mutable {
                  results::Row& row = answer->rows[doubt.row];
                  const auto sum = std::ranges::find(then.rows, row.carrier, &results::Row::carrier);
                  if (sum != then.rows.end() && sum->delivered > 0 && sum->other_carriers.empty()) {
                    std::erase(row.episodes, doubt.episode);
                    results::Row own = *sum;
                    own.episodes = {doubt.episode};
                    answer->rows.push_back(std::move(own));
                  }
                  look_into(cluster, std::move(doubts), answer, done);
                });
}

}  // namespace

void narrow_crossings(ClusterReader& cluster, const config::History& history, results::Answer answer,
                      ClusterReader::Answered done) {
  std::vector<Doubt> doubts;
  for (size_t index = 0; index < answer.rows.size(); ++index) {
    const results::Row& row = answer.rows[index];
    if (row.other_carriers.empty()) continue;
    for (const results::Episode& episode : row.episodes) {
      if (Item{&row, &episode}.is_faint()) continue;
      if (episode.trouble <= results::Trouble::delay && could_have_kept_to_one(row, episode.start, history))
        doubts.push_back({index, episode});
    }
  }
  std::ranges::stable_sort(doubts, std::greater(), [](const Doubt& doubt) { return doubt.episode.lost; });
  doubts.resize(std::min(doubts.size(), most_looked_into));
  look_into(cluster, std::move(doubts), std::make_shared<results::Answer>(std::move(answer)), done);
}

}  // namespace sojourn::api
