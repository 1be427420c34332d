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
constexpr size_t most_entries_a_slice = most_open_entries / 4;

Second start_of(const Source* source) { return source->times.hull().begin; }

bool is_done(const Walk::Opened& opened) {
  const auto& entries = opened.listing->entries;
  return opened.position == entries.size() || entries[opened.position].time >= opened.source->times.hull().end;
}

auto place_of(const results::Position& position) {
  return std::tie(position.src_site, position.dst_site, position.flow);
}

/// The first at which the sheet may have a row.
auto place_of(const Listing& listing, size_t index) {
  static constexpr FlowKey any;
  const Direction& direction = listing.directions[listing.entries[index].direction];
  return std::tie(direction.first, direction.second, listing.outlines.empty() ? any : listing.outlines[index].first);
}

bool has_any_within(std::span<const FlowKey> flows, const results::Outline& outline) {
  const auto next = std::ranges::lower_bound(flows, outline.first);
  return next != flows.end() && *next <= outline.last;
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
Result<std::shared_ptr<const LooseSheets>> Walk::encode(const Provisional& provisional) const {
  const Direction direction{provisional.verdict->src_site, provisional.verdict->dst_site};
  if (rules_.wants_direction && !rules_.wants_direction(direction.first, direction.second)) return nullptr;
  if (rules_.table == Table::losses && !provisional.shows_losses) return nullptr;
  if (provisional.is_encoded) return provisional.write({});
  if (rules_.table == Table::losses) {
    const std::vector<uint32_t> flows = flows_with_loss(provisional);
    if (flows.empty()) return nullptr;
    return provisional.write(flows);
  }
  if (rules_.table == Table::paths || !rules_.only_flows) return provisional.write({});
  // One that has none of the flows is written whole, since its sheets still tell their rows what they wait for.
  return provisional.write(flows_among(*provisional.verdict, rules_.only_flows(direction)));
}

Result<> Walk::queue_slabs(const Source& source) {
  if (source.table) return queue_slabs(source, *source.table);
  if (has_episodes(source.tier())) return queue_slabs(source, Table::episodes);
  if (!is_shortcut(source.tier())) return queue_slabs(source, rules_.table);
  if (rules_.table == Table::flows && rules_.brief_flows) SOJOURN_TRY(queue_slabs(source, *rules_.brief_flows));
  return queue_slabs(source, rules_.table == Table::losses ? Table::ranked_losses : rules_.table);
}

Result<> Walk::queue_slabs(const Source& source, Table table) {
  const auto slabs = reader_.slabs(std::get<PackPtr>(source.holder), table);
  SOJOURN_TRY(slabs);
  for (const Slab& slab : **slabs) {
    if (source.times.overlaps(slab.times))
      waiting_.push({std::max(slab.times.begin, start_of(&source)), &source, slab, table});
  }
  return {};
}

Result<> Walk::open(const Waiting& waiting) {
  SOJOURN_TRY(check_going_on());
  const Source& source = *waiting.source;
  if (source.pack() != nullptr && !waiting.slab) return queue_slabs(source);
  auto opened = std::make_unique<Opened>(Opened{&source, waiting.slab ? waiting.table : rules_.table});
  const size_t table = index_of(rules_.table);
  if (source.pooled) opened->table = Table::pools;
  if (source.provisional || source.pooled) {
    auto loose = source.provisional ? encode(*source.provisional) : source.pooled;
    SOJOURN_TRY(loose);
    opened->loose = std::move(*loose);
    if (!opened->loose) return {};
    opened->listing = ListingPtr(opened->loose, &opened->loose->listings[table]);
  } else if (source.block != nullptr) {
    auto listing = source.block->listing(rules_.table, rules_.wants_direction);
    SOJOURN_TRY(listing);
    if (listing->entries.empty()) return {};
    opened->listing = std::make_shared<const Listing>(std::move(*listing));
  } else {
    auto listing =
        reader_.listing(std::get<PackPtr>(source.holder), waiting.table, *waiting.slab, rules_.wants_direction);
    SOJOURN_TRY(listing);
    opened->listing = std::move(*listing);
  }
  const Listing& whole = *opened->listing;
  cost_ += whole.entries.size() * entry_cost;
  opened->directions.reserve(whole.directions.size());
  for (const Direction& direction : whole.directions) {
    const bool wanted = !rules_.wants_direction || rules_.wants_direction(direction.first, direction.second);
    opened->directions.push_back(wanted ? directions_.number_of(whole.ids[opened->directions.size()], direction)
                                        : unwanted);
  }
  const Range interval = rules_.interval_at(waiting.start);
  const bool is_long = interval.end - interval.begin > resolution_of(Tier::hours);
  if (is_long && waiting.slab && rules_.wants_outline && (!whole.outlines.empty() || rules_.slice_start))
    keep_only_wanted(*opened);
  const Listing& listing = *opened->listing;
  opened->position =
      std::ranges::lower_bound(listing.entries, start_of(&source), {}, &Entry::time) - listing.entries.begin();
  const bool any_wanted = std::ranges::any_of(opened->directions, [](uint32_t number) { return number != unwanted; });
  if (any_wanted && !is_done(*opened)) {
    const Second time = listing.entries[opened->position].time;
    if (open_.empty() || time < interval_.begin) interval_ = rules_.interval_at(time);
    open_entries_ += listing.entries.size();
    open_.push_back(std::move(opened));
  }
  if (is_long && rules_.slice_start && open_entries_ > entries_after_halving_ + most_entries_a_slice) halve_slice();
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
  if (horizon_) horizon_->time = interval_.begin;
  for (const auto& opened : open_) collect(*opened);
  group();
  return true;
}

Result<> Walk::for_each_interval(const std::function<Result<>()>& visit) {
  for (;;) {
    const auto more = next();
    SOJOURN_TRY(more);
    if (!*more) return {};
    SOJOURN_TRY(visit());
  }
}

Result<> Walk::check_going_on() const {
  return !rules_.goes_on || rules_.goes_on() ? Result<>() : fail("the reading was stopped");
}

bool Walk::wants(const Opened& opened, size_t index) const {
  const Entry& entry = opened.listing->entries[index];
  const uint32_t direction = opened.directions[entry.direction];
  if (direction == unwanted || (entry.segments & rules_.segments) == 0 || !opened.source->times.contains(entry.time))
    return false;
  if (opened.listing->outlines.empty()) return true;
  const results::Outline& outline = opened.listing->outlines[index];
  if (opened.table == Table::pools) return opened.source->pool.value_or(outline.first) == outline.first;
  return !rules_.wants_outline || rules_.wants_outline(outline);
}

/// A long row of a few flows opens many listings at once, and needs few sheets of each.
void Walk::keep_only_wanted(Opened& opened) const {
  const Listing& all = *opened.listing;
  std::vector<std::span<const FlowKey>> only(all.directions.size());
  for (size_t index = 0; rules_.only_flows && index < only.size(); ++index) {
    if (opened.directions[index] != unwanted) only[index] = rules_.only_flows(all.directions[index]);
  }
  Listing few{.directions = all.directions, .ids = all.ids};
  const bool has_outlines = !all.outlines.empty();
  for (size_t index = std::exchange(opened.position, 0); index < all.entries.size(); ++index) {
    if (!wants(opened, index) || !is_in_slice(all, index)) continue;
    if (has_outlines && rules_.only_flows && !has_any_within(only[all.entries[index].direction], all.outlines[index]))
      continue;
    few.entries.push_back(all.entries[index]);
    if (has_outlines) few.outlines.push_back(all.outlines[index]);
  }
  opened.listing = std::make_shared<const Listing>(std::move(few));
}

bool Walk::is_in_slice(const Listing& listing, size_t index) const {
  if (horizon_ && place_of(listing, index) >= place_of(*horizon_)) return false;
  const auto& start = rules_.slice_start;
  if (!start || start->src_site.empty() || rules_.interval_at(listing.entries[index].time).begin > start->time)
    return true;
  const auto& [src_site, dst_site] = listing.directions[listing.entries[index].direction];
  return std::tie(src_site, dst_site, listing.outlines.empty() ? start->flow : listing.outlines[index].last) >=
         place_of(*start);
}

void Walk::halve_slice() {
  const results::Position start = rules_.slice_start.value_or(results::Position());
  std::vector<std::pair<const Listing*, size_t>> later;
  for (const auto& opened : open_) {
    for (size_t index = opened->position; index < opened->listing->entries.size(); ++index) {
      const auto place = place_of(*opened->listing, index);
      if (place > place_of(start) && (!horizon_ || place < place_of(*horizon_)))
        later.emplace_back(opened->listing.get(), index);
    }
  }
  if (!later.empty()) {
    const auto middle = later.begin() + std::ssize(later) / 2;
    std::ranges::nth_element(later, middle, {}, [](const auto& sheet) { return place_of(*sheet.first, sheet.second); });
    const auto [src_site, dst_site, flow] = place_of(*middle->first, middle->second);
    horizon_ = {interval_.begin, src_site, dst_site, flow};
    open_entries_ = 0;
    for (const auto& opened : open_) {
      if (opened->source->pack() != nullptr) keep_only_wanted(*opened);
      open_entries_ += opened->listing->entries.size();
    }
  }
  entries_after_halving_ = open_entries_;
}

void Walk::keep_to_slice(const Direction& direction, results::MergeRules& rules) const {
  const auto cuts_it = [&](const results::Position& place) {
    return place.time == interval_.begin && place.src_site == direction.first && place.dst_site == direction.second;
  };
  if (rules_.slice_start && cuts_it(*rules_.slice_start))
    rules.first_flow = std::max(rules.first_flow, rules_.slice_start->flow);
  if (horizon_ && cuts_it(*horizon_)) rules.end_flow = horizon_->flow;
}

void Walk::collect(Opened& opened) {
  const Listing& listing = *opened.listing;
  for (size_t& at = opened.position; at < listing.entries.size() && listing.entries[at].time < interval_.end; ++at) {
    if (!wants(opened, at) || (rules_.slice_start && !is_in_slice(listing, at))) continue;
    const Entry& entry = listing.entries[at];
    refs_.push_back({&opened, &entry, listing.outlines.empty() ? nullptr : &listing.outlines[at],
                     opened.directions[entry.direction],
                     opened.loose ? 0 : stretches_.add(opened.source->holder, entry)});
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

Result<SharedBytes> Walk::read(const Ref& ref) {
  SOJOURN_TRY(check_going_on());
  cost_ += fetch_cost + ref.entry->size;
  if (ref.opened->loose) return ref.opened->loose->sheets[ref.entry->offset];
  auto bytes = stretches_.read(ref.opened->source->holder, *ref.entry, ref.stretch);
  if (bytes && ref.opened->source->tier() != Tier::seconds && results::predates_weights(bytes->view()))
    ++unweighed_sheets_;
  return bytes;
}

std::vector<results::LazySheet> Walk::sheets_of(std::span<const Ref> refs) {
  std::vector<results::LazySheet> sheets;
  sheets.reserve(refs.size());
  for (const Ref& ref : refs) {
    sheets.push_back(
        {ref.entry->time, ref.outline != nullptr ? ref.outline->first : FlowKey{}, [this, &ref] { return read(ref); }});
    const auto& provisional = ref.opened->source->provisional;
    sheets.back().losses_pending = provisional && !provisional->shows_losses;
    sheets.back().length = resolution_of(ref.opened->source->tier());
    if (ref.table() == Table::pools && !is_pool_of_paths(ref.outline->first))
      sheets.back().chosen_flows = {&ref.outline->first, 1};
  }
  return sheets;
}

std::vector<Walk::Ref> refs_within(std::span<const Walk::Ref> refs, Table table, const results::MergeRules& rules) {
  std::vector<Walk::Ref> within;
  std::ranges::copy_if(refs, std::back_inserter(within), [&](const Walk::Ref& ref) {
    if (ref.table() != table || ref.outline == nullptr) return ref.table() == table;
    return ref.outline->last >= rules.first_flow && (!rules.end_flow || ref.outline->first < *rules.end_flow) &&
           (rules.only_flows.empty() || has_any_within(rules.only_flows, *ref.outline));
  });
  return within;
}

}  // namespace sojourn::store
