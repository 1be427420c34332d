// Input as append-only segments. Nearly all input is dead within seconds, so a segment is usually deleted whole,
// having been written once and read from the kernel's cache. One that outlives that is rewritten with only the lanes
// that wait. A backlog has segments of its own, or a trickle of it would keep all the live ones alive.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <deque>
#include <mutex>
#include <numeric>
#include <ranges>

#include "store/recent_labels.h"
#include "store/remnant.h"

namespace sojourn::store {
namespace {

constexpr uint64_t largest_segment_bytes = 128 << 20;
constexpr uint64_t largest_reserve_bytes = uint64_t{4} << 30;
/// Room is freed a segment at a time, and a rewrite takes room first, so a segment is a small part of the reserve.
constexpr uint64_t segments_in_reserve = 16;
constexpr uint64_t least_segment_bytes = 16 << 10;
/// A start checks this much of the newest input, and takes the footers' word for the rest. Reading all of it took 3 s
/// at the reference load, and minutes after a long outage.
constexpr uint64_t most_bytes_checked_at_start = 64 << 20;
constexpr Slot late_after_slots = 5 * slots_per_second;
// Beyond these the segments used longest ago are closed, so a long outage takes neither descriptors nor memory.
constexpr size_t most_open_files = 128;
constexpr size_t most_indexed_parts = 500'000;
// Ages count sweeps.
/// Judges hold the headers for about as long anyway, and one that is late must not have to read each label again.
constexpr uint64_t sweeps_per_aging = 7;
constexpr uint64_t sealed_at_age = 3;
/// Input whose rows are 10 s late lives nearly this long. Rewriting it just before it goes would add to the overload.
constexpr uint64_t thinned_at_age = 40;
/// Input whose rows are on time lives about this long.
constexpr uint64_t live_to_age = 24;
constexpr uint64_t unread_kept_to_age = 6 * 3600;  // As long as a verdict waits for missing input.
constexpr size_t most_weighed_per_sweep = 32;
constexpr size_t most_thinned_per_sweep = 2;  // Or, on a disk that is nearly full, as many bytes as those can have.

struct Segment {
  std::string name;
  uint64_t born = 0;
  uint64_t used = 0;
  uint64_t last_append = 0;
  uint64_t kept_until = 0;
  uint64_t bytes = 0;
  RangeSet slots;
  std::optional<uint64_t> weight;        ///< How many slots of how many lanes needed it when it was last weighed.
  bool in_doubt = false;                 ///< A sync of it has failed.
  bool partly_unread = false;            ///< At the start, so `slots` may not be all that it holds.
  std::optional<uint64_t> backlog_from;  ///< The sweep at which it came, if it is late input.
  bool owes_footer = false;
  bool is_checked_when_opened = true;
  std::shared_ptr<File> file;
  std::shared_ptr<SegmentIndex> index;

  void note(std::span<const SegmentEntry> entries) {
    for (const SegmentEntry& entry : entries) slots.add(entry.id.slot);
    index->add(entries);
    bytes = file->size();
  }
};
using SegmentPtr = std::shared_ptr<Segment>;

class SegmentStore final : public InputStore {
 public:
  explicit SegmentStore(Disk& disk) : disk_(disk) {}

  Result<> recover(Opened& opened) {
    const auto files = disk_.list("input/");
    SOJOURN_TRY(files);
    uint64_t later_bytes = 0;
    for (const FileInfo& file : *files) later_bytes += file.size;
    for (const FileInfo& file : *files) {
      uint64_t number = 0;
      std::from_chars(file.name.data() + file.name.find('/') + 1, file.name.data() + file.name.size(), number);
      next_number_ = std::max(next_number_, number + 1);
      Segment& segment =
          *segments_.emplace_back(std::make_shared<Segment>(Segment{.name = file.name, .bytes = file.size}));
      later_bytes -= file.size;
      segment.is_checked_when_opened = later_bytes < most_bytes_checked_at_start;
      std::unique_lock lock(mutex_);
      SOJOURN_TRY(open(segment, lock));
      // What a killed process wrote may be only in the kernel's cache.
      const bool durable = segment.file->sync().has_value();
      // Most of it was durable long ago and may be one of only two copies, so it is listed, and soon written anew.
      segment.in_doubt = !durable;
      segment.partly_unread = segment.index->partly_unread();
      segment.kept_until = segment.partly_unread ? unread_kept_to_age : 0;
      if (segment.partly_unread)
        spdlog::warn("the disk fails to read {}. It is kept for 6 hours, and tried again", file.name);
      opened.damaged |= segment.index->damaged() || !durable;
      for (const SegmentEntry& entry : segment.index->entries()) {
        segment.slots.add(entry.id.slot);
        opened.inventory.add(holding_of(entry.id, entry.shards));
        if (!segment.index->complete()) opened.unsure.add(holding_of(entry.id, entry.shards));
      }
      stored_bytes_ += file.size;
    }
    return {};
  }

