#include "batch/service_traces.h"

#include <map>

#include "packet/quiet_services.h"

namespace sojourn::batch {
namespace {

constexpr size_t most_service_traces = 48;
/// With its share of the lists' heads.
constexpr size_t most_bytes_of_a_trace = 8;

}  // namespace

void seal_service_traces(std::vector<packet::Trace>& traces, size_t room_bytes, Level level) {
  std::map<uint16_t, std::vector<packet::Trace>> by_service;
  std::erase_if(traces, [&](const packet::Trace& trace) {
    if (packet::is_service_trace(trace)) by_service[trace.port].push_back(trace);
    return packet::is_service_trace(trace);
  });
  const size_t room = room_bytes / most_bytes_of_a_trace;
  const size_t most = std::min(most_service_traces, room - std::min(room, traces.size() + packet::off_lane_kinds));
  if (by_service.size() >= most) return;

  std::vector<std::vector<packet::Trace>*> quietest_first;
  quietest_first.reserve(by_service.size());
  for (auto& [service, own] : by_service) quietest_first.push_back(&own);
  std::ranges::stable_sort(quietest_first, {}, [](const auto* own) { return own->size(); });
  // Each service has one trace for sure.
  size_t spare = most - 1 - by_service.size();
  const auto says_busy = [](const packet::Trace& one) {
    return packet::core_of(one.digest) == packet::service_is_busy;
  };
  for (std::vector<packet::Trace>* own : quietest_first) {
    if (own->size() - 1 > spare || std::ranges::any_of(*own, says_busy))
      *own = {packet::sign_of_busy({}, own->front().port)};
    spare -= own->size() - 1;
    for (const packet::Trace& trace : *own) traces.emplace_back(trace).port = 0;
  }
  const bool has_service_cores = level >= packet::level_with_service_cores;
  traces.push_back(packet::service_trace({}, packet::lists_quiet_services, has_service_cores ? 1 : 0, 0));
}

}  // namespace sojourn::batch
