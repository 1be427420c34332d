#include "store/archive/page.h"

#include <algorithm>

#include "base/salvaged.h"

namespace sojourn::store {
namespace {

/// Unlike any other record's first byte, since a page that was being sealed also holds listings.
constexpr Format block_format{"a stored block", 0x81};

/// The body is the last field of its record.
Result<PagedBlock> index_block(const Block& block, Extent extent) {
  const auto sheets = results::sheets_of(block.body);
  SOJOURN_TRY(sheets);
  const auto height = static_cast<int64_t>(block.header.height);
  const uint64_t body_offset = extent.offset + extent.size - block.body.size();
  ByTable<ListingBuilder> builders;
  for (const results::Sheet& sheet : *sheets) {
    builders[index_of(sheet.name.table)].add(sheet, height,
                                             body_offset + (sheet.bytes.view().data() - block.body.view().data()));
  }
  PagedBlock paged{.place = {height, results::hash_of(block.header), extent}};
  RangeSet times;
  for (size_t table = 0; table < builders.size(); ++table) {
    const Listing listing = builders[table].finish();
    if (listing.entries.empty()) continue;
    times.add({listing.entries.front().time, listing.entries.back().time + 1});
    paged.listings[table] = encode_listing(listing, 0, listing.entries.size());
    paged.listings[table].shrink_to_fit();
  }
  paged.times = times.hull();
  return paged;
}

void insert(Page& page, PagedBlock block) {
  const int64_t height = block.place.height;
  const Range times = block.times;
  page.held.add(height);
  page.blocks.insert(std::ranges::upper_bound(page.blocks, height, {}, &Page::Held::height),
                     {height, times, &page.owner->emplace_back(std::move(block))});
}

/// Visits the intact blocks of `file` that `page` lacks.
Result<Scan> scan_blocks(const File& file, const Page& page, const std::function<void(Extent, const Block&)>& visit) {
  return scan_records(file, [&](Extent extent, ByteView payload) {
    const auto block = decode_block(Bytes(payload.begin(), payload.end()));
    if (!block || block->header.shard != page.shard) return;
    const auto height = static_cast<int64_t>(block->header.height);
    if (page.heights.contains(height) && !page.held.contains(height)) visit(extent, *block);
  });
}

}  // namespace

Result<Listing> PagedBlock::listing(Table table, const DirectionFilter& wanted) const {
  const Bytes& bytes = listings[index_of(table)];
  return bytes.empty() ? Listing() : decode_listing(bytes, table, wanted);
}

size_t room_for(const Block& block) { return sizeof block + block.header.final_ranges.size() + block.body.size(); }

void frame_block(ByteWriter& out, const Block& block) {
  frame_record(out, [&] {
    out.fixed(block_format.version);
    put(out, block);
  });
}

Result<Block> decode_block(const SharedBytes& payload) { return unpack<Block>(block_format, payload); }

Result<Block> read_block(const File& file, Extent extent) { return read_record(file, extent).and_then(decode_block); }

std::string Page::file_name(Shard shard, int64_t first_height) {
  return fmt::format("{}page_{}.v1", folder_of(shard), first_height);
}

std::string Page::draft_name(Shard shard, int64_t first_height) { return file_name(shard, first_height) + ".new"; }

Result<Page> Page::create(Disk& disk, Shard shard, Range heights) {
  auto file = disk.create(file_name(shard, heights.begin));
  SOJOURN_TRY(file);
  return Page{.shard = shard, .heights = heights, .file = std::move(*file)};
}

Result<Page> Page::load(Disk& disk, Shard shard, Range heights) {
  auto file = disk.open(file_name(shard, heights.begin));
  SOJOURN_TRY(file);
  Page page{.shard = shard, .heights = heights, .file = std::move(*file)};
  const auto scan = scan_blocks(*page.file, page, [&](Extent extent, const Block& block) {
    if (auto indexed = index_block(block, extent)) insert(page, std::move(*indexed));
  });
  SOJOURN_TRY(scan);
  if (scan->intact_end < page.file->size()) SOJOURN_TRY(page.file->truncate(scan->intact_end));
  return page;
}

Result<bool> Page::scan_what_reads(Shard shard, Range heights, const File& source,
                                   const std::function<void(const Block&)>& visit) {
  const Salvaged salvaged(source);
  Page seen{.shard = shard, .heights = heights};
  SOJOURN_TRY(scan_blocks(salvaged, seen, [&](Extent, const Block& block) {
    seen.held.add(static_cast<int64_t>(block.header.height));
    visit(block);
  }));
  return !salvaged.has_holes();
}

Result<> Page::append(const Block& block) {
  ByteWriter out;
  out.reserve(room_for(block));
  frame_block(out, block);
  auto indexed = index_block(block, {file->size(), static_cast<uint32_t>(out.view().size())});
  SOJOURN_TRY(indexed);
  SOJOURN_TRY(file->append(out.view()));
  insert(*this, std::move(*indexed));
  return {};
}

const PagedBlock* Page::find(int64_t height) const {
  return held.contains(height) ? std::ranges::lower_bound(blocks, height, {}, &Held::height)->block : nullptr;
}

Result<PackPtr> Page::seal(Disk& disk, Second stamp) const {
  std::map<Table, Listing> listings;
  for (const Table table : {Table::paths, Table::flows, Table::losses}) {
    ListingBuilder builder;
    for (const Held& one : blocks)
      SOJOURN_TRY(one.block->listing(table).map([&](const Listing& some) { builder.add(some); }));
    listings[table] = builder.finish();
  }
  std::vector<BlockPlace> places;
  places.reserve(blocks.size());
  for (const Held& one : blocks) places.push_back(one.block->place);
  return finish_pack(disk, *file, file_name(shard, heights.begin),
                     {.shard = shard, .tier = Tier::seconds, .heights = heights, .stamp = stamp}, listings,
                     {.blocks = std::move(places)});
}

}  // namespace sojourn::store
