#include "emulator/check/history.h"

#include <algorithm>

#include "emulator/chance.h"
#include "results/row_text.h"

namespace sojourn::emulator {
namespace {

uint64_t key_of_direction(const std::string& src_site, const std::string& dst_site) {
  const std::hash<std::string> hash;
  return key_of(hash(src_site), hash(dst_site));
}

uint64_t key_of_row(const results::Row& row) {
  return key_of(row.time, key_of_direction(row.src_site, row.dst_site), row.segment, std::hash<std::string>()(row.from),
                row.flow ? hash_value(*row.flow) : 0);
}

}  // namespace

void History::observe(const results::Row& row) {
  const bool is_final = row.state == results::State::final;
  if (!is_final && row.lost == 0) return;
  std::string text;
  results::append_json(text, row);
  const uint64_t key = key_of_row(row);
  const auto [entry, is_new] = rows_.try_emplace(key);
  Seen& seen = entry->second;
  // Flow rows need not be read again.
  if (is_new) seen.confirmed = row.flow.has_value();
  seen.direction = key_of_direction(row.src_site, row.dst_site);
  seen.time = row.time;
  seen.has_packets = seen.has_packets || row.sent() > 0;

  const bool was_final = seen.final_hash != 0;
  // Readers race, so a provisional row with less loss may simply be an older one. The final row settles it.
  if (is_final ? row.lost < seen.most_lost : was_final && row.lost > seen.most_lost) {
    score_.report(Fault::loss_taken_back, fmt::format("another reading had {} lost: {}", seen.most_lost, text));
  }
  seen.most_lost =
      is_final ? static_cast<uint32_t>(row.lost) : std::max(seen.most_lost, static_cast<uint32_t>(row.lost));
  if (!is_final) return;
  const uint64_t hash = std::hash<std::string>{}(text) | 1;
  if (was_final && seen.final_hash != hash) score_.report(Fault::final_changed, "it became " + text);
  seen.final_hash = hash;
}

void History::confirm(const results::Row& row) {
  observe(row);
  const auto found = rows_.find(key_of_row(row));
  if (found == rows_.end()) return;
  found->second.confirmed = true;
  if (found->second.final_hash != 0 && row.state != results::State::final) {
    score_.report(Fault::final_changed, fmt::format("a row of {} at {} is provisional again", row.from, row.time));
  }
}

void History::leave_unread(const std::string& src_site, const std::string& dst_site) {
  unread_.insert(key_of_direction(src_site, dst_site));
}

Score History::finish(Second end) {
  for (const auto& [key, seen] : rows_) {
    if (seen.confirmed || unread_.contains(seen.direction) || (seen.time >= end && !seen.has_packets)) continue;
    if (seen.time >= end) {
      score_.report(Fault::extra_row, fmt::format("a row of second {} has packets, after the last one", seen.time));
      continue;
    }
    score_.report(seen.final_hash != 0 ? Fault::final_changed : Fault::loss_taken_back,
                  fmt::format("a row of second {} was read once, and is gone", seen.time));
  }
  return std::move(score_);
}

}  // namespace sojourn::emulator
