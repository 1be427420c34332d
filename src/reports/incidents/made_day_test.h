// A made-up day of a network's path rows, with incidents planted in it, and the score of those that are found.
//
// It draws each second's counts and median delay, and no packets, since a day at the reference load has 10^11 samples.
// From there on it is the product: traces are stored hour by hour, read back, searched and grouped.
#pragma once

#include <fmt/format.h>

#include <random>

#include "reports/incidents/incident.h"
#include "reports/incidents/unjudged.h"
#include "results/episodes/find.h"

namespace sojourn::reports {

/// A history is never empty.
inline config::History blank_history() { return {{0, std::make_shared<config::Network>()}}; }

struct DayShape {
  int sites = 40;
  Second seconds = 86'400;
  double samples_per_path = 320;  ///< A second, on average. Paths' rates are log-normal around it.
  double background_loss = 0.001;
  Second planted_every = 600;  ///< 0 for none.
  uint64_t seed = 1;
  Second known_seconds = INT32_MAX;  ///< The rest of the day is drawn, but not yet recorded.
};

struct DayScore {
  struct Tally {
    int planted = 0;
    int found = 0;  ///< Of the right kind, carrier and place, and within 2 s at both ends.
    int seen = 0;   ///< The same at any time that overlaps.
  };
  std::map<std::string, Tally> by_kind;
  int repeats = 0;  ///< Further incidents during a planted one.
  int invented = 0;
  double bytes_per_hour = 0;  ///< Of one path's trace.
  std::vector<std::string> misses;
  std::vector<std::string> unnamed_misses;  ///< Those that hit no path which the list names as unjudged.
  std::vector<Incident> incidents;
};

class MadeDay {
 public:
  static constexpr Second midnight = 1'767'225'600;

  explicit MadeDay(DayShape shape) : shape_(shape), random_(shape.seed) {
    for (Second time = 300; shape.planted_every > 0 && time + shape.planted_every < shape.seconds;
         time += shape.planted_every)
      plant(midnight + time + pick(60));
  }

  DayScore score() && {
    for (int src = 0; src < shape_.sites; ++src) {
      for (int dst = 0; dst < shape_.sites; ++dst) {
        if (src != dst) play(src, dst);
      }
    }
    const config::History history = blank_history();
    unjudged_ = unjudged_paths(sums_, {}, *history.back().network);
    std::vector<bool> answered(planted_.size());
    std::vector<Incident> incidents = group_incidents(rows_, history);
    std::ranges::stable_sort(incidents, std::greater(), &Incident::sent);
    for (const Incident& incident : incidents) judge(incident, answered);
    for (size_t index = 0; index < planted_.size(); ++index) {
      if (!answered[index]) miss(planted_[index], "not seen");
    }
    score_.incidents = std::move(incidents);
    score_.bytes_per_hour /= 3.0 * shape_.sites * (shape_.sites - 1) * static_cast<double>(shape_.seconds) / 3600;
    return score_;
  }

 private:
  static constexpr std::array<const char*, 2> carriers{"Blue", "Red"};
  enum Scope : uint8_t { one_path, out_of_a_site, at_a_site, everywhere };

  struct Planted {
    Trouble kind = Trouble::loss;
    std::string name;
    Second start = 0;
    Second end = 0;
    Scope scope = at_a_site;
    int site = 0;
    int other_site = 0;
    int carrier = 0;
    double size = 0;  ///< The share lost, or the delay added in microseconds.
    bool slow = false;

    [[nodiscard]] bool hits(int src, int dst, int over) const {
      const std::array in_scope{src == site && dst == other_site, src == site, src == site || dst == site, true};
      return over == carrier && in_scope.at(scope);
    }
  };

  struct Path {
    results::Trace hour;
    uint64_t lost_in_hour = 0;
    uint64_t sent = 0;
    results::Trace trace;
    results::Timeline timeline;
  };
  struct Seen {
    results::Timeline::Fates fates;
    std::optional<double> median_us;
    bool degraded = false;
    std::string blind;
  };

  static std::string site_name(int site) { return fmt::format("s{}", site); }
  static std::string probe_name(int site, int carrier) { return fmt::format("s{}-h{}", site, carrier); }
  int pick(int count) { return static_cast<int>(random_() % count); }
  double between(double low, double high) {
    return low * std::pow(high / low, std::generate_canonical<double, 32>(random_));
  }

