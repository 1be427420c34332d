#include "store/archive/reader.h"

namespace sojourn::store {

Suspect suspect_of(const Holder& holder) {
  if (const auto* pack = std::get_if<PackPtr>(&holder))
    return {(*pack)->shard, (*pack)->tier, (is_shortcut((*pack)->tier) ? (*pack)->times : (*pack)->heights).begin};
  const Page& page = *std::get<PagePtr>(holder);
  return {page.shard, Tier::seconds, page.heights.begin};
}

Result<std::shared_ptr<File>> Reader::file_of(const Holder& holder) {
  if (const auto* page = std::get_if<PagePtr>(&holder)) return (*page)->file;
  const auto& pack = std::get<PackPtr>(holder);
  if (auto kept = files_.find(pack)) return kept;
  auto opened = disk_.open(pack->file_name());
  if (opened) files_.put(pack, *opened, 1);
  return opened;
}

template <typename Read>
auto Reader::read(const Holder& holder, Read read_file) -> std::invoke_result_t<Read, const File&> {
  auto outcome = file_of(holder).and_then([&](const std::shared_ptr<File>& file) { return read_file(*file); });
  if (outcome) return outcome;
  const Suspect damaged = suspect_of(holder);
  suspect(damaged);
  const auto* pack = std::get_if<PackPtr>(&holder);
  return fail("{}: {}", pack != nullptr ? (*pack)->file_name() : Page::file_name(damaged.shard, damaged.height),
              outcome.error().message);
}

Result<std::shared_ptr<const Slabs>> Reader::slabs(const PackPtr& pack, Table table) {
  if (auto kept = slabs_.find({pack, table})) return kept;
  auto slabs = read(pack, [&](const File& file) { return read_slabs(file, table); });
  SOJOURN_TRY(slabs);
  auto shared = std::make_shared<const Slabs>(std::move(*slabs));
  slabs_.put({pack, table}, shared, 1);
  return shared;
}

Result<ListingPtr> Reader::listing(const PackPtr& pack, Table table, const Slab& slab, const DirectionFilter& wanted) {
  if (auto kept = listings_.find({pack, slab.extent.offset})) return kept;
  auto listing = read(pack, [&](const File& file) { return read_listing(file, table, slab, wanted); });
  SOJOURN_TRY(listing);
  constexpr size_t bookkeeping_bytes = 512;
  const size_t bytes = bookkeeping_bytes + listing->directions.capacity() * sizeof(Direction) +
                       listing->entries.capacity() * sizeof(Entry) +
                       listing->outlines.capacity() * sizeof(results::Outline);
  auto shared = std::make_shared<const Listing>(std::move(*listing));
  if (!wanted) listings_.put({pack, slab.extent.offset}, shared, bytes);
  return shared;
}

Result<std::shared_ptr<const PackSummary>> Reader::summary(const PackPtr& pack) {
  if (auto kept = summaries_.find(pack)) return kept;
  auto summary = read(pack, read_summary);
  SOJOURN_TRY(summary);
  auto shared = std::make_shared<const PackSummary>(std::move(*summary));
  summaries_.put(pack, shared, 1 + shared->blocks.size() / 16 + shared->pools.size() / 4);
  return shared;
}

Result<SharedBytes> Reader::sheet(const Holder& holder, const Entry& entry) {
  return read(holder, [&](const File& file) { return read_sheet(file, entry); });
}

Result<SharedBytes> Reader::stretch(const Holder& holder, Extent extent) {
  return read(holder, [&](const File& file) { return file.read(extent.offset, extent.size); }).map([](Bytes bytes) {
    return SharedBytes(std::move(bytes));
  });
}

Result<std::pair<Holder, BlockPlace>> Reader::locate(const History& history, int64_t height) {
  if (const PagePtr page = history.page_at(height)) {
    if (const PagedBlock* block = page->find(height)) return std::pair(Holder(page), block->place);
  } else if (const PackPtr pack = history.shelves->pack_at(Tier::seconds, height)) {
    const auto summarised = summary(pack);
    SOJOURN_TRY(summarised);
    const auto& places = (*summarised)->blocks;
    if (const size_t index = height - pack->heights.begin; index < places.size())
      return std::pair(Holder(pack), places[index]);
  }
  return fail("block {} of shard {} is not held", height, history.shard);
}

Result<Hash> Reader::hash_at(const History& history, int64_t height) {
  if (history.tip && height == history.height()) return history.tip->hash;
  return locate(history, height).map([](const auto& found) { return found.second.hash; });
}

Result<Block> Reader::block_at(const History& history, int64_t height) {
  const auto found = locate(history, height);
  SOJOURN_TRY(found);
  return read(found->first, [&](const File& file) { return read_block(file, found->second.extent); });
}

void Reader::drop_idle() {
  files_.drop_idle();
  summaries_.drop_idle();
  slabs_.drop_idle();
  listings_.drop_idle();
}

void Reader::forget(const PackPtr& pack) {
  files_.erase(pack);
  summaries_.erase(pack);
  for (const Table table : {Table::paths, Table::flows, Table::losses, Table::pools}) slabs_.erase({pack, table});
}

void Reader::suspect(const Suspect& suspect) {
  const std::lock_guard lock(mutex_);
  suspects_.insert(suspect);
}

std::set<Suspect> Reader::suspects() const {
  const std::lock_guard lock(mutex_);
  return suspects_;
}

void Reader::acquit(const Suspect& suspect) {
  const std::lock_guard lock(mutex_);
  suspects_.erase(suspect);
}

}  // namespace sojourn::store
