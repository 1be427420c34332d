#include "cluster/judging/waiting_room.h"

namespace sojourn::cluster {
namespace {

constexpr size_t budget_bytes = 2 << 20;

bool say_the_same(const match::Reviews& before, const match::Reviews& now, config::ProbeId probe, Second second) {
  static const match::Review blank;
  const match::Review& one = before.contains(probe) ? before.at(probe) : blank;
  const match::Review& other = now.contains(probe) ? now.at(probe) : blank;
  return one.doubts_in(second) == other.doubts_in(second) &&
         std::ranges::equal(one.vias_in(second), other.vias_in(second));
}

}  // namespace

bool WaitingRoom::has_room() const { return kept_bytes_ < budget_bytes; }

void WaitingRoom::note(const Finding& finding) {
  const Question& question = finding.question;
  if (question.wanted == 0) return;
  take(question.lane_index, question.second);
  for (const config::ProbeId probe : finding.unreviewed) {
    awaited_[{question.lane_index, probe}].add(question.second);
    seen_ = nullptr;
  }
}

void WaitingRoom::keep(Kept kept) {
  kept_bytes_ += kept.finding.bytes;
  const std::pair key(kept.finding.question.lane_index, kept.finding.question.second);
  kept_.emplace(key, std::move(kept));
}

std::optional<WaitingRoom::Kept> WaitingRoom::take(uint32_t lane_index, Second second) {
  auto node = kept_.extract({lane_index, second});
  if (!node) return std::nullopt;
  kept_bytes_ -= node.mapped().finding.bytes;
  return std::move(node.mapped());
}

WaitingRoom::Released WaitingRoom::release(const match::ReviewsPtr& reviews) {
  Released released;
  if (empty() || std::exchange(seen_, reviews) == reviews) return released;
  std::map<uint32_t, RangeSet> closed;
  for (auto& [key, seconds] : awaited_) {
    if (!reviews->contains(key.second)) continue;
    closed[key.first] |= seconds & reviews->at(key.second).closed;
    seconds -= reviews->at(key.second).closed;
  }
  std::erase_if(awaited_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [key, seconds] : awaited_) closed[key.first] -= seconds;

  for (const auto& [lane_index, seconds] : closed) {
    for (const SlotRange range : seconds) {
      for (Second second = range.begin; second < range.end; ++second) {
        std::optional<Kept> kept = take(lane_index, second);
        const bool stands = kept && std::ranges::all_of(kept->finding.unreviewed, [&](config::ProbeId probe) {
                              return say_the_same(*kept->reviews, *reviews, probe, second);
                            });
        stands ? released.standing.push_back(std::move(*kept)) : released.to_judge[lane_index].add(second);
      }
    }
  }
  return released;
}

}  // namespace sojourn::cluster
