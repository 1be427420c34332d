#include "match/legs/copies.h"

#include <algorithm>
#include <ranges>

#include "match/fate/twins/habits.h"

namespace sojourn::match {
namespace {

using End = CopyStep::End;

/// Beyond these, the sightings are left to the rules for identical packets.
constexpr size_t most_visits = 16;
constexpr size_t most_tries = 2000;
constexpr uint8_t no_visit = UINT8_MAX;

/// One way to explain the sightings: each one's role, and the one before it on its copy's way.
struct Reading {
  std::array<Role, most_visits> roles{};
  std::array<uint8_t, most_visits> before{};
};

/// Tries every reading that the carriers, hop limits and times allow, and says only what the simplest all agree on.
class CopyTracer {
 public:
  CopyTracer(const Route& route, Time slack, const Burst& burst, NodeSet blind, bool are_clean)
      : route_(route),
        slack_(slack),
        visits_(burst.on_the_way),
        sent_(burst.sent.size()),
        blind_(blind),
        are_clean_(are_clean) {
    sort_by_hops(visits_);
    visits_.insert(visits_.begin(), burst.sent.begin(), burst.sent.end());
    first_arrival_ = visits_.size();
    visits_.insert(visits_.end(), burst.arrived.begin(), burst.arrived.end());
    reading_.roles.fill(Role::goes);
    reading_.before.fill(no_visit);
  }

  Copies run() {
    if (visits_.size() > most_visits || has_repeats()) return {};
    explain(sent_);
    const auto has_other_roles = [&](const Reading& one) { return one.roles != simplest_.front().roles; };
    if (simplest_.empty() || tries_ > most_tries || std::ranges::any_of(simplest_, has_other_roles)) return {};
    for (size_t index = 0; index < visits_.size(); ++index) visits_[index].role = simplest_.front().roles[index];
    Copies copies{.are_apart = are_clean_ && are_apart(simplest_.front()), .are_clean = are_clean_};
    for (size_t index = 0; index < first_arrival_; ++index) copies.steps.push_back(step_from(index));
    return copies;
  }

 private:
  /// The fewer the simpler: copies that a hub made, legs that lead only back, and last legs that pass a hub by.
  using Oddities = std::array<int, 3>;

  [[nodiscard]] NodeSet site_of(size_t index) const { return route_.taps[visits_[index].node()].site; }

  /// Whether a probe saw the bytes twice on one side of a router.
  [[nodiscard]] bool has_repeats() const {
    return std::ranges::any_of(visits_, [&](const Visit& one) {
      return std::any_of(visits_.data(), &one, [&](const Visit& earlier) {
        return earlier.node() == one.node() && earlier.hop_limit == one.hop_limit;
      });
    });
  }

  [[nodiscard]] uint8_t first_after(const Reading& reading, size_t index) const {
    const size_t found = std::ranges::find(reading.before, index) - reading.before.begin();
    return found < visits_.size() ? found : no_visit;
  }

  /// The role that a visit has if it follows an earlier one, or nothing if it cannot.
  [[nodiscard]] std::optional<Role> role_after(size_t earlier, size_t index) const {
    const Visit& from = visits_[earlier];
    const Visit& to = visits_[index];
    if (from.at() > to.at() + slack_) return std::nullopt;
    if (site_of(earlier).contains(to.node())) {
      const bool is_routed = reading_.roles[earlier] == Role::comes && to.hop_limit < from.hop_limit;
      // Otherwise further frames may be a tap's, or for a group's other receivers.
      const bool is_for_others = !are_clean_ && first_after(reading_, earlier) != no_visit;
      return is_routed && !is_for_others ? std::optional(Role::goes) : std::nullopt;
    }
    // Otherwise a hub's lower hop limits are taken for its own copies, as a group's way does (branches.h).
    const auto came_before = [&](const Visit& one) {
      return site_of(index).contains(one.node()) && one.hop_limit > to.hop_limit;
    };
    if (!are_clean_ && std::ranges::any_of(visits_, came_before)) return std::nullopt;
    const bool is_open = reading_.roles[earlier] == Role::goes && first_after(reading_, earlier) == no_visit;
    return is_open && affinity(route_, from.node(), to.node()) > 0 ? std::optional(Role::comes) : std::nullopt;
  }

