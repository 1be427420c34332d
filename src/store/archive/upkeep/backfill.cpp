#include "store/archive/upkeep/backfill.h"

#include "store/archive/forks.h"

namespace sojourn::store {

struct Backfiller::Piece {
  Progress start;
  Second age = 0;
  std::vector<results::Sheet> sheets;
  bool is_last = false;
  PoolGaps pools;  ///< In the last.
};

namespace {

using Piece = Backfiller::Piece;
using Progress = Backfiller::Progress;

constexpr Format want_format{"a request for results", 2};
constexpr Format gift_format{"results from another collector", 2};

struct Want {
  int64_t tip = 0;
  std::map<Tier, RangeSet> heights;
  std::optional<Backfiller::Wish> wish;
  std::optional<Progress> progress;
  std::vector<Hole> written_off;  ///< So that nobody fills them from another chain.

  [[nodiscard]] RangeSet at(Tier tier) const { return heights.contains(tier) ? heights.at(tier) : RangeSet(); }
};

using Gift = std::variant<std::vector<Block>, ByTier<Expired>, Piece>;

/// The newest first: readers want those most, and each is then vouched for by its child.
Result<Gift> give_blocks(Reader& reader, const History& history, const RangeSet& heights, size_t about_bytes) {
  std::vector<Block> blocks;
  size_t bytes = 0;
  const Range newest = *std::prev(heights.end());
  for (int64_t height = newest.end - 1; height >= newest.begin && (blocks.empty() || bytes < about_bytes); --height) {
    auto block = reader.block_at(history, height);
    if (!block && blocks.empty()) return fail(block.error());
    if (!block) break;
    bytes += block->body.size() + block->header.final_ranges.size() + sizeof(Block);
    blocks.push_back(std::move(*block));
  }
  return blocks;
}

/// The asker keeps the page of its tip.
RangeSet below_page_of(int64_t tip, const ArchiveLayout& layout) {
  return Range{1, aligned_around(tip, layout.page_blocks).begin};
}

std::optional<ByTier<Expired>> expiry_for(const Shelves& shelves, const Want& want, const ArchiveLayout& layout) {
  std::optional<ByTier<Expired>> word;
  for (const Tier tier : all_tiers) {
    const Expired& expired = shelves.expired[index_of(tier)];
    const RangeSet heights = expired.heights & want.at(tier) & below_page_of(want.tip, layout);
    if (heights.empty()) continue;
    if (!word) word.emplace();
    (*word)[index_of(tier)] = {heights, expired.times};
  }
  return word;
}

/// Holds every second that blocks which are not held may have had a row in.
RangeSet seconds_at(Reader& reader, const History& history, Range heights) {
  const auto final_at = [&](int64_t height, const FinalRanges& otherwise) {
    const auto decode = [](const Block& block) { return FinalRanges::decode(block.header.final_ranges.view()); };
    return height < 1 ? otherwise : reader.block_at(history, height).and_then(decode).value_or(otherwise);
  };
  const int64_t below = (history.blocks() & Range{1, heights.begin}).hull().end - 1;
  const int64_t above = (history.blocks() & Range{heights.end, greatest_height}).hull().begin;
  return final_at(above, history.tip->final_ranges).gained_since(final_at(below, {})) | history.lost_seconds(heights);
}

/// Another's word settles only what is lacking here. What is held may be the last copy, and goes by its own age.
Result<> take_expiry(Library& library, Shard shard, ByTier<Expired> word) {
  const HistoryPtr history = library.history(shard);
  for (const Tier tier : all_tiers) {
    Expired& expired = word[index_of(tier)];
    expired.heights &= history->lacking(tier) | (tier == Tier::seconds ? history->lost() : RangeSet());
    expired.heights &= below_page_of(history->height(), library.layout());
    RangeSet times;
    const Second step = resolution_of(tier);
    for (const Range& heights : expired.heights) {
      for (const Range& range : seconds_at(library.reader(), *history, heights))
        times.add({round_down(range.begin, step), round_up(range.end, step)});
    }
    expired.times &= times;
  }
  const bool is_news = std::ranges::any_of(word, [](const Expired& expired) { return !expired.heights.empty(); });
  return is_news ? library.expire(shard, word) : Result<>();
}

PackPtr pack_with(const Shelves& shelves, const Backfiller::Wish& wish) {
  if (wish.tier != Tier::minutes && wish.tier != Tier::hours) return nullptr;
  const PackPtr pack = shelves.pack_at(wish.tier, wish.heights.begin);
  return pack && pack->heights.end >= wish.heights.end ? pack : nullptr;
}

PackPtr roll_up_for(const Shelves& shelves, const Want& want) {
  for (const Tier tier : {Tier::minutes, Tier::hours}) {
    const RangeSet offered = shelves.held[index_of(tier)] & want.at(tier);
    if (offered.empty()) continue;
    const bool resumes = want.progress && want.progress->tier == tier && offered.overlaps(want.progress->heights);
    PackPtr pack = shelves.pack_at(tier, (resumes ? offered & want.progress->heights : offered).hull().begin);
    if (pack->heights.end <= want.tip + 1) return pack;
  }
  const PackPtr wished = want.wish ? pack_with(shelves, *want.wish) : nullptr;
  return wished && wished->heights.end <= want.tip + 1 ? wished : nullptr;
}

Result<Gift> give_piece(Reader& reader, const PackPtr& pack, const Want& want, size_t about_bytes, Second now) {
  const auto summary = reader.summary(pack);
  SOJOURN_TRY(summary);
  Piece piece{.start = {pack->tier, pack->heights, (*summary)->fingerprint}, .age = now - pack->stamp};
  if (want.progress) {
    piece.start.sheets = want.progress->sheets;
    if (piece.start != *want.progress) piece.start.sheets = 0;
  }
  uint64_t skipped = piece.start.sheets;
  size_t bytes = 0;
  for (const Table table : (*summary)->tables()) {
    const auto slabs = reader.slabs(pack, table);
    SOJOURN_TRY(slabs);
    for (const Slab& slab : **slabs) {
      const auto listing = reader.listing(pack, table, slab);
      SOJOURN_TRY(listing);
      const auto& [directions, entries, outlines, ids] = **listing;
      size_t at = std::min<uint64_t>(skipped, entries.size());
      for (skipped -= at; at < entries.size(); ++at) {
        if (!piece.sheets.empty() && bytes >= about_bytes) return piece;
        auto sheet = reader.sheet(pack, entries[at]);
        SOJOURN_TRY(sheet);
        bytes += sheet->size() + sizeof(results::Sheet);
        const auto& [src_site, dst_site] = directions[entries[at].direction];
        piece.sheets.push_back({{entries[at].time, src_site, dst_site, table},
                                outlines.empty() ? std::nullopt : std::optional(outlines[at]),
                                std::move(*sheet)});
      }
    }
  }
  piece.is_last = true;
  piece.pools = (*summary)->pools;
  return piece;
}

Result<> take_blocks(Library& library, Shard shard, const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    SOJOURN_TRY(check_block(block));
    if (block.header.shard != shard) return fail("a block of shard {} came for shard {}", block.header.shard, shard);
    // The shard may have been dropped since it asked.
    if (static_cast<int64_t>(block.header.height) > library.history(shard)->height()) return {};
  }
  SOJOURN_TRY(library.add_blocks(shard, blocks));
  return library.sync_pages(shard);
}

bool is_sound(const Piece& piece, const ArchiveLayout& layout) {
  const auto& [tier, heights, fingerprint, sheets] = piece.start;
  const auto spans = [&](int64_t length) { return heights == aligned_around(heights.begin, length); };
  const bool is_within_a_page =
      !heights.empty() && heights.end <= aligned_around(heights.begin, layout.page_blocks).end;
  return heights.begin > 0 && heights.begin < greatest_height && piece.age >= 0 && piece.age < latest_slot &&
         (tier == Tier::minutes || tier == Tier::hours) &&
         (is_within_a_page || spans(layout.quire_blocks()) || spans(layout.book_blocks()) ||
          (tier == Tier::hours && spans(layout.volume_blocks()))) &&
         std::ranges::all_of(piece.sheets, results::is_well_formed_sum);
}

}  // namespace