  Result<> append(std::span<const Parcel> parcels) override {
    const std::scoped_lock writing(write_mutex_);
    ++appends_;
    if (measure_room() == Room::none) return fail("the disk is full");
    for (const Parcel& parcel : parcels) newest_slot_ = std::max(newest_slot_, parcel.id.slot);
    const auto is_late = [this](const Parcel& parcel) { return parcel.id.slot < newest_slot_ - late_after_slots; };
    if (std::ranges::none_of(parcels, is_late)) return append_to(live_, parcels);
    std::vector<Parcel> late;
    std::vector<Parcel> live;
    std::ranges::partition_copy(parcels, std::back_inserter(late), std::back_inserter(live), is_late);
    SOJOURN_TRY(append_to(late_, late));
    return live.empty() ? Result<>() : append_to(live_, live);
  }

  Result<Part> load(const BatchId& id, ShardSet shards) override {
    Part part;
    if (const auto recent = recent_.find(id);
        recent && read_part(*recent->file, recent->label, shards, part) && part.shards == shards)
      return part;
    // A sweep may move the part to a new segment meanwhile.
    for (;;) {
      const uint64_t moves = moves_;
      const Result<> read = read_into(part, id, shards);
      if (part.shards == shards) return part;
      if (moves == moves_) return read.map([&] { return std::move(part); });
    }
  }

  std::vector<Holding> read_again() override {
    std::vector<Holding> found;
    std::unique_lock lock(mutex_);
    for (const SegmentPtr& segment : std::vector(segments_)) {
      if (!segment->partly_unread || !open(*segment, lock) || segment->index->partly_unread()) continue;
      segment->partly_unread = false;
      // The caller has yet to work out what is needed of it.
      segment->kept_until = sweeps_ + sealed_at_age;
      for (const SegmentEntry& entry : segment->index->entries()) {
        segment->slots.add(entry.id.slot);
        found.push_back(holding_of(entry.id, entry.shards));
      }
    }
    return found;
  }

  Result<> sweep(const Needs& needs) override {
    std::vector<SegmentPtr> sealed;
    bool aging = false;
    {
      const std::scoped_lock lock(write_mutex_, mutex_);
      aging = ++sweeps_ % sweeps_per_aging == 0;
      for (SegmentPtr* active : {&live_, &late_}) {
        if (*active && sweeps_ - (*active)->born >= sealed_at_age) *active = nullptr;
      }
      std::ranges::copy_if(segments_, std::back_inserter(sealed), [&](const SegmentPtr& segment) {
        return !is_active(segment) && segment->last_append <= needs.appends && sweeps_ > segment->kept_until;
      });
      // The fault may have passed.
      for (const SegmentPtr& segment : segments_) {
        if (aging && segment->index && segment->index->partly_unread()) segment->index = nullptr;
      }
      close_unused();
      measure_working_room();
    }
    if (aging) recent_.age();
    std::vector<SegmentPtr> old;
    for (const SegmentPtr& segment : sealed) {
      if ((segment->slots & needs.any).empty()) {
        SOJOURN_TRY(retire(segment));
        continue;
      }
      add_footer(*segment);
      // A backlog arrives in any order, so a few slots may keep a segment alive. A filling disk cannot wait for them.
      const bool is_old = sweeps_ - segment->born >= thinned_at_age || is_filling_;
      if (is_old || segment->weight || segment->in_doubt) old.push_back(segment);
    }
    Result<> thinned = thin_some(std::move(old), needs);
    measure_room();
    return thinned;
  }

  [[nodiscard]] Room room() const override { return room_; }
  [[nodiscard]] bool is_filling() const override { return is_filling_; }
  [[nodiscard]] Room room_for_backlog() const override { return room_for_backlog_; }
  [[nodiscard]] uint64_t room_for_returning_sites() const override { return room_for_returning_sites_; }
  [[nodiscard]] uint64_t room_until_filling() const override { return room_until_filling_; }
  [[nodiscard]] uint64_t working_room() const override { return working_room_; }
  [[nodiscard]] uint64_t stored_bytes() const override { return stored_bytes_; }