  void plant(Second start) {
    constexpr std::array kinds{Trouble::outage,    Trouble::loss,      Trouble::delay,
                               Trouble::blind_tap, Trouble::bad_clock, Trouble::delay};
    const size_t turn = planted_.size() % kinds.size();
    Planted one{
        .kind = kinds.at(turn), .start = start, .site = pick(shape_.sites), .carrier = pick(2), .slow = turn == 5};
    one.end = start + static_cast<Second>(one.slow ? between(120, 400) : between(5, 120));
    one.other_site = (one.site + 1 + pick(shape_.sites - 1)) % shape_.sites;
    if (one.kind <= Trouble::delay)
      one.scope = std::array{one_path, out_of_a_site, at_a_site, at_a_site, everywhere}.at(pick(5));
    one.size = one.kind == Trouble::delay ? between(10'000, 200'000) : between(0.02, 0.4);
    one.name = fmt::format("{}{}{}", one.slow ? "slow " : "", trouble_names.at(static_cast<size_t>(one.kind)),
                           one.scope == one_path ? ", one path" : "");
    ++score_.by_kind[one.name].planted;
    planted_.push_back(one);
  }

  /// `trouble` may be null.
  Seen second_of(Second time, double rate, double base_us, double jitter_us, const Planted* trouble) {
    const Trouble kind = trouble != nullptr ? trouble->kind : Trouble::loss;
    const auto into = static_cast<uint64_t>(trouble != nullptr ? time - trouble->start : 0);
    // In an outage senders wait twice as long after each try.
    if (kind == Trouble::outage && into > 0) rate *= std::has_single_bit(into) ? 0.1 : 0;
    const double share = trouble == nullptr        ? 0
                         : kind == Trouble::outage ? 1
                         : kind == Trouble::loss   ? trouble->size
                                                   : 0;
    const double lost = std::min(share + shape_.background_loss, 1.0);
    Seen seen{{.delivered = draw(rate * (1 - lost)), .lost = draw(rate * lost)}, base_us};
    seen.fates.sent = seen.fates.delivered + seen.fates.lost;
    *seen.median_us += jitter_us * (0.7 + (std::exponential_distribution()(random_) - 1) /
                                              std::sqrt(1 + static_cast<double>(seen.fates.delivered) / 2));
    if (kind == Trouble::delay)
      *seen.median_us +=
          trouble->size *
          (trouble->slow ? static_cast<double>(into + 1) / static_cast<double>(trouble->end - trouble->start) : 1);
    seen.degraded = kind == Trouble::bad_clock;
    if (kind == Trouble::blind_tap)
      seen = {.fates = {.blind = true}, .blind = probe_name(trouble->site, trouble->carrier)};
    return seen;
  }

  uint64_t draw(double mean) {
    if (mean > 50) return std::llround(std::max(mean + std::sqrt(mean) * normal_(random_), 0.0));
    return mean > 0 ? std::poisson_distribution<uint64_t>(mean)(random_) : 0;
  }

  void record(Path& path, Second time, const Seen& seen) {
    const Second end = midnight + std::min(shape_.seconds, shape_.known_seconds);
    if (time >= end) return;
    path.sent += seen.fates.sent;
    path.timeline.add(time, seen.fates);
    path.lost_in_hour += seen.fates.lost;
    path.hour.add_counts(time, seen.fates.sent, seen.fates.lost);
    if (seen.fates.delivered > 0 && seen.median_us)
      path.hour.add_delay(time, std::llround(*seen.median_us), seen.degraded ? 900us : 50us);
    if (!seen.blind.empty()) path.hour.add_fault(time, Reason::capture_drops, seen.blind);
    if ((time + 1) % 3600 != 0 && time + 1 != end) return;
    ByteWriter out;
    path.hour.settle();
    path.hour.write(out, results::hour_of(time));
    path.hour.clear();
    path.trace.add_stored(out.view(), results::hour_of(time), 1, std::exchange(path.lost_in_hour, 0));
    score_.bytes_per_hour += static_cast<double>(out.view().size());
  }