  // NOLINTNEXTLINE(misc-no-recursion): it is at most most_visits deep.
  void explain(size_t index) {
    if (++tries_ > most_tries) return;
    if (index == visits_.size()) return keep_if_simplest();
    bool follows_any = false;
    for (size_t earlier = 0; earlier < std::min(index, first_arrival_); ++earlier) {
      const std::optional<Role> role = role_after(earlier, index);
      if (!role) continue;
      follows_any = true;
      reading_.roles[index] = *role;
      reading_.before[index] = earlier;
      explain(index + 1);
      reading_.before[index] = no_visit;
    }
    if (follows_any || best_affinity(route_, blind_, visits_[index].nodes) <= 0) return;
    reading_.roles[index] = Role::comes;
    explain(index + 1);
  }

  /// Whether a leg from the source passes by a hub that is on its carrier, and that another copy came to before.
  [[nodiscard]] bool passes_a_hub_by(size_t from, size_t to) const {
    return from < sent_ && std::ranges::any_of(std::views::iota(sent_, std::min(to, first_arrival_)), [&](size_t hub) {
             return site_of(hub) != site_of(to) && best_affinity(route_, visits_[from].nodes, site_of(hub)) > 0;
           });
  }

  void keep_if_simplest() {
    Oddities oddities{};
    for (size_t index = sent_; index < visits_.size(); ++index) {
      const uint8_t before = reading_.before[index];
      if (before == no_visit) continue;
      const NodeSet onward = (route_.on_the_way | route_.arrivals()) & ~site_of(index);
      const bool goes = reading_.roles[index] == Role::goes;
      oddities[0] += first_after(reading_, before) != index ? 1 : 0;
      oddities[1] += goes && best_affinity(route_, visits_[index].nodes, onward) < 0 ? 1 : 0;
      oddities[2] += index >= first_arrival_ && passes_a_hub_by(before, index) ? 1 : 0;
    }
    if (!simplest_.empty() && oddities > fewest_) return;
    if (std::exchange(fewest_, oddities) != oddities) simplest_.clear();
    simplest_.push_back(reading_);
  }

  [[nodiscard]] CopyStep step_from(size_t index) const {
    const uint8_t next = first_after(simplest_.front(), index);
    CopyStep step{.from = visits_[index], .end = next == no_visit ? End::missing : End::seen};
    for (const Reading& other : simplest_) {
      const uint8_t theirs = first_after(other, index);
      if ((theirs == no_visit) != (next == no_visit)) return {.from = step.from, .end = End::unclear};
      if (theirs != next) step.end = End::untimed;
    }
    // It may have passed that hub unseen.
    if (step.end == End::seen && passes_a_hub_by(index, next)) step.end = End::untimed;
    if (step.end == End::seen) step.to = visits_[next];
    return step;
  }

  [[nodiscard]] bool are_apart(const Reading& reading) const {
    const auto follows = [&](size_t later, size_t earlier) {
      while (later != no_visit && later != earlier) later = reading.before[later];
      return later == earlier;
    };
    for (size_t one = sent_; one < visits_.size(); ++one) {
      for (size_t other = one + 1; other < visits_.size(); ++other) {
        if (reading.roles[one] == Role::goes || reading.roles[other] == Role::goes) continue;
        const Time gap = std::abs(visits_[other].at() - visits_[one].at());
        const auto is_at_its_site = [&](size_t any) { return site_of(any) == site_of(one) && follows(other, any); };
        if (site_of(one) == site_of(other) ? !follows(other, one) && gap > in_micros(batch::fold_window) + slack_
                                           : std::ranges::none_of(std::views::iota(sent_, other), is_at_its_site))
          return true;
      }
    }
    return false;
  }

  const Route& route_;
  Time slack_;
  Journey visits_;  // Those of the source, of the hubs by hop limit, and of the destination.
  size_t sent_;
  size_t first_arrival_;
  NodeSet blind_;
  bool are_clean_;
  Reading reading_;
  size_t tries_ = 0;
  Oddities fewest_{};
  std::vector<Reading> simplest_;
};

}  // namespace

Copies trace_copies(const Route& route, const Window& window, Time slack, const Burst& burst, NodeSet blind) {
  NodeSet seers = 0;
  const auto is_clean = [&](const Visit& one) {
    return !std::exchange(seers, seers | one.nodes).contains(one.node()) && one.extra_copies == 0 &&
           !doubles_other_lanes(window, one.node()) && copy_lag_of(window, one.node()) == 0;
  };
  const bool are_clean = !is_multicast(route, burst.group->flow) && std::ranges::all_of(burst.sent, is_clean) &&
                         std::ranges::all_of(burst.on_the_way, is_clean) &&
                         std::ranges::all_of(burst.arrived, is_clean);
  return CopyTracer(route, slack, burst, are_clean ? blind : 0, are_clean).run();
}

}  // namespace sojourn::match
