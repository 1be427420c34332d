#include "store/archive/listing.h"

#include <xxh_x86dispatch.h>

#include <algorithm>
#include <numeric>

namespace sojourn::store {
namespace {

constexpr Format listing_format{"a listing of results", 2};
constexpr Format first_listing_format{listing_format.name, 1};
constexpr size_t usual_directions = 64;

struct FirstEntry {
  Second time = 0;
  int64_t height = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t check = 0;
  uint32_t direction = 0;
};

struct FirstListing {
  std::vector<Direction> directions;
  std::vector<FirstEntry> entries;
  std::vector<results::Outline> outlines;
};

/// `order` has an index into the listing for each place in the new one.
void rearrange(Listing& listing, const std::vector<uint32_t>& order) {
  const auto pick = [&](auto& items) {
    std::remove_reference_t<decltype(items)> picked;
    picked.reserve(order.size());
    for (const uint32_t index : order) picked.push_back(items[index]);
    items = std::move(picked);
  };
  pick(listing.entries);
  if (!listing.outlines.empty()) pick(listing.outlines);
}

std::vector<uint32_t> sorted_indices(size_t begin, size_t end, const auto& key_of) {
  std::vector<uint32_t> order(end - begin);
  std::iota(order.begin(), order.end(), begin);
  std::ranges::stable_sort(order, {}, key_of);
  return order;
}

/// `indices` are of one direction, and `first` is the index that has rank 0.
void write_entries(ByteWriter& out, const Listing& listing, std::span<const uint32_t> indices, size_t first) {
  Entry previous;
  results::Outline outline;
  for (const uint32_t index : indices) {
    const Entry& entry = listing.entries[index];
    out.varint(index - std::exchange(first, index));
    put(out, entry.time - previous.time);
    put(out, entry.height - previous.height);
    put(out, static_cast<int64_t>(entry.offset - previous.offset));
    out.varint(uint64_t{entry.size} << match::main_segment_count | (entry.segments & results::filed_segments));
    out.fixed(entry.check);
    if (!listing.outlines.empty())
      results::write_outline(out, std::exchange(outline, listing.outlines[index]), listing.outlines[index]);
    previous = entry;
  }
}

/// Calls `keep` with each entry's rank, the entry and its outline.
bool read_entries(ByteView bytes, uint32_t direction, bool has_outlines, const auto& keep) {
  ByteReader in(bytes);
  const auto add_step = [&](auto& value) { value = static_cast<uint64_t>(value) + unzigzag(in.varint()); };
  Entry entry{.direction = direction};
  results::Outline outline;
  for (uint64_t rank = 0; !in.rest().empty();) {
    rank += in.varint();
    add_step(entry.time);
    add_step(entry.height);
    add_step(entry.offset);
    const uint64_t size_and_segments = in.varint();
    entry.size = static_cast<uint32_t>(size_and_segments >> match::main_segment_count);
    entry.segments = results::unfiled(size_and_segments & results::filed_segments);
    entry.check = in.fixed<uint32_t>();
    if (has_outlines) results::read_outline(in, outline);
    if (!keep(rank, entry, outline)) return false;
  }
  return !in.failed();
}

std::optional<Listing> read_listing(ByteView bytes, bool has_outlines, const DirectionFilter& wanted) {
  ByteReader in(bytes);
  if (in.fixed<uint8_t>() != listing_format.version) return std::nullopt;
  Listing listing;
  const size_t count = in.count();
  // With all directions each entry goes straight to its place. A few are gathered, and then sorted.
  std::vector<uint64_t> ranks;
  listing.entries.resize(wanted ? 0 : count);
  listing.outlines.resize(wanted || !has_outlines ? 0 : count);
  listing.directions.reserve(wanted ? 0 : std::min(count, usual_directions));
  const auto keep = [&](uint64_t rank, const Entry& entry, const results::Outline& outline) {
    if (wanted) {
      ranks.push_back(std::exchange(rank, ranks.size()));
      listing.entries.emplace_back();
      if (has_outlines) listing.outlines.emplace_back();
    }
    if (rank >= listing.entries.size()) return false;
    listing.entries[rank] = entry;
    if (has_outlines) listing.outlines[rank] = outline;
    return true;
  };
  while (!in.rest().empty()) {
    const std::string_view src_site = text_of(in.sized());
    const std::string_view dst_site = text_of(in.sized());
    const ByteView entries = in.sized();
    if (wanted && !wanted(src_site, dst_site)) continue;
    if (!read_entries(entries, listing.directions.size(), has_outlines, keep)) return std::nullopt;
    listing.directions.emplace_back(src_site, dst_site);
  }
  if (!std::ranges::is_sorted(ranks))
    rearrange(listing, sorted_indices(0, ranks.size(), [&](uint32_t index) { return ranks[index]; }));
  return in.failed() ? std::nullopt : std::optional(std::move(listing));
}

}  // namespace

uint32_t check_of(ByteView bytes) { return static_cast<uint32_t>(XXH3_64bits_dispatch(bytes.data(), bytes.size())); }

DirectionId id_of(std::string_view src_site, std::string_view dst_site) {
  return DirectionId{config::id_of(src_site)} << 32 | config::id_of(dst_site);
}

uint32_t ListingBuilder::number_of(DirectionId id, std::string_view src_site, std::string_view dst_site) {
  const auto [found, is_new] = numbers_.try_emplace(id, listing_.directions.size());
  if (is_new) {
    listing_.directions.emplace_back(src_site, dst_site);
    listing_.ids.push_back(id);
  }
  return found->second;
}

void ListingBuilder::add(const results::Sheet& sheet, int64_t height, uint64_t offset) {
  const auto& [time, src_site, dst_site, table] = sheet.name;
  listing_.entries.push_back(
      {.time = time,
       .height = height,
       .offset = offset,
       .size = static_cast<uint32_t>(sheet.bytes.size()),
       .check = check_of(sheet.bytes.view()),
       .direction = number_of(id_of(src_site, dst_site), src_site, dst_site),
       .segments = has_rows(table) ? results::segments_in(sheet.bytes.view()) : results::every_segment});
  if (sheet.outline) listing_.outlines.push_back(*sheet.outline);
}

void ListingBuilder::add(const Listing& listing) {
  std::vector<uint32_t> numbers;
  numbers.reserve(listing.directions.size());
  for (const auto& [src_site, dst_site] : listing.directions)
    numbers.push_back(number_of(listing.ids[numbers.size()], src_site, dst_site));
  for (const Entry& entry : listing.entries) listing_.entries.emplace_back(entry).direction = numbers[entry.direction];
  listing_.outlines.insert(listing_.outlines.end(), listing.outlines.begin(), listing.outlines.end());
}

Listing ListingBuilder::finish() {
  Listing listing = std::exchange(listing_, {});
  numbers_.clear();
  const auto time_of = [&](uint32_t index) { return listing.entries[index].time; };
  if (!std::ranges::is_sorted(listing.entries, {}, &Entry::time))
    rearrange(listing, sorted_indices(0, listing.entries.size(), time_of));
  return listing;
}

Bytes encode_listing(const Listing& listing, size_t begin, size_t end) {
  const auto direction_of = [&](uint32_t index) { return listing.entries[index].direction; };
  const std::vector<uint32_t> order = sorted_indices(begin, end, direction_of);
  ByteWriter out;
  ByteWriter entries;
  out.fixed(listing_format.version);
  out.varint(order.size());
  for (auto first = order.begin(); first != order.end(); entries.clear()) {
    const auto last = std::ranges::upper_bound(first, order.end(), direction_of(*first), {}, direction_of);
    put(out, listing.directions[direction_of(*first)]);
    write_entries(entries, listing, {std::exchange(first, last), last}, begin);
    out.sized(entries.view());
  }
  return out.take();
}

Result<Listing> decode_listing(ByteView bytes, results::Table table, const DirectionFilter& wanted) {
  const bool has_outlines = results::has_outlines(table);
  std::optional<Listing> listing;
  if (bytes.empty() || bytes.front() != first_listing_format.version) {
    listing = read_listing(bytes, has_outlines, wanted);
  } else if (auto whole = unpack<FirstListing>(first_listing_format, bytes)) {
    listing = {std::move(whole->directions), {}, std::move(whole->outlines)};
    for (const auto& [time, height, offset, size, check, direction] : whole->entries)
      listing->entries.push_back({time, height, offset, size, check, direction});
  }
  const auto has_direction = [&](const Entry& entry) { return entry.direction < listing->directions.size(); };
  if (!listing || listing->outlines.size() != (has_outlines ? listing->entries.size() : 0) ||
      !std::ranges::all_of(listing->entries, has_direction)) {
    return fail("{} is damaged", listing_format.name);
  }
  listing->ids.reserve(listing->directions.size());
  for (const auto& [src_site, dst_site] : listing->directions) listing->ids.push_back(id_of(src_site, dst_site));
  return std::move(*listing);
}

}  // namespace sojourn::store