  /// Both carriers' `wan`, and `end_to_end`.
  void play(int src, int dst) {
    constexpr double spread = 1.5;
    const double rate = shape_.samples_per_path * std::exp(spread * normal_(random_) - spread * spread / 2);
    const std::array base_us{between(5000, 300'000), between(5000, 300'000)};
    const double jitter_us = between(100, 3000);
    // One path in ten spreads its flows over two routes, so that its median flips.
    std::bernoulli_distribution detour(pick(10) == 0 ? between(0.001, 0.7) : 0);
    std::array<Path, 3> paths;
    auto next = planted_.begin();
    for (Second time = midnight; time < midnight + shape_.seconds; ++time) {
      if (next != planted_.end() && time >= next->end) ++next;
      const double swing = std::sin(static_cast<double>(time % 11 + src) * 0.571);
      std::array<Seen, 2> seen;
      for (int carrier = 0; carrier < 2; ++carrier) {
        const bool hit = next != planted_.end() && time >= next->start && next->hits(src, dst, carrier);
        seen.at(carrier) =
            second_of(time, rate * (1 + swing / 4), base_us.at(carrier) + 500 * swing + (detour(random_) ? 15'000 : 0),
                      jitter_us, hit ? &*next : nullptr);
        record(paths.at(carrier), time, seen.at(carrier));
      }
      const auto& [blue, red] = seen;
      record(paths[2], time,
             {{blue.fates.sent + red.fates.sent, blue.fates.delivered + red.fates.delivered,
               blue.fates.lost + red.fates.lost}});
    }
    for (int index = 0; Path & path : paths) {
      results::Row row{.src_site = site_name(src),
                       .dst_site = site_name(dst),
                       .from = probe_name(src, index),
                       .to = {probe_name(dst, index)}};
      row.segment = index < 2 ? results::Segment::wan : results::Segment::end_to_end;
      if (index < 2) row.carrier = carriers.at(index);
      row.active_seconds = static_cast<uint32_t>(std::min(shape_.seconds, shape_.known_seconds));
      sums_.push_back(row);
      sums_.back().delivered = path.sent;
      ++index;
      path.trace.settle();
      row.episodes = results::find_episodes(path.trace, path.timeline);
      if (!row.episodes.empty()) rows_.push_back(std::move(row));
    }
  }

  static std::string describe(const Planted& one) {
    return fmt::format("{} of {:.3g} at s{}, scope {}, {} to {}", one.name, one.size, one.site, int{one.scope},
                       one.start - midnight, one.end - midnight);
  }

  static bool is_in_place(const Incident& incident, const Planted& one) {
    if (one.kind > Trouble::delay) return incident.probes == std::vector{probe_name(one.site, one.carrier)};
    const PathHit& worst = incident.paths.front();
    const std::array right{worst.src_site == site_name(one.site) && worst.dst_site == site_name(one.other_site),
                           worst.src_site == site_name(one.site),
                           worst.src_site == site_name(one.site) || worst.dst_site == site_name(one.site), true};
    return incident.carrier == carriers.at(one.carrier) && right.at(one.scope);
  }

  void miss(const Planted& one, const std::string& how) {
    score_.misses.push_back(fmt::format("{}: {}", describe(one), how));
    const auto is_hit = [&](const UnjudgedPath& path) {
      return one.hits(std::stoi(path.src_site.substr(1)), std::stoi(path.dst_site.substr(1)), one.carrier);
    };
    if (std::ranges::none_of(unjudged_, is_hit)) score_.unnamed_misses.push_back(score_.misses.back());
  }

  void judge(const Incident& incident, std::vector<bool>& answered) {
    const auto one = std::ranges::find_if(
        planted_, [&](const Planted& any) { return incident.start < any.end + 5 && any.start < incident.end + 5; });
    const std::string text =
        fmt::format("{}, {} to {}", summary_of(incident), incident.start - midnight, incident.end - midnight);
    if (one == planted_.end() || answered[one - planted_.begin()] || incident.kind != one->kind ||
        !is_in_place(incident, *one)) {
      ++(one == planted_.end() ? score_.invented : score_.repeats);
      return one == planted_.end() ? score_.misses.push_back("invented: " + text) : miss(*one, "also " + text);
    }
    answered[one - planted_.begin()] = true;
    DayScore::Tally& tally = score_.by_kind[one->name];
    ++tally.seen;
    // A slow queue has no first second that could be told, so its start counts if it had not yet added 12 ms.
    const Second latest_start =
        one->start + 2 +
        (one->slow ? std::llround(12'000 / one->size * static_cast<double>(one->end - one->start)) : 0);
    if (incident.start >= one->start - 2 && incident.start <= latest_start && std::abs(incident.end - one->end) <= 2) {
      ++tally.found;
    } else {
      miss(*one, "timed as " + text);
    }
  }

  DayShape shape_;
  std::mt19937_64 random_;
  std::normal_distribution<> normal_;
  std::vector<Planted> planted_;
  std::vector<results::Row> rows_;
  std::vector<results::Row> sums_;
  std::vector<UnjudgedPath> unjudged_;
  DayScore score_;
};

}  // namespace sojourn::reports
