#include "match/notices/absent_handoffs.h"

#include <fmt/format.h>

#include "base/blame.h"
#include "clock/blame.h"
#include "match/notices/contradictions.h"

namespace sojourn::match {
namespace {

/// A contradiction is backdated by so much, and lasts as long.
constexpr Second reach_of_a_contradiction = 3;

/// One that was off while the clocks of its site contradicted each other. No row depends on this, so it may
/// read whatever is held.
const config::Probe* absent_handoff_among(const Window& window, NodeSet site) {
  const Route& route = window.route;
  for (Second second = window.second - reach_of_a_contradiction; second <= window.second + reach_of_a_contradiction;
       ++second) {
    const config::Probe* absent = nullptr;
    bool is_contradicted = false;
    for_each_node(site, [&](Node node) {
      if (route.taps[node].holdings->batches({first_horizon(second) - 1, first_horizon(second)}).empty()) {
        absent = route.taps[node].probe->position == config::Position::handoff ? route.taps[node].probe : absent;
      } else {
        is_contradicted |= lie_within_site(route, node, second) > 0;
      }
    });
    if (absent != nullptr && is_contradicted) return absent;
  }
  return nullptr;
}

}  // namespace

void blame_absent_handoffs(const Window& window, std::string& blame) {
  if (blame.find(clock::contradiction_blamed) == std::string::npos) return;
  for (const Stage stage : {window.to, window.from}) {
    const config::Probe* absent =
        absent_handoff_among(window, window.route.taps[first_of(window.route.stages[stage])].site);
    if (absent == nullptr) continue;
    std::string mended = fmt::format(
        "{} sooner than they can, but may be copies that came by {}, which is off: start it, or take it out of the "
        "network file",
        clock::contradiction_blamed, absent->name);
    for (const std::string_view fault : faults_in(blame)) {
      if (!fault.starts_with(clock::contradiction_blamed)) add_blame(mended, fault);
    }
    blame = std::move(mended);
    return;
  }
}

}  // namespace sojourn::match