bool Backfill::is_word_of_expiry() const {
  ByteReader in(bytes);
  return in.fixed<uint8_t>() == gift_format.version && in.varint() == Gift(ByTier<Expired>()).index();
}

Result<> check_block(const Block& block) {
  const results::BlockHeader& header = block.header;
  if (header.height == 0 || header.height > greatest_height || results::hash_of_body(block.body) != header.body) {
    return fail("block {} of shard {} does not match its header", header.height, header.shard);
  }
  SOJOURN_TRY(results::sheets_of(block.body));
  SOJOURN_TRY(FinalRanges::decode(header.final_ranges.view()));
  return {};
}

void Backfiller::set_wish(Shard shard, std::optional<Wish> wish) {
  const std::lock_guard lock(mutex_);
  // A long transfer is not thrown away for a newer, smaller wish.
  if (wish && wishes_.contains(shard) && progress_.contains(shard)) return;
  wishes_.erase(shard);
  if (wish) wishes_.emplace(shard, *wish);
}

std::optional<Bytes> Backfiller::request(Shard shard, bool with_wish) const {
  const HistoryPtr history = library_.history(shard);
  Want want{.tip = history->height()};
  for (const Tier tier : all_tiers) {
    if (const RangeSet heights = history->lacking(tier); !heights.empty()) want.heights[tier] = heights;
  }
  if (const RangeSet lost = history->lost(); with_wish && !lost.empty()) {
    want.heights[Tier::seconds] |= lost;
    for (const auto& [hole, closed_before] : history->write_offs()) {
      want.written_off.push_back(hole);
      // Blocks that were lost from the middle of a chain may have been rolled up before.
      RangeSet sought = closed_before == latest_slot ? lost & hole.heights : RangeSet();
      for (const Tier tier : {Tier::minutes, Tier::hours}) {
        sought -= history->shelves->accounted(tier);
        if (!sought.empty()) want.heights[tier] |= sought;
      }
    }
  }
  const std::lock_guard lock(mutex_);
  if (const auto found = wishes_.find(shard);
      with_wish && found != wishes_.end() && !pack_with(*history->shelves, found->second)) {
    want.wish = found->second;
  }
  if (want.heights.empty() && !want.wish) return std::nullopt;
  if (const auto found = progress_.find(shard); found != progress_.end()) want.progress = found->second;
  return pack(want_format, want);
}

