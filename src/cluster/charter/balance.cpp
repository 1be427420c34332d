#include "cluster/charter/balance.h"

#include <algorithm>

#include "cluster/charter/quorum.h"
#include "cluster/charter/trios.h"

namespace sojourn::cluster {
namespace {

/// Copying more shards at once would take the disks and links from live input.
constexpr size_t most_moves_at_once = 12;

class Planner {
 public:
  Planner(const ShardRecords& records, std::span<const Candidate> candidates)
      : records_(records), trios_(find_trios(records, candidates)) {
    for (const Candidate& candidate : candidates) {
      loads_[candidate.name].candidate = candidate;
      staying_ += candidate.leaving ? 0 : 1;
    }
    for (const ShardRecord& record : records) count(record.placement.replicas, 1);
  }

  std::map<Shard, Placement> plan() {
    for (Shard shard = 0; shard < shard_count; ++shard) {
      second_the_survivor(shard);
      if (!moves_.contains(shard)) replace_the_gone(shard);
      if (!moves_.contains(shard)) replace_one_of_two_down(shard);
      if (!moves_.contains(shard)) hasten_spreading(shard);
    }
    if (!moves_.empty()) return std::move(moves_);
    size_t moving = 0;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      const auto& replicas = records_[shard].placement.replicas;
      moving += std::ranges::any_of(replicas,
                                    [&](const auto& name) { return of(name).takes_copies() && !settled(name, shard); })
                    ? 1
                    : 0;
    }
    const auto share_out = trios_.empty() ? &Planner::even_out_copies : &Planner::join_trio;
    for (const auto step : {&Planner::mend, &Planner::spread_out, share_out, &Planner::even_out_proposers}) {
      for (Shard shard = 0; shard < shard_count && moving + moves_.size() < most_moves_at_once; ++shard) {
        const Placement& now = records_[shard].placement;
        Replicas next = now.replicas;
        if (moves_.contains(shard) || next.empty()) continue;
        (this->*step)(next);
        if (next != now.replicas && is_safe(shard, next)) move(shard, std::move(next));
      }
      if (!moves_.empty()) break;
    }
    return std::move(moves_);
  }

 private:
  using Replicas = std::vector<std::string>;
  struct Load {
    Candidate candidate{.leaving = true};
    int copies = 0;
    int proposing = 0;
  };

  const Candidate& of(const std::string& name) { return loads_[name].candidate; }
  bool settled(const std::string& name, Shard shard) { return of(name).reachable && has(of(name).settled, shard); }

  void count(const Replicas& replicas, int change) {
    for (const std::string& name : replicas) loads_[name].copies += change;
    if (!replicas.empty()) loads_[replicas.front()].proposing += change;
  }

  void move(Shard shard, Replicas next) {
    const Placement& now = records_[shard].placement;
    count(now.replicas, -1);
    count(next, 1);
    moves_[shard] = {now.version + 1, std::move(next)};
  }

  /// Nothing at all is saved while some shard has one replica in reach. A third gives up no copy, so it need not wait.
  void second_the_survivor(Shard shard) {
    Replicas replicas = records_[shard].placement.replicas;
    const auto is_lost = [this](const std::string& name) {
      return !of(name).reachable && (of(name).leaving || of(name).absent);
    };
    if (replicas.size() != Quorum::copies || std::ranges::count_if(replicas, is_lost) != 1) return;
    const auto newcomer = best_newcomer(replicas);
    if (!newcomer) return;
    replicas.push_back(*newcomer);
    move(shard, std::move(replicas));
  }

  /// Where two replicas are out of reach, those that stay can never all be settled. To put a newcomer in the place of
  /// one that is gone is no more than to start that one on an empty disk.
  void replace_the_gone(Shard shard) {
    Replicas replicas = records_[shard].placement.replicas;
    const auto gone = std::ranges::find_if(replicas, [this](const auto& name) { return of(name).gone; });
    const auto in_reach = std::ranges::count_if(replicas, [this](const auto& name) { return of(name).reachable; });
    if (gone == replicas.end() || std::cmp_greater_equal(in_reach, Quorum::copies)) return;
    const auto newcomer = best_newcomer(replicas, *gone);
    if (!newcomer && replicas.size() <= staying_) return;
    replicas.erase(gone);
    if (newcomer) replicas.push_back(*newcomer);
    move(shard, std::move(replicas));
  }