 private:
  Result<> append_to(SegmentPtr& active, std::span<const Parcel> parcels) {
    if (!active || active->bytes >= segment_bytes_) {
      const auto created = create_segment();
      SOJOURN_TRY(created);
      const std::scoped_lock lock(mutex_);
      segments_.push_back(active = *created);
      if (&active == &late_) active->backlog_from = sweeps_;
    }
    const auto entries = writer_.write(*active->file, parcels);
    SOJOURN_TRY(entries);
    Result<> synced = active->file->sync();
    // Linux reports a failed sync once and keeps the pages, so after a restart they would pass for durable.
    if (!synced) std::ignore = active->file->truncate(active->bytes);
    for (size_t index = 0; synced && index < parcels.size(); ++index) {
      if (auto label = label_of(parcels[index], (*entries)[index]))
        recent_.add(parcels[index].id, {active->file, std::move(*label)});
    }

    const std::scoped_lock lock(mutex_);
    stored_bytes_ += active->file->size() - active->bytes;
    if (&active == &live_) live_bytes_ += active->file->size() - active->bytes;
    active->note(std::span(*entries).first(synced ? entries->size() : 0));
    active->last_append = appends_;
    active->owes_footer = synced.has_value();
    if (!synced) active = nullptr;
    return synced;
  }

  /// A segment that goes without is merely read whole at a start.
  void add_footer(Segment& segment) {
    std::unique_lock lock(mutex_);
    if (!std::exchange(segment.owes_footer, false) || !segment.file || !segment.index) return;
    const std::shared_ptr<File> file = segment.file;
    const std::shared_ptr<const SegmentIndex> index = segment.index;
    const uint64_t end = segment.bytes;
    lock.unlock();
    if (!file->append(index->footer()).and_then([&] { return file->sync(); })) std::ignore = file->truncate(end);
    lock.lock();
    stored_bytes_ += file->size() - std::exchange(segment.bytes, file->size());
  }

  [[nodiscard]] bool is_active(const SegmentPtr& segment) const { return segment == live_ || segment == late_; }

  /// Of late input that is on its way to being judged. What has stayed longer waits for something else.
  uint64_t passing_backlog_bytes() {
    const std::scoped_lock lock(mutex_);
    uint64_t bytes = 0;
    for (const SegmentPtr& segment : segments_)
      bytes += segment->backlog_from && sweeps_ - *segment->backlog_from < thinned_at_age ? segment->bytes : 0;
    return bytes;
  }

  void measure_working_room() {
    const uint64_t appended = std::exchange(live_bytes_, 0);
    // Input that is being refused would need as much as before.
    if (room_ != Room::plenty) return;
    recent_live_bytes_.pop_front();
    recent_live_bytes_.push_back(appended);
    const auto middle = recent_live_bytes_.begin() + live_to_age;
    const uint64_t steady = std::min(std::accumulate(recent_live_bytes_.begin(), middle, uint64_t{0}),
                                     std::accumulate(middle, recent_live_bytes_.end(), uint64_t{0}));
    // As much again must be free, or the disk counts as filling. The rest allows for files that are about to go.
    working_room_ = steady + std::min(2 * steady, 2 * largest_reserve_bytes);
  }

  Room measure_room() {
    const uint64_t free = disk_.free_bytes();
    const uint64_t reserve = std::min(largest_reserve_bytes, (free + stored_bytes_) / 3);
    segment_bytes_ = std::clamp(reserve / segments_in_reserve, least_segment_bytes, largest_segment_bytes);
    is_filling_ = free <= reserve + reserve / 2;
    const uint64_t kept_free = std::min(largest_reserve_bytes * 3 / 2, (free + stored_bytes_) / 2);
    room_until_filling_ = free - std::min(free, kept_free);
    room_for_backlog_ = free > reserve           ? Room::plenty
                        : free > reserve * 7 / 8 ? Room::for_late_input
                        : free > reserve / 4     ? Room::for_oldest_input
                                                 : Room::none;
    // The reserve is there for a backlog, so one that uses it is no reason to refuse live input.
    const bool only_backlog_fills = is_filling_ && free > reserve / 2 && free + passing_backlog_bytes() > reserve;
    // It ends before that of the sites which were never away. Until then it is steady, so that none is live by fits.
    room_for_returning_sites_ = free > (only_backlog_fills ? reserve * 5 / 8 : reserve) ? reserve * 3 / 8 : 0;
    return room_ = only_backlog_fills ? Room::plenty : room_for_backlog_.load();
  }

