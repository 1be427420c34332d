// Start-up reads the names of packs, and the content of unsealed pages only.
#include <spdlog/spdlog.h>

#include <cinttypes>
#include <regex>

#include "store/archive/library.h"

namespace sojourn::store {
namespace {

constexpr std::string_view version_file = "results/version.v4";
constexpr std::array earlier_version_files{"results/version.v2", "results/version.v3"};

struct Found {
  std::vector<Pack> packs;
  std::vector<Pack> shortcuts;
  std::vector<int64_t> pages;
  bool has_expired = false;
};

struct Inventory {
  std::map<Shard, Found> shards;
  std::vector<std::string> leftovers;
};

/// Not a stray such as `._version.v4` or `version copy.v4`, which other programs leave beside the files that they copy.
bool is_of_a_later_release(const std::string& name) {
  static const std::regex versioned(R"([\w/-]+\.v[2-9])");
  return name != version_file && std::ranges::count(earlier_version_files, name) == 0 &&
         std::regex_match(name, versioned);
}

Result<Inventory> take_inventory(const std::vector<FileInfo>& files) {
  Inventory inventory;
  for (const FileInfo& file : files) {
    Shard shard = 0;
    int64_t first = 0;
    std::sscanf(file.name.c_str(), "results/%5hu/page_%12" SCNd64, &shard, &first);
    if (file.name.ends_with(".new")) {
      inventory.leftovers.push_back(file.name);
    } else if (is_of_a_later_release(file.name)) {
      return fail("{} was written by a later release: run that release, or empty the data folder", file.name);
    } else if (const auto pack = Pack::from_file(file)) {
      Found& found = inventory.shards[shard];
      (is_shortcut(pack->tier) ? found.shortcuts : found.packs).push_back(*pack);
    } else if (first > 0 && file.name == Page::file_name(shard, first)) {
      inventory.shards[shard].pages.push_back(first);
    } else if (file.name == expired_file_name(shard)) {
      inventory.shards[shard].has_expired = true;
    }
  }
  return inventory;
}

std::optional<ByTier<Expired>> load_expired(Disk& disk, Shard shard) {
  const auto expired = load_whole(disk, expired_file_name(shard)).and_then([](const std::optional<SharedBytes>& bytes) {
    return unpack<ByTier<Expired>>(expired_format, bytes.value_or(SharedBytes()));
  });
  if (!expired) spdlog::warn("shard {}: {}", shard, expired.error().message);
  return expired ? std::optional(*expired) : std::nullopt;
}

/// Stands in for a damaged record, since a roll-up over heights that count as lost would never be served. Any other
/// heights count as lacking, and another replica says what became of them.
void infer_expiry(const RangeSet& blocks, Shelves& shelves) {
  if (blocks.empty()) return;
  for (size_t coarse = 1; coarse < all_tiers.size(); ++coarse) {
    for (const auto& [first, pack] : shelves.packs[coarse]) {
      for (size_t fine = 0; fine < coarse; ++fine) {
        const RangeSet gone =
            (RangeSet(pack->heights) & Range{1, blocks.hull().end}) - (fine == 0 ? blocks : shelves.held[fine]);
        if (gone.empty()) continue;
        shelves.expired[fine].heights |= gone;
        shelves.expired[fine].times.add(pack->times);
      }
    }
  }
}

Result<History> load_history(Disk& disk, const ArchiveLayout& layout, Shard shard, Found& found,
                             std::vector<std::string>& leftovers,
                             const std::function<Result<Page>(Shard, Range)>& load_page) {
  Shelves shelves;
  const auto expired = found.has_expired ? load_expired(disk, shard) : ByTier<Expired>{};
  shelves.expired = expired.value_or(ByTier<Expired>{});
  // A pack comes before those that it replaced, whose removal a crash may have undone.
  std::ranges::sort(found.packs, {}, [](const Pack& pack) {
    return std::tuple(pack.heights.begin, -pack.heights.end, -int64_t{pack.edition}, -pack.stamp);
  });
  for (const Pack& pack : found.packs) {
    if (shelves.accounted(pack.tier).contains(pack.heights)) {
      leftovers.push_back(pack.file_name());
    } else {
      shelves.add(std::make_shared<const Pack>(pack));
    }
  }
  History history{.shard = shard};
  history.shortcuts = std::make_shared<const Shortcuts>(load_shortcuts(disk, shard, found.shortcuts));
  for (const Pack& pack : found.shortcuts) {
    const PackPtr listed = history.shortcuts->pack_at(pack.tier, pack.times.begin);
    if (!listed || listed->file_name() != pack.file_name()) leftovers.push_back(pack.file_name());
  }
  for (const int64_t first : found.pages) {
    if (shelves.accounted(Tier::seconds).contains({first, first + layout.page_blocks})) {
      leftovers.push_back(Page::file_name(shard, first));
      continue;
    }
    auto page = load_page(shard, {first, first + layout.page_blocks});
    SOJOURN_TRY(page);
    if (!page->held.empty() && (page->held - shelves.expired[index_of(Tier::seconds)].heights).empty()) {
      leftovers.push_back(Page::file_name(shard, first));
      continue;
    }
    history.pages[first] = std::make_shared<const Page>(std::move(*page));
  }
  history.shelves = std::make_shared<const Shelves>(std::move(shelves));
  if (!expired) history.change_shelves([blocks = history.blocks()](Shelves& copy) { infer_expiry(blocks, copy); });
  return history;
}

}  // namespace

Result<> Library::mark_version() {
  if (!version_marked_) SOJOURN_TRY(disk_.create(std::string(version_file)));
  version_marked_ = true;
  return {};
}

Result<> Library::load_tip(Shard shard) {
  // Each repair takes at least the unreadable block away, or leaves a page in which it can be read.
  for (int64_t repaired = 0;;) {
    const HistoryPtr current = history(shard);
    const int64_t height = current->blocks().hull().end - 1;
    if (height < 1) return {};
    const auto block = reader_.block_at(*current, height);
    if (block) {
      const auto tip = tip_of(block->header);
      SOJOURN_TRY(tip);
      publish(shard, [&](History& history) { history.tip = *tip; });
      return {};
    }
    if (std::exchange(repaired, height) == height) return fail(block.error());
    SOJOURN_TRY(repair({shard, Tier::seconds, height}));
  }
}

Result<> Library::load(const std::vector<FileInfo>& files) {
  version_marked_ = std::ranges::count(files, version_file, &FileInfo::name) > 0;
  auto inventory = take_inventory(files);
  SOJOURN_TRY(inventory);
  for (const FileInfo& file : files) {
    if (file.name.ends_with(aside_ending)) aside_[file.name] = {};
  }
  for (auto& [shard, found] : inventory->shards) {
    auto loaded =
        load_history(disk_, layout_, shard, found, inventory->leftovers, std::bind_front(&Library::load_page, this));
    SOJOURN_TRY(loaded);
    // Linux reports a failed sync once and keeps the bytes in its cache, so only the draft tells of it now.
    for (const auto& [first, page] : loaded->pages) {
      if (std::erase(inventory->leftovers, Page::draft_name(shard, first)) > 0) unsafe_pages_.insert({shard, first});
    }
    publish(shard, [&](History& history) { history = std::move(*loaded); });
  }
  for (const std::string& name : inventory->leftovers) SOJOURN_TRY(disk_.remove(name));
  for (const auto& [shard, found] : inventory->shards) SOJOURN_TRY(load_tip(shard));
  for (const Suspect& mended : reader_.suspects()) reader_.acquit(mended);
  return {};
}

}  // namespace sojourn::store