  /// Every batch has a part for every shard, so one shard with two replicas down would stop them all. A newcomer takes
  /// the place of one. It is not intact until it has caught up with the other, which stays, and so has whatever only
  /// those two saved. The survivor must be settled, or a third failure would take that one's place too.
  void replace_one_of_two_down(Shard shard) {
    const Replicas& replicas = records_[shard].placement.replicas;
    const auto survivor = std::ranges::find_if(replicas, [&](const auto& name) { return settled(name, shard); });
    // Nobody waits for long to catch up with one that is leaving.
    const auto down =
        std::ranges::count_if(replicas, [this](const auto& name) { return of(name).is_down && !of(name).leaving; });
    const auto in_reach = std::ranges::count_if(loads_, [](const auto& one) { return one.second.candidate.reachable; });
    // The two sides of a cut would take the shard from each other.
    if (survivor == replicas.end() || std::cmp_less(down, Quorum::copies) || 2 * in_reach <= std::ssize(loads_)) return;
    for (const std::string& going : without(replicas, *survivor)) {
      const auto newcomer = stand_in_for(replicas, going);
      if (!newcomer) continue;
      Replicas next = without(replicas, going);
      const auto adds_one = [&](const std::string& name) {
        return name != *survivor && adds_a_zone(name, {*survivor});
      };
      if (!adds_one(*newcomer) && std::ranges::any_of(next, adds_one)) continue;
      next.push_back(*newcomer);
      return move(shard, std::move(next));
    }
  }

  /// A shard that has yet to spread over three zones cannot save without the replica that is alone in its zone, and
  /// then no shard can. It needs a copy in the third zone anyway, so that one takes the place at once.
  void hasten_spreading(Shard shard) {
    const Replicas& replicas = records_[shard].placement.replicas;
    Replicas next = replicas;
    const size_t away = std::erase_if(next, [this](const auto& name) { return !of(name).reachable; });
    if (away != 1 || next.size() != Quorum::copies || adds_a_zone(next.front(), {next.back()})) return;
    const auto newcomer = best_newcomer(replicas);
    if (!newcomer || !adds_a_zone(*newcomer, replicas)) return;
    next.push_back(*newcomer);
    if (is_safe(shard, next)) move(shard, std::move(next));
  }

  bool is_safe(Shard shard, const Replicas& next) {
    size_t stayers = 0;
    for (const std::string& name : records_[shard].placement.replicas) {
      if (std::ranges::count(next, name) == 0) continue;
      if (!settled(name, shard)) return false;
      ++stayers;
    }
    return stayers > 0;
  }

  static Replicas without(Replicas replicas, const std::string& name) {
    std::erase(replicas, name);
    return replicas;
  }

  bool adds_a_zone(const std::string& name, const Replicas& others) {
    const std::string& zone = of(name).zone;
    return zone.empty() || std::ranges::none_of(others, [&](const auto& other) { return of(other).zone == zone; });
  }

  /// The one to join `replicas`, or to take the place of `going` there: one that adds a zone, and then the lightest.
  std::optional<std::string> best_newcomer(const Replicas& replicas, const std::string& going = {}) {
    const Replicas stayers = without(replicas, going);
    const auto cost = [&](const std::string& name) {
      return std::pair(!adds_a_zone(name, stayers), loads_[name].copies);
    };
    std::optional<std::string> best;
    for (const auto& [name, load] : loads_) {
      if (load.candidate.leaving || !load.candidate.takes_copies() || std::ranges::count(replicas, name) > 0) continue;
      if (!best || cost(name) < cost(*best)) best = name;
    }
    return best;
  }

  /// How many zones the shard gains by that exchange: 1, 0 or -1.
  int zones_gained(const Replicas& replicas, const std::string& going, const std::string& newcomer) {
    const Replicas stayers = without(replicas, going);
    return (adds_a_zone(newcomer, stayers) ? 1 : 0) - (adds_a_zone(going, stayers) ? 1 : 0);
  }

  std::optional<std::string> stand_in_for(const Replicas& replicas, const std::string& going) {
    const auto newcomer = best_newcomer(replicas, going);
    return newcomer && zones_gained(replicas, going, *newcomer) >= 0 ? newcomer : std::nullopt;
  }