  Result<SegmentPtr> create_segment() {
    std::unique_lock lock(mutex_);
    auto segment = std::make_shared<Segment>(
        Segment{.name = fmt::format("input/{:012}", next_number_++), .born = sweeps_, .used = ++uses_});
    lock.unlock();
    const auto file = disk_.create(segment->name);
    SOJOURN_TRY(file);
    segment->file = *file;
    segment->index = std::make_shared<SegmentIndex>();
    return segment;
  }

  /// On success the segment has its file and its index, for as long as `lock` stays held.
  Result<> open(Segment& segment, std::unique_lock<std::mutex>& lock) {
    segment.used = ++uses_;
    if (segment.file && segment.index) return {};
    close_unused();
    std::shared_ptr<SegmentIndex> index = segment.index;
    lock.unlock();
    auto file = disk_.open(segment.name);
    if (file && !index && !segment.is_checked_when_opened) {
      if (auto listed = SegmentIndex::read_footer(**file)) index = std::make_shared<SegmentIndex>(std::move(*listed));
    }
    auto read = !file || index ? Result<SegmentIndex>() : SegmentIndex::read(**file);
    lock.lock();
    SOJOURN_TRY(file);
    if (!read) return fail("{}: {}", segment.name, read.error().message);
    segment.file = std::move(*file);
    segment.index = index ? index : std::make_shared<SegmentIndex>(std::move(*read));
    return {};
  }

  void close_unused() {
    std::vector<Segment*> open;
    for (const SegmentPtr& segment : segments_) {
      if (segment->index && !is_active(segment)) open.push_back(segment.get());
    }
    std::ranges::sort(open, std::greater(), &Segment::used);
    size_t files = 0;
    size_t parts = 0;
    for (Segment* segment : open) {
      if (++files > most_open_files) segment->file = nullptr;
      parts += segment->index->entries().size();
      if (parts > most_indexed_parts) {
        segment->file = nullptr;
        segment->index = nullptr;
      }
    }
  }

  /// Carries on past damage, since a part that was pulled again lies in a later segment.
  Result<> read_into(Part& part, const BatchId& id, ShardSet shards) {
    boost::container::small_vector<SegmentPtr, 4> candidates;
    std::unique_lock lock(mutex_);
    for (const SegmentPtr& segment : segments_ | std::views::reverse) {
      if (segment->slots.contains(id.slot)) candidates.push_back(segment);
    }
    Result<> outcome;
    const auto note = [&outcome](const Segment& segment, const Error& error) {
      if (outcome || outcome.error().is_damage)
        outcome = fail(Error{fmt::format("{}: {}", segment.name, error.message), error.is_damage});
    };
    for (const SegmentPtr& segment : candidates) {
      if (const Result<> opened = open(*segment, lock); !opened) {
        note(*segment, opened.error());
        continue;
      }
      if (segment->index->damaged()) note(*segment, {"some of it cannot be read", !segment->index->partly_unread()});
      const std::span<const SegmentEntry> found = segment->index->find(id);
      if (found.empty()) continue;
      const boost::container::small_vector<SegmentEntry, 2> entries(found.begin(), found.end());
      const std::shared_ptr<File> file = segment->file;
      lock.unlock();
      for (const SegmentEntry& entry : entries) {
        if ((entry.shards & shards & ~part.shards) == 0) continue;
        const Result<> read = read_label(*file, entry).and_then([&](const Label& label) {
          return read_part(*file, label, shards, part);
        });
        if (!read) note(*segment, read.error());
      }
      if (part.shards == shards) break;
      lock.lock();
    }
    return outcome;
  }

  Result<> retire(const SegmentPtr& segment) {
    {
      const std::scoped_lock lock(mutex_);
      ++moves_;
      stored_bytes_ -= std::erase(segments_, segment) * segment->bytes;
    }
    return disk_.remove(segment->name);
  }

