#include "store/archive/walk.h"

#include <algorithm>
#include <numeric>

namespace sojourn::store {
namespace {

/// What listing an entry, and what fetching a sheet, cost beside reading its bytes.
constexpr uint64_t entry_cost = 16;
constexpr uint64_t fetch_cost = 512;

/// Bounds the memory of one interval, at about 200 bytes an entry.
constexpr size_t most_open_entries = 1'000'000;

Second start_of(const Source* source) { return source->times.hull().begin; }

bool is_done(const Walk::Opened& opened) {
  const auto& entries = opened.listing->entries;
  return opened.position == entries.size() || entries[opened.position].time >= opened.source->times.hull().end;
}

std::vector<uint32_t> flows_with_loss(const Provisional& provisional) {
  std::vector<uint32_t> indices;
  for (const match::SegmentVerdict& one : provisional.verdict->segments) {
    if ((provisional.segments >> index_of(one.segment) & 1) == 0) continue;
    for (const match::Entry& entry : one.entries) {
      for (const match::Tally& tally : entry.flows) {
        if (tally.counts.lost > 0) indices.push_back(tally.flow);
      }
    }
  }
  std::ranges::sort(indices);
  indices.erase(std::ranges::unique(indices).begin(), indices.end());
  return indices;
}

std::vector<uint32_t> flows_among(const match::Verdict& verdict, std::span<const FlowKey> wanted) {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < verdict.flows.size(); ++index) {
    if (std::ranges::binary_search(wanted, verdict.flows[index])) indices.push_back(index);
  }
  return indices;
}

}  // namespace

uint32_t Directions::number_of(DirectionId id, const Direction& direction) {
  const auto [found, is_new] = numbers_.try_emplace(id, by_number_.size());
  if (is_new) by_number_.push_back(direction);
  return found->second;
}

Walk::Walk(Reader& reader, Directions& directions, std::span<const Source> sources, Rules rules)
    : reader_(reader), directions_(directions), rules_(std::move(rules)) {
  for (const Source& source : sources) waiting_.push({start_of(&source), &source});
}

/// Encoding a verdict costs far more than reading a stored sheet, and a ranking needs few of its flows.
std::shared_ptr<const LooseSheets> Walk::encode(const Provisional& provisional) const {
  const Direction direction{provisional.verdict->src_site, provisional.verdict->dst_site};
  if (rules_.wants_direction && !rules_.wants_direction(direction.first, direction.second)) return nullptr;
  if (rules_.table == Table::losses) {
    if (!provisional.shows_losses) return nullptr;
    const std::vector<uint32_t> flows = flows_with_loss(provisional);
    return flows.empty() ? nullptr : provisional.write(flows);
  }
  if (rules_.table == Table::paths || !rules_.only_flows) return provisional.write({});
  // One that has none of the flows is written whole, since its sheets still tell their rows what they wait for.
  return provisional.write(flows_among(*provisional.verdict, rules_.only_flows(direction)));
}

Result<> Walk::queue_slabs(const Source& source) {
  const auto slabs = reader_.slabs(std::get<PackPtr>(source.holder), rules_.table);
  SOJOURN_TRY(slabs);
  for (const Slab& slab : **slabs) {
    if (source.times.overlaps(slab.times))
      waiting_.push({std::max(slab.times.begin, start_of(&source)), &source, slab});
  }
  return {};
}

Result<> Walk::open(const Waiting& waiting) {
  const Source& source = *waiting.source;
  if (!source.provisional && source.block == nullptr && !waiting.slab) return queue_slabs(source);
  auto opened = std::make_unique<Opened>(Opened{.source = &source});
  const size_t table = index_of(rules_.table);
  if (source.provisional) {
    opened->loose = encode(*source.provisional);
    if (!opened->loose) return {};
    opened->listing = ListingPtr(opened->loose, &opened->loose->listings[table]);
  } else if (source.block != nullptr) {
    auto listing = source.block->listing(rules_.table, rules_.wants_direction);
    SOJOURN_TRY(listing);
    if (listing->entries.empty()) return {};
    opened->listing = std::make_shared<const Listing>(std::move(*listing));
  } else {
    auto listing =
        reader_.listing(std::get<PackPtr>(source.holder), rules_.table, *waiting.slab, rules_.wants_direction);
    SOJOURN_TRY(listing);
    opened->listing = std::move(*listing);
  }
  const Listing& listing = *opened->listing;
  cost_ += listing.entries.size() * entry_cost;
  opened->directions.reserve(listing.directions.size());
  for (const Direction& direction : listing.directions) {
    const bool wanted = !rules_.wants_direction || rules_.wants_direction(direction.first, direction.second);
    opened->directions.push_back(wanted ? directions_.number_of(listing.ids[opened->directions.size()], direction)
                                        : unwanted);
  }
  opened->position =
      std::ranges::lower_bound(listing.entries, start_of(&source), {}, &Entry::time) - listing.entries.begin();
  const bool any_wanted = std::ranges::any_of(opened->directions, [](uint32_t number) { return number != unwanted; });
  if (any_wanted && !is_done(*opened)) {
    const Second time = listing.entries[opened->position].time;
    if (open_.empty() || time < interval_.begin) interval_ = rules_.interval_at(time);
    open_entries_ += listing.entries.size();
    open_.push_back(std::move(opened));
  }
  if (open_entries_ > most_open_entries) return fail("one row would cover too much data; use a smaller step");
  return {};
}