  /// Whether one that is out of reach, and may be starting, would keep the shard in as many zones.
  bool expects_a_stand_in(const Replicas& replicas, const std::string& going) {
    return std::ranges::any_of(loads_, [&](const auto& entry) {
      const Candidate& other = entry.second.candidate;
      return !other.leaving && (!other.absent || of(going).reachable) &&
             std::ranges::count(replicas, other.name) == 0 && zones_gained(replicas, going, other.name) >= 0;
    });
  }

  void mend(Replicas& replicas) {
    auto going =
        std::ranges::find_if(replicas, [&](const auto& name) { return of(name).leaving && !of(name).reachable; });
    const auto is_to_be_replaced = [&](const std::string& name) {
      return of(name).absent && !of(name).awaited && stand_in_for(replicas, name);
    };
    if (going == replicas.end()) going = std::ranges::find_if(replicas, is_to_be_replaced);
    if (going == replicas.end())
      going = std::ranges::find_if(replicas, [&](const auto& name) { return of(name).leaving; });
    const auto newcomer = best_newcomer(replicas, going != replicas.end() ? *going : "");
    if (going == replicas.end() || replicas.size() == 1) {
      if (newcomer && replicas.size() < replicas_per_shard) replicas.push_back(*newcomer);
    } else if (newcomer) {
      if (zones_gained(replicas, *going, *newcomer) < 0 && expects_a_stand_in(replicas, *going)) return;
      replicas.erase(going);
      replicas.push_back(*newcomer);
    } else if (replicas.size() > staying_) {
      replicas.erase(going);
    }
  }

  /// Replaces the heaviest replica whose stand-in `is_better`. One whose disk fails goes first, since no other can.
  void replace_heaviest(Replicas& replicas, const auto& is_better) {
    Replicas heaviest_first = replicas;
    std::ranges::stable_sort(heaviest_first, std::greater(),
                             [&](const auto& name) { return std::pair(of(name).disk_fails, loads_[name].copies); });
    for (const std::string& going : heaviest_first) {
      const auto newcomer = stand_in_for(replicas, going);
      if (!newcomer || replicas.size() < Quorum::copies || !is_better(going, *newcomer)) continue;
      std::erase(replicas, going);
      return replicas.push_back(*newcomer);
    }
  }

  void spread_out(Replicas& replicas) {
    replace_heaviest(replicas, [&](const std::string& going, const std::string& newcomer) {
      return zones_gained(replicas, going, newcomer) > 0;
    });
  }

  void even_out_copies(Replicas& replicas) {
    replace_heaviest(replicas, [this](const std::string& going, const std::string& newcomer) {
      return loads_[going].copies > loads_[newcomer].copies + 1;
    });
  }

  void join_trio(Replicas& replicas) {
    const auto leader = std::ranges::find_if(replicas, [this](const auto& name) { return trios_.contains(name); });
    for (const std::string& partner : trios_.at(*leader)) {
      if (std::ranges::count(replicas, partner) > 0 || of(partner).disk_fails) continue;
      std::erase_if(replicas, [&](const std::string& name) { return of(name).zone == of(partner).zone; });
      return replicas.push_back(partner);
    }
  }

  void even_out_proposers(Replicas& replicas) {
    const auto idlest =
        std::ranges::min_element(replicas, {}, [&](const auto& name) { return loads_[name].proposing; });
    if (loads_[replicas.front()].proposing > loads_[*idlest].proposing + 1) std::iter_swap(replicas.begin(), idlest);
  }

  const ShardRecords& records_;
  const Trios trios_;
  std::map<std::string, Load> loads_;
  size_t staying_ = 0;
  std::map<Shard, Placement> moves_;
};

}  // namespace

ShardRecords first_placement(std::span<const Seat> seats) {
  ShardRecords records;
  const size_t count = seats.size();
  if (count > replicas_per_shard && !std::ranges::all_of(seats, &std::string::empty, &Seat::zone))
    return deal_over_zones(seats);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    Placement& placement = records[shard].placement;
    placement = {1, {seats[shard % count].member.name}};
    for (size_t next = 0; next + 1 < std::min(count, replicas_per_shard); ++next) {
      placement.replicas.push_back(seats[(shard + 1 + (shard / count + next) % (count - 1)) % count].member.name);
    }
  }
  return records;
}

std::map<Shard, Placement> plan_moves(const ShardRecords& records, std::span<const Candidate> candidates) {
  return Planner(records, candidates).plan();
}

}  // namespace sojourn::cluster