  /// Weighs segments that never were, or of which half as much is needed as last time, and rewrites those that would
  /// halve. On a filling disk a smaller gain will do, since live input is refused next. Once that has happened, nothing
  /// else frees room for the oldest input.
  Result<> thin_some(std::vector<SegmentPtr> old, const Needs& needs) {
    if (old.empty()) return {};
    std::ranges::rotate(old, old.begin() + static_cast<ptrdiff_t>(sweeps_ * most_weighed_per_sweep % old.size()));
    const Room room = room_;
    const bool is_tight = room >= Room::for_oldest_input;
    std::ranges::stable_partition(old, [&](const SegmentPtr& segment) {
      return is_tight ? !(segment->slots - needs.any).empty() : !segment->weight;
    });
    const uint64_t least_gain = room == Room::none ? 32
                                : is_tight         ? 8
                                : is_filling_      ? 4
                                                   : 2;  // As one part in so many.
    const auto shrinks = [least_gain](uint64_t from, uint64_t to) {
      return to < from && to <= from - from / least_gain;
    };
    old.resize(std::min(old.size(), most_weighed_per_sweep));
    uint64_t thinned = 0;
    for (const SegmentPtr& segment : old) {
      const uint64_t weight = needs.weight_of(segment->slots);
      if (segment->weight && !shrinks(*segment->weight, weight)) continue;
      std::unique_lock lock(mutex_);
      SOJOURN_TRY(open(*segment, lock));
      const std::shared_ptr<const File> file = segment->file;
      const std::shared_ptr<const SegmentIndex> index = segment->index;
      lock.unlock();
      Remnant remnant(*file, *index, needs);
      // What fails to read stays. The fault may pass, and otherwise a load must meet it, and report the damage.
      if (remnant.whole() && (segment->in_doubt || (!index->damaged() && shrinks(segment->bytes, remnant.bytes())))) {
        const Result<> rewritten = rewrite(segment, remnant, weight);
        if (remnant.whole()) SOJOURN_TRY(rewritten);
        thinned += is_filling_ ? segment->bytes : largest_segment_bytes;
      }
      segment->weight = weight;
      if (thinned >= most_thinned_per_sweep * largest_segment_bytes) break;
    }
    return {};
  }

  Result<> rewrite(const SegmentPtr& segment, Remnant& remnant, uint64_t weight) {
    const auto fresh = create_segment();
    SOJOURN_TRY(fresh);
    const auto copied = remnant.copy_to(*(*fresh)->file);
    if (!copied) {
      std::ignore = disk_.remove((*fresh)->name);
      return fail(copied.error());
    }
    (*fresh)->note(*copied);
    (*fresh)->weight = weight;
    (*fresh)->backlog_from = segment->backlog_from;
    (*fresh)->owes_footer = true;
    std::unique_lock lock(mutex_);
    segments_.push_back(*fresh);
    stored_bytes_ += (*fresh)->bytes;
    lock.unlock();
    return retire(segment);
  }

  Disk& disk_;
  RecentLabels recent_;
  std::atomic<uint64_t> stored_bytes_ = 0;
  std::atomic<uint64_t> segment_bytes_ = largest_segment_bytes;
  std::atomic<uint64_t> moves_ = 0;
  std::atomic<Room> room_ = Room::plenty;
  std::atomic<Room> room_for_backlog_ = Room::plenty;
  std::atomic<uint64_t> room_for_returning_sites_ = 0;
  std::atomic<uint64_t> room_until_filling_ = 0;
  std::atomic<uint64_t> working_room_ = 0;
  std::atomic<bool> is_filling_ = false;  // It is near its reserve, or in it.

  std::mutex write_mutex_;  // Taken first. Guards the next three.
  uint64_t appends_ = 0;
  Slot newest_slot_ = earliest_slot;
  SegmentWriter writer_;

  std::mutex mutex_;  // Guards the rest, and every listed segment. Never held while the disk works.
  SegmentPtr live_;   // These two are being written, and are changed under both.
  SegmentPtr late_;
  uint64_t next_number_ = 1;
  uint64_t sweeps_ = 0;
  uint64_t uses_ = 0;
  std::vector<SegmentPtr> segments_;
  uint64_t live_bytes_ = 0;                                                         // Appended since the last sweep,
  std::deque<uint64_t> recent_live_bytes_ = std::deque<uint64_t>(2 * live_to_age);  // and between earlier ones.
};

}  // namespace

Result<InputStore::Opened> InputStore::open(Disk& disk) {
  auto store = std::make_unique<SegmentStore>(disk);
  Opened opened;
  SOJOURN_TRY(store->recover(opened));
  opened.store = std::move(store);
  return opened;
}

}  // namespace sojourn::store
