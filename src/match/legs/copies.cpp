#include "match/legs/copies.h"

#include <algorithm>

namespace sojourn::match {
namespace {

using Visits = std::span<const Visit>;
using End = CopyStep::End;

NodeSet nodes_of(Visits visits) {
  NodeSet nodes = 0;
  for (const Visit& visit : visits) nodes |= visit.nodes;
  return nodes;
}

/// Whether they can be one side of a site: each at a probe of its own, and all with one hop limit.
bool are_abreast(Visits visits) {
  return std::cmp_equal(size_of(nodes_of(visits)), visits.size()) &&
         (visits.empty() || visits.front().hop_limit == visits.back().hop_limit);
}

class CopyTracer {
 public:
  CopyTracer(const Route& route, Time slack) : route_(route), slack_(slack) {}

  std::vector<CopyStep> run(Visits sent, Visits left, Visits arrived) {
    if (!are_abreast(sent) || !are_abreast(arrived)) return {};
    go(sent);
    while (!left.empty()) {
      const NodeSet site = route_.taps[left.front().node()].site & route_.on_the_way;
      const auto elsewhere = std::ranges::find_if(left, [&](const Visit& one) { return !site.contains(one.node()); });
      const auto routed = std::find_if(left.begin(), elsewhere,
                                       [&](const Visit& one) { return one.hop_limit < left.front().hop_limit; });
      const Visits coming(left.begin(), routed);
      const Visits going(routed, elsewhere);
      if (!are_abreast(coming) || !are_abreast(going) || (passed_ & site) != 0) return {};
      if (going.size() > coming.size() || !come(coming)) return {};
      cross(coming, going);
      go(going);
      passed_ |= site;
      left = {elsewhere, left.end()};
    }
    if (!come(arrived)) return {};
    return std::move(steps_);
  }

 private:
  void go(Visits going) {
    for (const Visit& visit : going) steps_.emplace_back(CopyStep{visit}).from.role = Role::goes;
  }

  /// Each ends the latest open leg on its own carrier. False if one has none.
  bool come(Visits coming) {
    for (const Visit& visit : coming) {
      const auto leg = std::find_if(steps_.rbegin(), steps_.rend(), [&](const CopyStep& step) {
        return step.from.role == Role::goes && step.end == End::missing && step.from.at() <= visit.at() + slack_ &&
               affinity(route_, step.from.node(), visit.node()) > 0;
      });
      if (leg == steps_.rend()) return false;
      // It may have passed the same hub as the others, unseen.
      bool skips = false;
      for_each_node(route_.departures().contains(leg->from.node()) ? passed_ : 0,
                    [&](Node node) { skips |= affinity(route_, leg->from.node(), node) > 0; });
      leg->to = visit;
      leg->end = skips ? End::untimed : End::seen;
    }
    return true;
  }

  /// A copy that left before the next one came is known.
  void cross(Visits coming, Visits going) {
    for (; !coming.empty() && !going.empty(); coming = coming.subspan(1), going = going.subspan(1)) {
      if (coming.size() > 1 && going.front().at() + slack_ >= coming[1].at()) break;
      steps_.emplace_back(CopyStep{coming.front(), going.front(), End::seen}).to.role = Role::goes;
    }
    End end = going.size() == coming.size() ? End::untimed : End::unclear;
    if (going.empty()) end = End::missing;
    for (const Visit& visit : coming) steps_.push_back({.from = visit, .end = end});
  }

  const Route& route_;
  Time slack_;
  NodeSet passed_ = 0;  // The probes of the hubs so far.
  std::vector<CopyStep> steps_;
};

}  // namespace

std::vector<CopyStep> trace_copies(const Route& route, Time slack, const Journey& sent, Journey on_the_way,
                                   const Journey& arrived) {
  sort_by_hops(on_the_way);
  const auto all = [](const Journey& visits) { return Visits(visits.data(), visits.size()); };
  return CopyTracer(route, slack).run(all(sent), all(on_the_way), all(arrived));
}

}  // namespace sojourn::match
