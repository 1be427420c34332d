#include "store/archive/library.h"

#include <spdlog/spdlog.h>

#include "store/archive/file_check.h"
#include "store/archive/forks.h"

namespace sojourn::store {
namespace {

/// Closes the narrowest gaps, so that the record of what has expired stays small for ever.
void coarsen(RangeSet& times) {
  constexpr size_t most_ranges = 64;
  for (int64_t width = 1; times.range_count() > most_ranges; width *= 2) {
    for (const Range& gap : RangeSet(times.hull()) - times) {
      if (gap.end - gap.begin <= width) times.add(gap);
    }
  }
}

/// A block may have been proposed before they were worked out, or by a collector that had not done so.
std::shared_ptr<const Tip> with_rests(std::shared_ptr<const Tip> tip, const FinalRanges& known) {
  const auto amend = [&](const auto& change) {
    Tip amended = *tip;
    change(amended.final_ranges);
    tip = std::make_shared<const Tip>(std::move(amended));
  };
  for (const WriteOff& rest : known.write_offs) {
    if (rest.hole.heights.empty() && rest_of(tip->final_ranges.write_offs, rest.hole.heights.end) == nullptr)
      amend([&](FinalRanges& ranges) { ranges.write_offs.push_back(rest); });
  }
  for (const auto& turned_up : known.lost_parts.turned_up) {
    if (!tip->final_ranges.lost_parts.turned_up.contains(turned_up.first))
      amend([&](FinalRanges& ranges) { ranges.lost_parts.turned_up.insert(turned_up); });
  }
  return tip;
}

}  // namespace

Result<std::shared_ptr<const Tip>> tip_of(const results::BlockHeader& header) {
  const ByteView ranges = header.final_ranges.view();
  auto final_ranges = FinalRanges::decode(ranges);
  SOJOURN_TRY(final_ranges);
  Tip tip{header, results::hash_of(header), std::move(*final_ranges)};
  tip.header.final_ranges = Bytes(ranges.begin(), ranges.end());
  return std::make_shared<const Tip>(std::move(tip));
}

HistoryPtr Library::history(Shard shard) const {
  const std::lock_guard lock(mutex_);
  const auto found = histories_.find(shard);
  return found != histories_.end() ? found->second : std::make_shared<const History>(History{.shard = shard});
}

std::vector<HistoryPtr> Library::histories() const {
  std::vector<HistoryPtr> all;
  const std::lock_guard lock(mutex_);
  all.reserve(histories_.size());
  for (const auto& [shard, history] : histories_) all.push_back(history);
  return all;
}

void Library::publish(Shard shard, const std::function<void(History&)>& change) {
  const std::lock_guard lock(mutex_);
  HistoryPtr& current = histories_[shard];
  History changed = current ? *current : History{.shard = shard};
  change(changed);
  current = std::make_shared<const History>(std::move(changed));
}

Result<> Library::check_links(const History& history, const results::BlockHeader& header, const Hash& hash) {
  const auto height = static_cast<int64_t>(header.height);
  const RangeSet held = history.blocks();
  // A neighbour that cannot be read is about to be repaired, and has no say.
  const auto differs = [](const Result<Hash>& known, const Hash& given) { return known && *known != given; };
  const auto parent_of = [](const Block& child) { return child.header.parent; };
  if ((held.contains(height) && differs(reader_.hash_at(history, height), hash)) ||
      (held.contains(height - 1) && differs(reader_.hash_at(history, height - 1), header.parent)) ||
      (held.contains(height + 1) && differs(reader_.block_at(history, height + 1).map(parent_of), hash))) {
    return fail("block {} of shard {} belongs to another chain than the one held here", height, history.shard);
  }
  return {};
}

Result<> Library::add_block(const Block& block) {
  const HistoryPtr before = history(block.header.shard);
  const auto height = static_cast<int64_t>(block.header.height);
  SOJOURN_TRY(check_links(*before, block.header, results::hash_of(block.header)));
  if (before->blocks().contains(height) || before->shelves->accounted(Tier::seconds).contains(height)) return {};
  const auto tip = height >= before->height() ? tip_of(block.header) : before->tip;
  SOJOURN_TRY(tip);
  if (height > before->height()) SOJOURN_TRY(check_write_offs(**tip, reader_, *before));
  if (before->lost().contains(height))
    SOJOURN_TRY(tip_of(block.header).and_then([&](const auto& older) { return check_write_offs(**tip, *older); }));

  const PagePtr existing = before->page_at(height);
  auto page = existing ? *existing : Page::create(disk_, before->shard, aligned_around(height, layout_.page_blocks));
  SOJOURN_TRY(page);
  SOJOURN_TRY(page->append(block));
  const auto shared = std::make_shared<const Page>(std::move(*page));
  publish(before->shard, [&](History& history) {
    history.pages[shared->heights.begin] = shared;
    history.tip = history.tip ? with_rests(*tip, history.tip->final_ranges) : *tip;
  });
  return {};
}

void Library::note_rests_of_write_offs(Shard shard) {
  if (history(shard)->write_offs().empty()) return;
  const std::lock_guard lock(page_mutex(shard));
  const HistoryPtr current = history(shard);
  const auto final_at = [&](int64_t height) {
    return reader_.block_at(*current, height).and_then([](const Block& block) {
      return FinalRanges::decode(block.header.final_ranges.view());
    });
  };
  for (const auto& [hole, closed_before] : current->write_offs()) {
    // A newer backup has only the first of them. The heights that a restore skipped never turn up at all.
    const RangeSet back = RangeSet(hole.heights) - current->lost();
    if (closed_before == latest_slot || back.range_count() != 1 || !back.contains(hole.heights.begin)) continue;
    const int64_t end = back.hull().end;
    if (current->tip->final_ranges.lost_parts.turned_up.contains(end) || !current->blocks().contains(end - 1)) continue;
    auto returned = final_at(end - 1);
    if (!returned) continue;
    const FinalRanges closed = current->blocks().contains(end) ? final_at(end).value_or(current->tip->final_ranges)
                                                               : current->tip->final_ranges;
    // A later `recover` may have closed more, which no block that turns up can have.
    RangeSet seconds = hole.seconds & (closed.gained_since(*returned) | Range{closed_before, latest_slot});
    if (end < hole.heights.end) seconds |= hole.seconds - returned->gained_since({});
    FinalRanges news;
    news.write_offs.push_back({{{end, end}, seconds}, latest_slot});
    returned->write_offs.clear();
    returned->lost_parts = {};
    news.lost_parts.turned_up[end] = returned->encode();
    publish(shard, [&](History& history) { history.tip = with_rests(history.tip, news); });
  }
}

void Library::note_search(Shard shard, bool was_in_vain) {
  if (history(shard)->is_all_there_is != was_in_vain)
    publish(shard, [&](History& history) { history.is_all_there_is = was_in_vain; });
}

Result<> Library::add_blocks(Shard shard, std::span<const Block> blocks) {
  for (const Block& block : blocks) {
    const std::lock_guard lock(page_mutex(shard));
    SOJOURN_TRY(add_block(block));
  }
  return {};
}

Result<> Library::sync_pages(Shard shard) {
  const HistoryPtr current = history(shard);
  for (const auto& [first, page] : current->pages) {
    if (unsafe_pages_.contains({shard, first}) || !page->file->sync()) {
      unsafe_pages_.insert({shard, first});
      SOJOURN_TRY(repair_blocks(shard, page->heights));
    }
  }
  return {};
}

Result<> Library::seal(const Page& page, Second stamp) {
  if (unsafe_pages_.contains({page.shard, page.heights.begin})) return repair_blocks(page.shard, page.heights);
  const auto pack = page.seal(disk_, stamp);
  if (!pack) {
    unsafe_pages_.insert({page.shard, page.heights.begin});
    std::ignore = disk_.create(Page::draft_name(page.shard, page.heights.begin));
    return fail(pack.error());
  }
  publish(page.shard, [&](History& history) {
    history.pages.erase(page.heights.begin);
    history.change_shelves([&](Shelves& shelves) { shelves.add(*pack); });
  });
  return {};
}

std::unique_ptr<PackWriter> Library::start_pack(const Pack& pack) {
  return std::make_unique<PackWriter>(disk_, fmt::format("{}roll_up_{}.new", folder_of(pack.shard), ++drafts_), pack);
}

Result<> Library::install(const PackPtr& pack) {
  const auto shelves = history(pack->shard)->shelves;
  const PackPtr rival = shelves->pack_at(pack->tier, pack->heights.begin);
  const bool surplus =
      (rival && std::tie(rival->heights.end, rival->edition) >= std::tie(pack->heights.end, pack->edition)) ||
      (rival && rival->heights.begin < pack->heights.begin && rival->heights.end == pack->heights.end) ||
      shelves->expired[index_of(pack->tier)].heights.contains(pack->heights);
  if (surplus) return rival && rival->file_name() == pack->file_name() ? Result<>() : disk_.remove(pack->file_name());

  const std::vector<PackPtr> replaced = shelves->packs_within(pack->tier, pack->heights);
  publish(pack->shard, [&](History& history) {
    history.change_shelves([&](Shelves& changed) {
      for (const PackPtr& old : replaced) changed.remove(*old);
      changed.add(pack);
    });
  });
  return remove(replaced);
}

Result<> Library::change_shortcuts(Shard shard, const ShortcutChange& change) {
  auto changed = std::make_shared<Shortcuts>(*history(shard)->shortcuts);
  std::vector<PackPtr> removed;
  change(*changed, removed);
  publish(shard, [&](History& history) { history.shortcuts = changed; });
  return remove(removed);
}

Result<> Library::remove(const std::vector<PackPtr>& packs) {
  for (const PackPtr& pack : packs) {
    SOJOURN_TRY(disk_.remove(pack->file_name()));
    reader_.forget(pack);
  }
  return {};
}

Result<> Library::expire(Shard shard, const ByTier<Expired>& more) {
  const auto shelves = history(shard)->shelves;
  ByTier<Expired> expired = shelves->expired;
  std::vector<PackPtr> packs;
  for (const Tier tier : all_tiers) {
    Expired& all = expired[index_of(tier)];
    all.heights |= more[index_of(tier)].heights;
    all.times |= more[index_of(tier)].times;
    coarsen(all.times);
    for (const Range& range : all.heights)
      std::ranges::copy(shelves->packs_within(tier, range), std::back_inserter(packs));
  }
  const Bytes record = pack(expired_format, expired);
  const bool saved = save_whole(disk_, expired_file_name(shard), record).has_value();

  std::vector<int64_t> pages;
  {
    const std::lock_guard lock(page_mutex(shard));
    publish(shard, [&](History& history) {
      for (const auto& [first, page] : history.pages) {
        const RangeSet& gone = expired[index_of(Tier::seconds)].heights;
        if (gone.overlaps(page->heights) && (page->held - gone).empty()) pages.push_back(first);
      }
      for (const int64_t first : pages) history.pages.erase(first);
      history.change_shelves([&](Shelves& changed) {
        for (const PackPtr& old : packs) changed.remove(*old);
        changed.expired = expired;
      });
    });
  }
  for (const int64_t first : pages) SOJOURN_TRY(disk_.remove(Page::file_name(shard, first)));
  SOJOURN_TRY(remove(packs));
  // A full disk has room for the record only now. A crash just before it leaves a hole, which a replica explains.
  return saved ? Result<>() : save_whole(disk_, expired_file_name(shard), record);
}

Result<bool> Library::exists(const std::string& name) const {
  return disk_.list(name).map([&](const auto& files) { return !files.empty() && files.front().name == name; });
}

Result<Page> Library::salvage(Shard shard, Range heights, const std::string& name, const File& source,
                              int64_t disowned) {
  const std::string draft = Page::draft_name(shard, heights.begin);
  auto file = disk_.create(draft);
  SOJOURN_TRY(file);
  Page page{.shard = shard, .heights = heights, .file = std::move(*file)};
  Result<> copied;
  const auto read_whole = Page::scan_what_reads(shard, heights, source, [&](const Block& block) {
    if (copied && static_cast<int64_t>(block.header.height) != disowned) copied = page.append(block);
  });
  if (copied) copied = page.file->sync();
  if (copied && !read_whole.value_or(false) && exists(name).value_or(true)) copied = set_aside(name);
  if (copied) copied = disk_.rename(draft, Page::file_name(shard, heights.begin));
  if (copied) return page;
  std::ignore = disk_.create(draft);  // Empty, it takes no room and still warns the next start.
  return fail(copied.error());
}

Result<Page> Library::load_page(Shard shard, Range heights) {
  if (auto page = Page::load(disk_, shard, heights)) return page;
  const std::string name = Page::file_name(shard, heights.begin);
  return disk_.open(name).and_then([&](const auto& file) { return salvage(shard, heights, name, *file, 0); });
}

Result<> Library::disown(Shard shard, int64_t height) {
  // The roll-ups go first, since after a crash only the block would show that they are wrong.
  if (history(shard)->shortcuts->basis) {
    SOJOURN_TRY(save_shortcuts(disk_, shard, {}));
    SOJOURN_TRY(change_shortcuts(
        shard, [](Shortcuts& all, std::vector<PackPtr>& removed) { removed = std::exchange(all, {}).all_packs(); }));
  }
  for (const Tier tier : {Tier::hours, Tier::minutes}) {
    const PackPtr pack = history(shard)->shelves->pack_at(tier, height);
    if (!pack) continue;
    publish(shard, [&](History& history) { history.change_shelves([&](Shelves& shelves) { shelves.remove(*pack); }); });
    SOJOURN_TRY(remove({pack}));
  }
  return repair_blocks(shard, aligned_around(height, layout_.page_blocks), height);
}

Result<> Library::repair_blocks(Shard shard, Range heights, int64_t disowned) {
  const std::lock_guard lock(page_mutex(shard));
  const HistoryPtr before = history(shard);
  const PackPtr pack = before->shelves->pack_at(Tier::seconds, heights.begin);
  const PagePtr old_page = before->page_at(heights.begin);
  if (!pack && !old_page) return {};

  const auto present = pack ? exists(pack->file_name()) : true;
  SOJOURN_TRY(present);
  const std::string name = pack ? pack->file_name() : Page::file_name(shard, heights.begin);
  const auto copy = [&](const std::shared_ptr<File>& file) { return salvage(shard, heights, name, *file, disowned); };
  auto page = !*present ? Page::create(disk_, shard, heights)
              : pack    ? disk_.open(pack->file_name()).and_then(copy)
                        : copy(old_page->file);
  SOJOURN_TRY(page);
  spdlog::warn("rewrote blocks {} to {} of shard {} after {}; {} are intact", heights.begin, heights.end - 1, shard,
               disowned == 0 ? "a fault of the disk" : "finding one of another chain", page->blocks.size());
  unsafe_pages_.erase({shard, heights.begin});
  losses_ += disowned != 0 || page->held == (before->blocks() & heights) ? 0 : 1;
  publish(shard, [&](History& history) {
    history.pages[heights.begin] = std::make_shared<const Page>(std::move(*page));
    if (pack) history.change_shelves([&](Shelves& shelves) { shelves.remove(*pack); });
  });
  return pack ? remove({pack}) : Result<>();
}

Result<> Library::repair_roll_up(const PackPtr& pack) {
  const auto present = exists(pack->file_name());
  SOJOURN_TRY(present);
  if (*present) {
    // A file that cannot be opened may be whole, as when the process is out of descriptors.
    SOJOURN_TRY(disk_.open(pack->file_name()));
    if (int64_t budget = INT64_MAX; FileCheck(disk_, pack).work(budget)) return {};
    SOJOURN_TRY(set_aside(pack->file_name()));
  }
  spdlog::warn("{} is damaged or missing, and will be made or fetched again", pack->file_name());
  publish(pack->shard,
          [&](History& history) { history.change_shelves([&](Shelves& shelves) { shelves.remove(*pack); }); });
  return remove({pack});
}

Result<> Library::repair(const Suspect& suspect) {
  if (is_shortcut(suspect.tier)) {
    const PackPtr pack = history(suspect.shard)->shortcuts->pack_at(suspect.tier, suspect.height);
    if (int64_t budget = INT64_MAX; !pack || FileCheck(disk_, pack).work(budget)) return {};
    spdlog::warn("{} is damaged or missing, and will be made again", pack->file_name());
    return change_shortcuts(pack->shard, [&](Shortcuts& all, std::vector<PackPtr>& removed) {
      all.forget(pack->tier, pack->times, removed);
    });
  }
  if (suspect.tier == Tier::seconds)
    return repair_blocks(suspect.shard, aligned_around(suspect.height, layout_.page_blocks));
  const PackPtr pack = history(suspect.shard)->shelves->pack_at(suspect.tier, suspect.height);
  return pack ? repair_roll_up(pack) : Result<>();
}

Result<> Library::drop(Shard shard) {
  const std::lock_guard page_lock(page_mutex(shard));
  const HistoryPtr dropped = history(shard);
  {
    const std::lock_guard lock(mutex_);
    histories_.erase(shard);
  }
  const auto files = disk_.list(folder_of(shard));
  SOJOURN_TRY(files);
  std::erase_if(aside_, [&](const auto& aside) { return aside.first.starts_with(folder_of(shard)); });
  for (const FileInfo& file : *files) SOJOURN_TRY(disk_.remove(file.name));
  for (const auto& shelf : dropped->shelves->packs) {
    for (const auto& [first, pack] : shelf) reader_.forget(pack);
  }
  return {};
}

}  // namespace sojourn::store
