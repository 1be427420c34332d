#include "store/archive/pack.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cinttypes>

namespace sojourn::store {
namespace {

constexpr Format slabs_format{"a list of listings", 1};
constexpr Format summary_format{"a summary of results", 2};
constexpr Format first_summary_format{summary_format.name, 1};

struct FirstSummary {
  RangeSet times;
  uint64_t fingerprint = 0;
  std::vector<BlockPlace> blocks;
};

/// A pack's last record. It has a fixed size, so that it can be found from the end.
struct Tail {
  uint64_t version = 2;
  /// Where each table's slabs are listed, or in version 1 its whole listing, then the summary, then this record.
  std::array<uint64_t, results::table_count + 2> starts{};
};
constexpr uint32_t tail_bytes = record_header_bytes + sizeof(Tail);

/// A slab ends with the time that takes it past this.
constexpr size_t slab_entries = 4096;

Result<Tail> read_tail(const File& file) {
  if (file.size() < tail_bytes) return fail("the file is cut short");
  const auto record = read_record(file, {file.size() - tail_bytes, tail_bytes});
  SOJOURN_TRY(record);
  const auto tail = ByteReader(record->view()).fixed<Tail>();
  if (tail.version > Tail{}.version) return fail("the file has format version {}", tail.version);
  return tail;
}

Extent extent_in(const Tail& tail, size_t number) {
  return {tail.starts[number], static_cast<uint32_t>(tail.starts[number + 1] - tail.starts[number])};
}

/// `out` will be written at `offset`.
Slabs write_slabs(ByteWriter& out, uint64_t offset, const Listing& listing) {
  Slabs slabs;
  const std::vector<Entry>& entries = listing.entries;
  for (size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    const Second last_time = entries[std::min(begin + slab_entries, entries.size()) - 1].time;
    end = std::ranges::upper_bound(entries, last_time, {}, &Entry::time) - entries.begin();
    const auto [lowest, highest] =
        std::ranges::minmax(std::span(entries).first(end).subspan(begin), {}, &Entry::height);
    const size_t start = out.view().size();
    frame_record(out, encode_listing(listing, begin, end));
    slabs.push_back({{entries[begin].time, last_time + 1},
                     {lowest.height, highest.height + 1},
                     {offset + start, static_cast<uint32_t>(out.view().size() - start)}});
  }
  return slabs;
}

}  // namespace

RangeSet widened(const RangeSet& times, Second step) {
  RangeSet wide;
  for (const Range& range : times) wide.add({round_down(range.begin, step), round_up(range.end, step)});
  return wide;
}

RangeSet PackSummary::times_without(const FlowPool& pool) const {
  return pools.contains(pool) ? pools.at(pool) : times & pool.times();
}

std::vector<Table> PackSummary::tables() const {
  std::vector<Table> all{Table::paths, Table::flows, Table::losses};
  for (const auto& [table, slabs] : more_tables) all.push_back(table);
  return all;
}

std::string folder_of(Shard shard) { return fmt::format("results/{}/", shard); }

std::string Pack::file_name() const {
  return fmt::format("{}{}_{}_{}_{}_{}_{}{}.v1", folder_of(shard), name_of(tier), heights.begin, heights.end,
                     times.begin, times.end, stamp, edition == 0 ? "" : fmt::format("_{}", edition));
}

std::optional<Pack> Pack::from_file(const FileInfo& file) {
  Pack pack{.bytes = file.size};
  std::array<char, 16> tier{};
  std::sscanf(file.name.c_str(),
              "results/%5hu/%15[a-z]_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64 "_%12" SCNd64 "_%9" SCNu32,
              &pack.shard, tier.data(), &pack.heights.begin, &pack.heights.end, &pack.times.begin, &pack.times.end,
              &pack.stamp, &pack.edition);
  const auto* const named = std::ranges::find(tier_names, std::string_view(tier.data()));
  if (named == tier_names.end()) return std::nullopt;
  pack.tier = static_cast<Tier>(named - tier_names.begin());
  return pack.file_name() == file.name ? std::optional(pack) : std::nullopt;
}

Result<PackPtr> finish_pack(Disk& disk, File& file, const std::string& draft_name, Pack pack,
                            const std::map<Table, Listing>& listings, PackSummary summary) {
  Tail tail;
  ByteWriter out;
  size_t number = 0;
  const auto mark = [&] { tail.starts[number++] = file.size() + out.view().size(); };
  ByTable<Slabs> slabs;
  for (const auto& [table, listing] : listings) {
    for (const Entry& entry : listing.entries) {
      summary.times.add(period_at(pack.tier, entry.time));
      summary.fingerprint = XXH3_64bits_withSeed(&entry.check, sizeof entry.check, summary.fingerprint);
    }
    (index_of(table) < slabs.size() ? slabs[index_of(table)] : summary.more_tables[table]) =
        write_slabs(out, file.size(), listing);
  }
  for (const Slabs& some : slabs) {
    mark();
    frame_record(out, sojourn::pack(slabs_format, some));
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
  const auto tail = read_tail(file);
  SOJOURN_TRY(tail);
  const auto record = read_record(file, extent_in(*tail, results::table_count));
  SOJOURN_TRY(record);
  if (record->empty() || record->view().front() != first_summary_format.version)
    return unpack<PackSummary>(summary_format, *record);
  return unpack<FirstSummary>(first_summary_format, *record).map([](FirstSummary old) {
    return PackSummary{std::move(old.times), old.fingerprint, std::move(old.blocks)};
  });
}

Result<Slabs> read_slabs(const File& file, Table table) {
  if (index_of(table) >= results::table_count)
    return read_summary(file).map([&](PackSummary summary) { return std::move(summary.more_tables[table]); });
  const auto tail = read_tail(file);
  SOJOURN_TRY(tail);
  const Extent extent = extent_in(*tail, index_of(table));
  if (tail->version == 1) return Slabs{{all_time, all_time, extent}};
  return read_record(file, extent).and_then([](const SharedBytes& record) {
    return unpack<Slabs>(slabs_format, record);
  });
}

Result<Listing> read_listing(const File& file, Table table, const Slab& slab, const DirectionFilter& wanted) {
  return read_record(file, slab.extent).and_then([&](const SharedBytes& record) {
    return decode_listing(record.view(), table, wanted);
  });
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
    listings_[sheet.name.table].add(sheet, 0, size_);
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

Result<PackPtr> PackWriter::finish(PoolGaps pools) {
  SOJOURN_TRY(flush());
  std::map<Table, Listing> listings;
  for (auto& [table, builder] : listings_) listings[table] = builder.finish();
  auto pack = finish_pack(disk_, *file_, draft_name_, pack_, listings, {.pools = std::move(pools)});
  if (pack) file_.reset();
  return pack;
}

}  // namespace sojourn::store