Result<Bytes> Backfiller::give(Shard shard, ByteView lacking, size_t about_bytes, Second now) const {
  auto want = unpack<Want>(want_format, lacking);
  SOJOURN_TRY(want);
  if (want->tip < 0 || want->tip > greatest_height) return fail("{} is damaged", want_format.name);
  const HistoryPtr history = library_.history(shard);
  for (const Hole& hole : want->written_off) {
    if (hole.heights.begin < 1) return fail("{} is damaged", want_format.name);
    if (forks_below(hole, library_.reader(), *history)) return Bytes();
  }
  const auto encode = [](const Gift& gift) { return pack(gift_format, gift); };
  if (const RangeSet blocks = history->blocks() & want->at(Tier::seconds); !blocks.empty()) {
    return give_blocks(library_.reader(), *history, blocks, about_bytes).map(encode);
  }
  if (const PackPtr roll_up = roll_up_for(*history->shelves, *want)) {
    return give_piece(library_.reader(), roll_up, *want, about_bytes, now).map(encode);
  }
  const auto expiry = expiry_for(*history->shelves, *want, library_.layout());
  return expiry ? encode(*expiry) : Bytes();
}

Result<> Backfiller::take_piece(Shard shard, const Piece& piece, Second stamp) {
  if (!is_sound(piece, library_.layout())) return fail("{} are damaged", gift_format.name);
  if (piece.start.heights.end > library_.history(shard)->height() + 1) return {};
  std::unique_lock lock(mutex_);
  // An answer to an earlier request may come late or twice.
  if (piece.start.sheets > 0 && (!progress_.contains(shard) || progress_[shard] != piece.start)) return {};
  progress_.erase(shard);
  lock.unlock();

  std::unique_ptr<PackWriter> writer = std::move(writers_.extract(writers_.try_emplace(shard).first).mapped());
  if (piece.start.sheets == 0) {
    writer =
        library_.start_pack({.shard = shard, .tier = piece.start.tier, .heights = piece.start.heights, .stamp = stamp});
  }
  SOJOURN_TRY(writer->add(piece.sheets));
  if (piece.is_last)
    return writer->finish(piece.pools).and_then([&](const PackPtr& pack) { return library_.install(pack); });

  writers_[shard] = std::move(writer);
  lock.lock();
  (progress_[shard] = piece.start).sheets += piece.sheets.size();
  return {};
}

Result<> Backfiller::take(Shard shard, const SharedBytes& gift, Second now, Second oldest) {
  if (gift.empty()) return {};
  const auto decoded = unpack<Gift>(gift_format, gift);
  SOJOURN_TRY(decoded);
  if (const auto* blocks = std::get_if<std::vector<Block>>(&*decoded)) return take_blocks(library_, shard, *blocks);
  if (const auto* piece = std::get_if<Piece>(&*decoded))
    return take_piece(shard, *piece, now - std::min<Second>(piece->age, oldest));
  return take_expiry(library_, shard, std::get<ByTier<Expired>>(*decoded));
}

void Backfiller::abandon(Shard shard) {
  writers_.erase(shard);
  const std::lock_guard lock(mutex_);
  progress_.erase(shard);
}

}  // namespace sojourn::store
