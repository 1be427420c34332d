// Finds the blind spells that touch a stretch of time. A tap with offload has hundreds in a window, and every packet
// of a second may ask.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// A slot with no batch can have any of these reasons, by the order of events, so they must all count alike.
inline bool is_absence(Reason reason) {
  using enum Reason;
  return reason == not_capturing || reason == spool_lost || reason == retired || reason == never_reported ||
         reason == clock_step;
}

class Spells {
 public:
  Spells() = default;
  explicit Spells(std::vector<Blindness> spans) : spans_(std::move(spans)) {
    std::ranges::stable_sort(spans_, {}, [](const Blindness& span) { return std::pair(span.nodes, span.begin); });
    for (size_t index = 0; index < spans_.size(); ++index) {
      const bool follows = index > 0 && spans_[index - 1].nodes == spans_[index].nodes;
      if (!follows) run_ends_.push_back(0);
      run_ends_.back() = index + 1;
      reaches_.push_back(follows ? std::max(reaches_.back(), spans_[index].end) : spans_[index].end);
    }
  }

  [[nodiscard]] bool empty() const { return spans_.empty(); }
  [[nodiscard]] std::span<const Blindness> all() const { return spans_; }

  /// One that touches the stretch and is `wanted`, or null.
  template <std::predicate<const Blindness&> Wanted>
  [[nodiscard]] const Blindness* find(Time from, Time to, Wanted&& wanted) const {
    size_t begin = 0;
    for (const size_t end : run_ends_) {
      const auto first = std::upper_bound(reaches_.begin() + std::exchange(begin, end), reaches_.begin() + end, from);
      for (size_t index = first - reaches_.begin(); index < end && spans_[index].begin <= to; ++index) {
        if (spans_[index].touches(from, to) && wanted(spans_[index])) return &spans_[index];
      }
    }
    return nullptr;
  }
  [[nodiscard]] const Blindness* find(Time from, Time to, NodeSet nodes = ~NodeSet{0}) const {
    return find(from, to, [&](const Blindness& span) { return (span.nodes & nodes) != 0; });
  }
  /// The probes of all that touch the stretch.
  [[nodiscard]] NodeSet nodes(Time from, Time to) const {
    NodeSet found = 0;
    while (const Blindness* span = find(from, to, ~found)) found |= span->nodes;
    return found;
  }

 private:
  std::vector<Blindness> spans_;  // In runs that name the same probes, each in order of time.
  std::vector<size_t> run_ends_;
  std::vector<Time> reaches_;  // For each span, the latest end so far in its run.
};

}  // namespace sojourn::match
