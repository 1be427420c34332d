// A read can fail for a moment, and the file may be the last copy. So what cannot be read counts as lacking, but its
// file is only set aside, and is tried again until it reads or has been replaced.
#include <spdlog/spdlog.h>

#include <cinttypes>

#include "store/archive/file_check.h"
#include "store/archive/library.h"

namespace sojourn::store {
namespace {

constexpr Second longest_wait = 600;

}  // namespace

Result<> Library::set_aside(const std::string& name) {
  std::string aside;
  for (int number = 1; aside.empty() || aside_.contains(aside); ++number)
    aside = fmt::format("{}.{}{}", name, number, aside_ending);
  SOJOURN_TRY(disk_.rename(name, aside));
  aside_[aside] = {};
  return {};
}

void Library::try_those_aside(Second now) {
  for (auto next = aside_.begin(); next != aside_.end();) {
    auto& [name, retry] = *next;
    // The waits spare a disk with a bad sector. A try that lacked room says nothing of that.
    if (retry.awaited_room && disk_.free_bytes() >= *retry.awaited_room) retry = {};
    const bool is_due = now >= retry.at;
    if (is_due) {
      retry = {now + retry.wait, std::min(2 * retry.wait, longest_wait)};
      const uint64_t size = disk_.open(name).map([](const auto& file) { return file->size(); }).value_or(0);
      if (disk_.free_bytes() < size) retry.awaited_room = size;
    }
    next = is_due && take_back(name) ? aside_.erase(next) : std::next(next);
  }
}

Result<> Library::take_back(const std::string& aside) {
  const auto file = disk_.open(aside);
  SOJOURN_TRY(file);
  const std::string name = aside.substr(0, aside.rfind('.', aside.size() - aside_ending.size() - 1));
  const auto pack = Pack::from_file({name, (*file)->size()});
  if (pack && pack->tier != Tier::seconds) return take_back(aside, std::make_shared<const Pack>(*pack));
  Shard shard = pack ? pack->shard : 0;
  int64_t first = pack ? pack->heights.begin : 1;
  std::sscanf(name.c_str(), "results/%5hu/page_%12" SCNd64, &shard, &first);
  const Range heights = aligned_around(first, layout_.page_blocks);
  const auto is_replaced = [&] {
    return (history(shard)->blocks() | history(shard)->shelves->accounted(Tier::seconds)).contains(heights);
  };
  // A repair that stopped half way still counts these blocks as held.
  if (std::ranges::count(reader_.suspects(), shard, &Suspect::shard) > 0) return fail("{} awaits a repair", aside);
  if (!is_replaced()) {
    Result<> added;
    const auto read_whole = Page::scan_what_reads(shard, heights, **file, [&](const Block& block) {
      if (added) added = add_blocks(shard, {&block, 1});
    });
    SOJOURN_TRY(added);
    if (!read_whole.value_or(false) && !is_replaced()) return fail("{} still cannot be read", aside);
  }
  SOJOURN_TRY(sync_pages(shard));
  return disk_.remove(aside);
}

Result<> Library::take_back(const std::string& aside, const PackPtr& roll_up) {
  const auto shelves = history(roll_up->shard)->shelves;
  if (shelves->accounted(roll_up->tier).contains(roll_up->heights)) return disk_.remove(aside);
  SOJOURN_TRY(disk_.rename(aside, roll_up->file_name()));
  if (int64_t budget = INT64_MAX; FileCheck(disk_, roll_up).work(budget)) {
    spdlog::info("{} can be read again", roll_up->file_name());
    return install(roll_up);
  }
  SOJOURN_TRY(disk_.rename(roll_up->file_name(), aside));
  return fail("{} still cannot be read", aside);
}

}  // namespace sojourn::store
