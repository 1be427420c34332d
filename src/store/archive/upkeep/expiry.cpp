#include "store/archive/upkeep/expiry.h"

namespace sojourn::store {
namespace {

constexpr size_t most_packs_a_call = 64;

/// Above the cap, only a tier that exceeds its share of it gives way. A burst of seconds thus cannot push out a year of
/// hours, nor a month of minutes leave no seconds at all.
constexpr ByTier<double> shares{0.5, 0.4, 0.1};

struct Candidate {
  Holder holder;
  Shard shard = 0;
  RangeSet heights;
  uint64_t bytes = 0;
  Second stamp = 0;
};

RangeSet expirable_heights(const History& history, Tier tier, const ArchiveLayout& layout) {
  const Shelves& shelves = *history.shelves;
  switch (tier) {
    case Tier::seconds:
      return shelves.accounted(Tier::minutes) & Range{1, aligned_around(history.height(), layout.page_blocks).begin};
    case Tier::minutes:
      return shelves.accounted(Tier::hours) & (shelves.expired[index_of(Tier::seconds)].heights | history.lost());
    default:
      break;
  }
  return shelves.expired[index_of(Tier::minutes)].heights;
}

/// A page is never sealed if its other blocks were written off, or had expired before they could be copied.
void add_stranded_pages(const History& history, std::vector<Candidate>& found) {
  const Shelves& shelves = *history.shelves;
  for (const auto& [first, page] : history.pages) {
    const RangeSet rest = RangeSet(page->heights) - page->held;
    const auto is_gone = [&](Tier tier) {
      return (rest - history.lost() - shelves.expired[index_of(tier)].heights).empty();
    };
    const std::optional<Second> stamp = history.stamp_of(*page);
    if (!stamp || rest.empty() || !is_gone(Tier::seconds)) continue;
    const bool is_rolled_up =
        (page->held - shelves.held[index_of(Tier::minutes)] - shelves.held[index_of(Tier::hours)]).empty();
    if (is_rolled_up || (!history.lost().overlaps(page->heights) && is_gone(Tier::hours)))
      found.push_back({page, history.shard, RangeSet(page->heights) - history.lost(), page->file->size(), *stamp});
  }
}

RangeSet times_in(Reader& reader, const Holder& holder) {
  if (const auto* pack = std::get_if<PackPtr>(&holder)) {
    const auto summary = reader.summary(*pack);
    return summary ? (*summary)->times : RangeSet((*pack)->times);
  }
  RangeSet times;
  for (const Page::Held& block : std::get<PagePtr>(holder)->blocks) times.add(block.times);
  return times;
}

/// Expired minutes are doubted in every lane of their shard. So they age with those of any lane that was late for the
/// same time, as far as a lane is waited for. Neighbouring packs share their edges in any case.
Second stamp_with_late_lanes(const History& history, const Candidate& candidate) {
  constexpr Second shared_edge = 120;
  constexpr Second longest_lateness = 7 * 3600;
  const Pack& pack = *std::get<PackPtr>(candidate.holder);
  Second stamp = candidate.stamp;
  for (const PackPtr& other :
       history.shelves->packs_during(pack.tier, {pack.times.begin, pack.times.end - shared_edge})) {
    if (other->heights.begin > pack.heights.begin) stamp = std::max(stamp, other->stamp);
  }
  return std::min(stamp, candidate.stamp + longest_lateness);
}

/// The oldest of a tier's files that may go, oldest first.
std::vector<Candidate> candidates(const std::vector<HistoryPtr>& histories, Tier tier, const ArchiveLayout& layout) {
  std::vector<Candidate> found;
  for (const HistoryPtr& history : histories) {
    const RangeSet expirable = expirable_heights(*history, tier, layout);
    const auto& shelf = history->shelves->packs[index_of(tier)];
    // A pack that was fetched or repaired late is still older than those above it.
    Second stamp = std::numeric_limits<Second>::max();
    const size_t first = found.size();
    for (auto at = shelf.rbegin(); at != shelf.rend() && !expirable.empty(); ++at) {
      const PackPtr& pack = at->second;
      stamp = std::min(stamp, pack->stamp);
      if (expirable.contains(pack->heights)) found.push_back({pack, pack->shard, pack->heights, pack->bytes, stamp});
    }
    if (found.size() - first > most_packs_a_call) found.erase(found.begin() + first, found.end() - most_packs_a_call);
    if (tier == Tier::seconds) add_stranded_pages(*history, found);
  }
  std::ranges::stable_sort(found, {},
                           [](const Candidate& one) { return std::pair(one.stamp, one.heights.hull().begin); });
  if (found.size() > most_packs_a_call) found.resize(most_packs_a_call);
  return found;
}

}  // namespace

Result<bool> expire_some(Library& library, const config::Retention& retention, uint64_t cap, Second now,
                         uint64_t stored_bytes, const std::map<Shard, RangeSet>& unpooled) {
  const std::vector<HistoryPtr> histories = library.histories();
  const ByTier<Nanos> ages{retention.flow_seconds, retention.flow_minutes, retention.path_hours};
  ByTier<uint64_t> tier_bytes{};
  for (const HistoryPtr& history : histories) {
    for (const Tier tier : {Tier::minutes, Tier::hours})
      tier_bytes[index_of(tier)] += history->shelves->bytes[index_of(tier)] + history->shortcuts->bytes[index_of(tier)];
  }
  tier_bytes[0] = stored_bytes - std::min(stored_bytes, tier_bytes[1] + tier_bytes[2]);

  const auto exceeds_share = [&](Tier tier) {
    return static_cast<double>(tier_bytes[index_of(tier)]) > static_cast<double>(cap) * shares[index_of(tier)];
  };
  // Minutes go only after their seconds, so those must give way for them too, if only one pack a call.
  bool minutes_are_held =
      exceeds_share(Tier::minutes) && candidates(histories, Tier::minutes, library.layout()).empty();
  const auto is_unpooled = [&](const Candidate& one) {
    return unpooled.contains(one.shard) && unpooled.at(one.shard).overlaps(one.heights.hull());
  };

  std::map<Shard, ByTier<Expired>> expiring;
  uint64_t waiting_bytes = 0;
  for (const Tier tier : all_tiers) {
    uint64_t& bytes = tier_bytes[index_of(tier)];
    for (const Candidate& candidate : candidates(histories, tier, library.layout())) {
      const auto is_too_old = [&](Second stamp) { return std::chrono::seconds(now - stamp) > ages[index_of(tier)]; };
      const bool makes_way = tier == Tier::seconds && std::exchange(minutes_are_held, false);
      const bool too_much = stored_bytes > cap && (exceeds_share(tier) || makes_way);
      if (!too_much && !is_too_old(candidate.stamp)) break;
      if (!too_much && tier == Tier::minutes &&
          !is_too_old(stamp_with_late_lanes(*library.history(candidate.shard), candidate)))
        continue;
      bytes -= std::min(bytes, candidate.bytes);
      stored_bytes -= std::min(stored_bytes, candidate.bytes);
      if (tier == Tier::minutes && is_unpooled(candidate)) {
        waiting_bytes += candidate.bytes;
        continue;
      }
      Expired& expired = expiring[candidate.shard][index_of(tier)];
      expired.heights |= candidate.heights;
      expired.times |= times_in(library.reader(), candidate.holder);
    }
  }
  for (const auto& [shard, expired] : expiring) SOJOURN_TRY(library.expire(shard, expired));
  return stored_bytes + waiting_bytes > cap;
}

}  // namespace sojourn::store
