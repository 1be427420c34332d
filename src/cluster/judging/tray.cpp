#include "cluster/judging/tray.h"

#include <ranges>

namespace sojourn::cluster {
namespace {

/// For each shard. A collector leads 16 of them, or 24 while another is down.
constexpr size_t most_bytes = 4 << 20;

}  // namespace

Tray::Entries::iterator Tray::strike(Entries::iterator entry, match::SegmentSet segments) {
  Finding& finding = entry->second.finding;
  finding.settled &= ~segments;
  if (finding.settled != 0) return std::next(entry);
  bytes_ -= finding.bytes;
  return entries_.erase(entry);
}

void Tray::add(const Finding& finding, uint64_t job) {
  const std::pair key(finding.question.second, finding.question.lane_index);
  for (auto [next, end] = entries_.equal_range(key); next != end;)
    next = strike(next, next->second.job < job ? finding.question.wanted : 0);
  if (finding.settled == 0) return;
  entries_.emplace(key, Entry{finding, job});
  bytes_ += finding.bytes;
}

void Tray::remove_final(const store::FinalRanges& final) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Question& question = next->second.finding.question;
    next = strike(next, final.at(question.lane, question.second));
  }
}

void Tray::trim(Agenda& agenda) {
  while (is_full() && entries_.begin()->first.first < agenda.live_from()) {
    agenda.shelve(entries_.begin()->second.finding.question);
    strike(entries_.begin(), match::all_segments);
  }
}

match::SegmentSet Tray::settled(Second second, uint32_t lane_index) const {
  match::SegmentSet segments = 0;
  for (auto [next, end] = entries_.equal_range({second, lane_index}); next != end; ++next)
    segments |= next->second.finding.settled;
  return segments;
}

const Finding* Tray::whole_answer_to(const Question& question) const {
  const auto entry = entries_.find({question.second, question.lane_index});
  if (entry == entries_.end()) return nullptr;
  const Finding& finding = entry->second.finding;
  return finding.settled == question.wanted && !finding.reads_gaps ? &finding : nullptr;
}

bool Tray::is_full() const { return bytes_ > most_bytes; }

std::vector<Finding> Tray::next_block(Second live_from) const {
  std::vector<Finding> findings;
  size_t old_bytes = 0;
  for (const auto& [key, entry] : entries_ | std::views::reverse) {
    if (old_bytes > 2 * most_bytes) break;
    // A later finding may rest on an earlier one, as legs do on their `wan`, so it waits for the next block.
    if (&entries_.lower_bound(key)->second != &entry) continue;
    findings.push_back(entry.finding);
    old_bytes += key.first < live_from ? entry.finding.bytes : 0;
  }
  return findings;
}

}  // namespace sojourn::cluster
