#include "emulator/check/uncontrolled.h"

namespace sojourn::emulator {
namespace {

/// Any verdict can read this far back.
constexpr Second seconds_with_controls = 8;
/// Had so many arrived edited, the far tap would have sampled some.
constexpr size_t telling_losses = 20;

bool is_drawn_by_its_id(const Passage& passage) {
  return passage.flow.proto == packet::protocol::udp && is_ipv4(passage.flow.src) && !passage.watch_only;
}

}  // namespace

std::vector<FlowKey> UncontrolledLosses::mark(Second second, std::span<Passage> passages) {
  const auto service_of = [&](const Passage& one) -> Service& {
    return services_[std::min(one.flow.src_port, one.flow.dst_port)];
  };
  for (const Passage& passage : passages) {
    if (!is_drawn_by_its_id(passage) || passage.first != second) continue;
    if (passage.delivered) service_of(passage).last_delivery = second;
    if (!passage.delivered) service_of(passage).losses.push_back(second);
  }
  std::vector<FlowKey> flows;
  if (std::ranges::none_of(passages, &Passage::delivered)) return flows;
  for (Passage& passage : passages) {
    if (!is_drawn_by_its_id(passage) || passage.delivered) continue;
    auto& [last_delivery, losses] = service_of(passage);
    while (!losses.empty() && losses.front() < second - seconds_with_controls) losses.pop_front();
    if (last_delivery >= second - seconds_with_controls || losses.size() >= telling_losses) continue;
    passage.measurable = false;
    flows.push_back(passage.flow);
  }
  return flows;
}

}  // namespace sojourn::emulator
