#include "match/input/remarks.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/reassembly.h"
#include "match/input/group_table.h"

namespace sojourn::match {
namespace {

std::pair<uint64_t, uint32_t> order_of(const Remark& remark) { return {remark.group_key, remark.offset_us}; }

/// A probe may record the same bytes twice in one microsecond, with different hop limits.
ptrdiff_t ties_before(const Group& group, const Sighting& sighting) {
  const auto is_tied = [&](const Sighting& one) { return bits_of<Place>(one) == bits_of<Place>(sighting); };
  for (Stage stage = 0; stage < stage_count; ++stage) {
    const auto all = group.within(stage, {sighting.slot, sighting.slot + 1});
    const auto own = std::ranges::find_if(all, [&](const Sighting& one) { return &one == &sighting; });
    if (own != all.end()) return std::count_if(all.begin(), own, is_tied);
  }
  return 0;
}

struct Notes {
  decltype(Remark::notes) notes;
  std::optional<uint64_t> digest;  ///< Of a record that they fit.
  bool is_tied = false;            ///< They fit one with another digest too.
};

/// By core and offset.
auto notes_by_key(const batch::SliceView& slice) {
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, Notes> all;
  for (const batch::Incomplete& one : slice.evidence.incomplete)
    all[{one.digest_lead, one.offset_us}].notes.push_back(one);
  for (size_t record = 0; !all.empty() && record < slice.digests.size(); ++record) {
    const uint64_t digest = slice.digests[record];
    if (const auto found = all.find({packet::core_of(digest), slice.offsets_us[record]}); found != all.end())
      found->second.is_tied |= std::exchange(found->second.digest, digest).value_or(digest) != digest;
  }
  return all;
}

}  // namespace

const batch::Incomplete* Remark::incomplete(Nanos clock_start) const {
  const auto own = std::find_if(notes.rbegin(), notes.rend(), [&](const batch::Incomplete& note) {
    return !tied_digest || batch::may_be_note_of(note, *tied_digest, digest_bits, clock_start);
  });
  return own == notes.rend() ? nullptr : &*own;
}

Remarks::Remarks(const batch::SliceView& slice) {
  std::span noted = slice.noted;
  has_late_repeat_ = std::ranges::any_of(noted, &batch::NotedRecords::is_late_repeat);
  if (slice.short_lived.empty() && noted.empty() && slice.evidence.incomplete.empty()) return;
  for (const auto& some : slice.short_lived) {
    auto& [least, most] = hop_limits_;
    least = most == 0 ? some.hop_limit : std::min(least, some.hop_limit);
    most = std::max(most, some.hop_limit);
  }
  const auto datagrams = notes_by_key(slice);
  auto low = slice.short_lived.begin();
  for (const batch::LikeRuns& stretch : slice.stretches) {
    for (uint32_t record = stretch.records.begin; record < stretch.records.end; ++record) {
      Remark remark{.offset_us = slice.offsets_us[record]};
      if (low != slice.short_lived.end() && low->records.end == record) ++low;
      if (low != slice.short_lived.end() && low->records.begin <= record) remark.hop_limit = low->hop_limit;
      if (!noted.empty() && noted.front().records.end == record) noted = noted.subspan(1);
      if (!noted.empty() && noted.front().records.begin <= record) {
        remark.fall = noted.front().fall;
        remark.later_fragments = noted.front().later_fragments;
        most_later_fragments_ = std::max(most_later_fragments_, remark.later_fragments);
      }
      const auto incomplete = datagrams.find({slice.digests[record] >> 32, remark.offset_us});
      if (incomplete != datagrams.end()) {
        remark.notes = incomplete->second.notes;
        remark.digest_bits = slice.digest_bits[slice.run_of[record]];
        if (incomplete->second.is_tied) remark.tied_digest = slice.digests[record];
      }
      if (remark.hop_limit == 0 && remark.fall == batch::Fall() && remark.later_fragments == 0 && remark.notes.empty())
        continue;
      remark.group_key = GroupTable::key_of_record(stretch.flow(slice.run_of[record]), slice.digests[record]);
      remarks_.push_back(remark);
    }
  }
  std::ranges::stable_sort(remarks_, {}, order_of);
}

void Remarks::rekey(const std::function<uint64_t(uint64_t)>& new_key) {
  for (Remark& remark : remarks_) remark.group_key = new_key(remark.group_key);
  std::ranges::stable_sort(remarks_, {}, order_of);
}

const Remark* Remarks::on(const Group& group, const Sighting& sighting) const {
  const std::pair<uint64_t, uint32_t> wanted(group.key, +sighting.offset_us);
  const auto found = std::ranges::lower_bound(remarks_, wanted, {}, order_of);
  const auto end = std::find_if(found, remarks_.end(), [&](const Remark& one) { return order_of(one) != wanted; });
  if (found == end) return nullptr;
  return &found[end - found > 1 ? std::min(ties_before(group, sighting), end - found - 1) : 0];
}

}  // namespace sojourn::match