Result<bool> Walk::next() {
  refs_.clear();
  stretches_.clear();
  groups_.clear();
  std::erase_if(open_, [](const auto& opened) { return is_done(*opened); });
  open_entries_ = 0;
  Second earliest = std::numeric_limits<Second>::max();
  for (const auto& opened : open_) {
    earliest = std::min(earliest, opened->listing->entries[opened->position].time);
    open_entries_ += opened->listing->entries.size();
  }
  if (!open_.empty()) interval_ = rules_.interval_at(earliest);

  while (!waiting_.empty() && (open_.empty() || waiting_.top().start < interval_.end)) {
    const Waiting next = waiting_.top();
    waiting_.pop();
    SOJOURN_TRY(open(next));
  }
  if (open_.empty()) return false;
  for (const auto& opened : open_) collect(*opened);
  group();
  return true;
}

void Walk::collect(Opened& opened) {
  const Listing& listing = *opened.listing;
  for (size_t& at = opened.position; at < listing.entries.size() && listing.entries[at].time < interval_.end; ++at) {
    const Entry& entry = listing.entries[at];
    const uint32_t direction = opened.directions[entry.direction];
    if (direction == unwanted || (entry.segments & rules_.segments) == 0 || !opened.source->times.contains(entry.time))
      continue;
    const results::Outline* outline = listing.outlines.empty() ? nullptr : &listing.outlines[at];
    if (outline != nullptr && rules_.wants_outline && !rules_.wants_outline(*outline)) continue;
    refs_.push_back(
        {&opened, &entry, outline, direction, opened.loose ? 0 : stretches_.add(opened.source->holder, entry)});
  }
}

void Walk::group() {
  // A counting sort, since there are few directions and may be many sheets.
  uint32_t highest = 0;
  for (const Ref& ref : refs_) highest = std::max(highest, ref.direction);
  std::vector<uint32_t> places(highest + 2);
  for (const Ref& ref : refs_) ++places[ref.direction + 1];
  std::partial_sum(places.begin(), places.end(), places.begin());
  std::vector<Ref> sorted(refs_.size());
  for (const Ref& ref : refs_) sorted[places[ref.direction]++] = ref;
  refs_ = std::move(sorted);
  for (uint32_t begin = 0; const uint32_t end : places) {
    if (end > begin) groups_.push_back(std::span(refs_).first(end).subspan(std::exchange(begin, end)));
  }
  std::ranges::sort(groups_, {}, [&](std::span<const Ref> group) -> const Direction& {
    return directions_[group.front().direction];
  });
}

std::vector<results::LazySheet> Walk::sheets_of(std::span<const Ref> refs) {
  std::vector<results::LazySheet> sheets;
  sheets.reserve(refs.size());
  for (const Ref& ref : refs) {
    sheets.push_back({ref.entry->time, ref.outline != nullptr ? ref.outline->first : FlowKey{},
                      [this, &ref]() -> Result<SharedBytes> {
                        cost_ += fetch_cost + ref.entry->size;
                        if (ref.opened->loose) return ref.opened->loose->sheets[ref.entry->offset];
                        return stretches_.read(ref.opened->source->holder, *ref.entry, ref.stretch);
                      }});
    const auto& provisional = ref.opened->source->provisional;
    sheets.back().losses_pending = provisional && !provisional->shows_losses;
    const auto* pack = std::get_if<PackPtr>(&ref.opened->source->holder);
    if (pack != nullptr && *pack) sheets.back().length = resolution_of((*pack)->tier);
  }
  return sheets;
}

}  // namespace sojourn::store
