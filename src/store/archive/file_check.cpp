#include "store/archive/file_check.h"

#include <ranges>

namespace sojourn::store {
namespace {

/// What a read costs beside its bytes.
constexpr int64_t read_cost = 1024;

}  // namespace

Result<> FileCheck::open(int64_t& budget) {
  if (const auto* page = std::get_if<PagePtr>(&holder_)) {
    file_ = (*page)->file;
    for (const Page::Held& one : (*page)->blocks | std::views::reverse) blocks_.push_back(one.block->place.extent);
    return {};
  }
  const Pack& pack = *std::get<PackPtr>(holder_);
  const auto file = disk_.open(pack.file_name());
  SOJOURN_TRY(file);
  file_ = *file;
  budget -= read_cost;
  const auto summary = read_summary(*file_);
  SOJOURN_TRY(summary);
  for (const BlockPlace& block : summary->blocks | std::views::reverse) blocks_.push_back(block.extent);
  for (const Table table : summary->tables()) {
    const auto slabs = read_slabs(*file_, table);
    SOJOURN_TRY(slabs);
    for (const Slab& slab : *slabs) {
      const auto listing = read_listing(*file_, table, slab);
      SOJOURN_TRY(listing);
      budget -= read_cost + slab.extent.size;
      // A block's checksum covers its sheets.
      if (pack.tier != Tier::seconds) sheets_.insert(sheets_.end(), listing->entries.begin(), listing->entries.end());
    }
  }
  std::ranges::sort(sheets_, std::greater(), &Entry::offset);
  return {};
}

Result<bool> FileCheck::work(int64_t& budget) {
  if (!file_) SOJOURN_TRY(open(budget));
  for (; budget > 0 && !blocks_.empty(); blocks_.pop_back()) {
    SOJOURN_TRY(read_record(*file_, blocks_.back()));
    budget -= read_cost + blocks_.back().size;
  }
  for (; budget > 0 && !sheets_.empty(); sheets_.pop_back()) {
    SOJOURN_TRY(read_sheet(*file_, sheets_.back()));
    budget -= read_cost + sheets_.back().size;
  }
  return blocks_.empty() && sheets_.empty();
}

}  // namespace sojourn::store
