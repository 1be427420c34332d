#include "store/archive/pack.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cinttypes>
#include <numeric>

namespace sojourn::store {
namespace {

constexpr Format listing_format{"a listing of results", 1};
constexpr Format summary_format{"a summary of results", 1};

/// A pack's last record. It has a fixed size, so that it can be found from the end.
struct Tail {
  uint64_t version = 1;
  /// Where each listing starts, then the summary, then this record.
  std::array<uint64_t, results::table_count + 2> starts{};
};
constexpr uint32_t tail_bytes = record_header_bytes + sizeof(Tail);

uint32_t check_of(ByteView bytes) { return static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size())); }

Result<SharedBytes> read_end_record(const File& file, size_t number) {
  if (file.size() < tail_bytes) return fail("the file is cut short");
  const auto record = read_record(file, {file.size() - tail_bytes, tail_bytes});
  SOJOURN_TRY(record);
  const auto tail = ByteReader(record->view()).fixed<Tail>();
  if (tail.version != Tail{}.version) return fail("the file has format version {}", tail.version);
  return read_record(file, {tail.starts[number], static_cast<uint32_t>(tail.starts[number + 1] - tail.starts[number])});
}

}  // namespace

std::string folder_of(Shard shard) { return fmt::format("results/{}/", shard); }

std::string Pack::file_name() const {
  return fmt::format("{}{}_{}_{}_{}_{}_{}.v1", folder_of(shard), name_of(tier), heights.begin, heights.end, times.begin,
                     times.end, stamp);
}

std::optional<Pack> Pack::from_file(const FileInfo& file) {
  Pack pack{.bytes = file.size};
  std::array<char, 8> tier{};
  std::sscanf(file.name.c_str(),
              "results/%5hu/%7[a-z]_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64, &pack.shard,
              tier.data(), &pack.heights.begin, &pack.heights.end, &pack.times.begin, &pack.times.end, &pack.stamp);
  for (const Tier candidate : all_tiers) {
    pack.tier = candidate;
    if (std::string_view(tier.data()) == name_of(candidate) && pack.file_name() == file.name) return pack;
  }
  return std::nullopt;
}

uint32_t ListingBuilder::number_of(const Direction& direction) {
  const auto [found, is_new] = numbers_.try_emplace(direction, listing_.directions.size());
  if (is_new) listing_.directions.push_back(direction);
  return found->second;
}

void ListingBuilder::add(const results::Sheet& sheet, int64_t height, uint64_t offset) {
  listing_.entries.push_back({.time = sheet.name.time,
                              .height = height,
                              .offset = offset,
                              .size = static_cast<uint32_t>(sheet.bytes.size()),
                              .check = check_of(sheet.bytes.view()),
                              .direction = number_of({sheet.name.src_site, sheet.name.dst_site})});
  if (sheet.outline) listing_.outlines.push_back(*sheet.outline);
}

void ListingBuilder::add(const Listing& listing) {
  for (Entry entry : listing.entries) {
    entry.direction = number_of(listing.directions[entry.direction]);
    listing_.entries.push_back(entry);
  }
  listing_.outlines.insert(listing_.outlines.end(), listing.outlines.begin(), listing.outlines.end());
}

Listing ListingBuilder::finish() {
  std::vector<size_t> order(listing_.entries.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return listing_.entries[index].time; });
  Listing sorted{.directions = listing_.directions};
  sorted.entries.reserve(order.size());
  sorted.outlines.reserve(listing_.outlines.size());
  for (const size_t index : order) {
    sorted.entries.push_back(listing_.entries[index]);
    if (!listing_.outlines.empty()) sorted.outlines.push_back(listing_.outlines[index]);
  }
  return sorted;
}

Result<PackPtr> finish_pack(Disk& disk, File& file, const std::string& draft_name, Pack pack,
                            const ByTable<Listing>& listings, std::vector<BlockPlace> blocks) {
  PackSummary summary{.blocks = std::move(blocks)};
  Tail tail;
  ByteWriter out;
  size_t number = 0;
  const auto mark = [&] { tail.starts[number++] = file.size() + out.view().size(); };
  for (const Listing& listing : listings) {
    for (const Entry& entry : listing.entries) {
      summary.times.add({entry.time, entry.time + resolution_of(pack.tier)});
      summary.fingerprint = XXH3_64bits_withSeed(&entry.check, sizeof entry.check, summary.fingerprint);
    }
    mark();
    frame_record(out, sojourn::pack(listing_format, listing));
  }
  mark();
  frame_record(out, sojourn::pack(summary_format, summary));
  mark();
  frame_record(out, {reinterpret_cast<const uint8_t*>(&tail), sizeof tail});

  SOJOURN_TRY(file.append(out.view()));
  SOJOURN_TRY(file.sync());
  pack.times = summary.times.hull();
  pack.bytes = file.size();
  SOJOURN_TRY(disk.rename(draft_name, pack.file_name()));
  return std::make_shared<const Pack>(pack);
}

Result<PackSummary> read_summary(const File& file) {
  const auto record = read_end_record(file, results::table_count);
  SOJOURN_TRY(record);
  return unpack<PackSummary>(summary_format, *record);
}

Result<Listing> read_listing(const File& file, Table table) {
  const auto record = read_end_record(file, index_of(table));
  SOJOURN_TRY(record);
  auto listing = unpack<Listing>(listing_format, *record);
  SOJOURN_TRY(listing);
  const bool sound = listing->outlines.size() == (table == Table::flows ? listing->entries.size() : 0) &&
                     std::ranges::all_of(listing->entries, [&](const Entry& entry) {
                       return entry.direction < listing->directions.size();
                     });
  if (!sound) return fail("{} is damaged", listing_format.name);
  return listing;
}

Result<SharedBytes> read_sheet(const File& file, const Entry& entry) {
  auto bytes = file.read(entry.offset, entry.size);
  SOJOURN_TRY(bytes);
  if (check_of(*bytes) != entry.check) return fail("the rows at byte {} are damaged", entry.offset);
  return std::move(*bytes);
}

PackWriter::PackWriter(Disk& disk, std::string draft_name, const Pack& pack)
    : disk_(disk), draft_name_(std::move(draft_name)), pack_(pack) {}

PackWriter::~PackWriter() {
  // A draft that cannot be removed now is removed at the next start.
  if (file_) std::ignore = disk_.remove(draft_name_);
}

Result<> PackWriter::add(std::span<const results::Sheet> sheets) {
  constexpr size_t write_bytes = 1 << 20;
  for (const results::Sheet& sheet : sheets) {
    listings_[index_of(sheet.name.table)].add(sheet, 0, size_);
    unwritten_.raw(sheet.bytes.view());
    size_ += sheet.bytes.size();
  }
  return unwritten_.view().size() < write_bytes ? Result<>() : flush();
}

Result<> PackWriter::flush() {
  if (!file_) {
    auto created = disk_.create(draft_name_);
    SOJOURN_TRY(created);
    file_ = std::move(*created);
  }
  SOJOURN_TRY(file_->append(unwritten_.view()));
  unwritten_.clear();
  return {};
}

Result<PackPtr> PackWriter::finish() {
  SOJOURN_TRY(flush());
  ByTable<Listing> listings;
  std::ranges::transform(listings_, listings.begin(), &ListingBuilder::finish);
  auto pack = finish_pack(disk_, *file_, draft_name_, pack_, listings, {});
  if (pack) file_.reset();
  return pack;
}

}  // namespace sojourn::store
