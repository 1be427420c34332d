#include "probe/spool/spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "batch/link/messages.h"

namespace sojourn::probe {
namespace {

using batch::Report;
using batch::slots_of;

constexpr Slot least_spool_slots = least_spool_time / slot_length;
constexpr uint64_t least_free_bytes = 256 << 20;
constexpr size_t most_unsaved_unplaced = 240;
/// A gap cannot be taken back, so a file that fails to open is tried this often before it counts as lost.
constexpr size_t most_failed_reads = 10;
const std::string file_note = "file";

bool is_open_ended(const Report& report) { return slots_of(report).end == latest_slot; }

}  // namespace

Spool::Spool(Disk& disk, SpoolSettings settings, Segments placed, Segments unplaced)
    : disk_(disk), settings_(settings), placed_(std::move(placed)), unplaced_(std::move(unplaced)), reserve_(disk) {}

Result<std::unique_ptr<Spool>> Spool::open(Disk& disk, SpoolSettings settings, uint64_t least_incarnation) {
  auto placed = Segments::open(disk, "spool/");
  SOJOURN_TRY(placed);
  auto unplaced = Segments::open(disk, "unplaced/");
  SOJOURN_TRY(unplaced);
  std::unique_ptr<Spool> spool(new Spool(disk, settings, std::move(*placed), std::move(*unplaced)));
  SOJOURN_TRY(spool->recover());
  SOJOURN_TRY(spool->make_way_for_file());
  spool->ledger_.incarnation = std::max(spool->ledger_.incarnation + 1, least_incarnation);
  spool->commit();
  std::ignore = save_whole(disk, file_note, pack(spool_format, settings.file_begins.value_or(Nanos::min())));
  return spool;
}

Result<> Spool::recover() {
  std::optional<uint64_t> found;  // The number of the segment with the ledger.
  for (const Segment& segment : placed_.all() | std::views::reverse) {
    const auto file = placed_.file_of(segment);
    SOJOURN_TRY(file);
    if (!*file) continue;
    // The last run may have been killed between its write and its sync.
    if (const auto synced = (*file)->sync(); !synced) spdlog::warn(synced.error().message);
    SOJOURN_TRY(scan_spool_file(**file, [&](Extent, SpoolRecord record) {
      if (!std::holds_alternative<Ledger>(record)) return;
      ledger_ = std::get<Ledger>(std::move(record));
      found = segment.number;
    }));
    if (found) break;
  }
  if (found && ledger_.probe != settings_.probe) return fail("it holds the spool of another probe");
  ledger_.probe = settings_.probe;
  // A power cut may bring back the files that take_back() removed. No other begins after a later ledger ends.
  for (size_t position = placed_.all().size(); position-- > 0;) {
    const Segment& segment = placed_.all()[position];
    if (segment.number < found && segment.first > ledger_.resume_at) placed_.remove(position);
  }

  // The gap that ended the last run gives way to the one with which this run begins.
  ledger_.owed -= SlotRange{ledger_.resume_at, latest_slot};
  ledger_.owed_gaps &= ledger_.owed;
  if (!placed_.all().empty() && placed_.all().back().first > ledger_.resume_at) {
    ledger_.owed.add({ledger_.resume_at, placed_.all().back().first});
    ledger_.resume_at = placed_.all().back().first;
  }
  while (!unplaced_.all().empty() && unplaced_.all().front().number < ledger_.next_unplaced) unplaced_.remove(0);
  saved_until_ = ledger_.resume_at;
  unplaced_.number_from(ledger_.next_unplaced);
  return {};
}

/// Another file may hold time that earlier runs only declared unknown. Collectors count each instant once anyway.
Result<> Spool::make_way_for_file() {
  if (!settings_.file_begins || slot_at(*settings_.file_begins) + 1 >= ledger_.resume_at) return {};
  const std::optional<SharedBytes> note = load_whole(disk_, file_note).value_or(std::nullopt);
  if (note && unpack<Nanos>(spool_format, *note).value_or(Nanos::min()) == settings_.file_begins) return {};
  if (!(ledger_.owed - ledger_.owed_gaps).empty() || !unplaced_.all().empty()) {
    if (!note) return {};  // Most likely it is the same file.
    return fail("it holds unsent reports from later than this capture; give the capture a --data-dir of its own");
  }
  while (!placed_.all().empty()) placed_.remove(0);
  ledger_.owed = ledger_.owed_gaps = {};
  saved_until_ = ledger_.resume_at = earliest_slot;
  return {};
}

SpoolUsage Spool::usage() const {
  SpoolUsage usage{.bytes = placed_.bytes() + unplaced_.bytes(),
                   .reported_until = ledger_.resume_at,
                   .holds_unplaced = !unplaced_.all().empty() || !unsaved_unplaced_.empty(),
                   .holds_unsaved = !unsaved_.empty(),
                   .slots_lost = slots_lost_,
                   .problem = problem_};
  for (const Report& report : unsaved_) usage.unsaved_bytes += batch::bytes_held_by(report);
  return usage;
}

std::vector<Report> Spool::append(std::vector<Sealed> sealed, const RangeSet& acknowledged, const Placer& place) {
  ledger_.owed -= acknowledged;
  ledger_.owed_gaps -= acknowledged;
  for (Sealed& one : sealed) {
    sealer_has_placed_ |= one.placed;
    unsaved_unplaced_.push_back(std::move(one));
  }

  const bool placed_some = !unplaced_.all().empty() && unsaved_.empty() && place_oldest(place);
  const bool none_ahead = unplaced_.all().size() == (placed_some ? 1 : 0);
  for (; none_ahead && !unsaved_unplaced_.empty(); unsaved_unplaced_.pop_front()) {
    Sealed& next = unsaved_unplaced_.front();
    auto report = next.placed ? std::move(next.report) : place ? place(next.report) : std::optional<Report>();
    if (!report) break;
    admit(std::move(*report));
  }

  std::vector<Report> ready;
  if (!unsaved_.empty() || !acknowledged.empty() || placed_some || !problem_.empty()) ready = commit();
  // Room is found where it costs least. The newest segment goes last, since it holds the ledger.
  if (placed_some) unplaced_.remove(0);
  if (!problem_.empty() && (reserve_.release() || placed_some)) ready = commit();
  if (!problem_.empty() && remove_acknowledged(0)) ready = commit();
  save_unplaced();
  for (size_t bytes = usage().unsaved_bytes; bytes > settings_.unsaved_bytes; ready.push_back(give_up_oldest())) {
    bytes -= batch::bytes_held_by(unsaved_.front());
  }
  while (unsaved_unplaced_.size() > most_unsaved_unplaced) unsaved_unplaced_.pop_front();
  remove_acknowledged(1);
  drop_oldest_if_short_of_room();
  return ready;
}

Slot Spool::take_back(Slot slot, uint64_t incarnation) {
  // The gap with which the clock leapt ahead goes whole, since it cannot be cut on disk.
  Slot from = slot;
  for (const SlotRange gap : ledger_.owed_gaps) from = gap.contains(slot) ? gap.begin : from;
  from = ledger_.resume_at = std::min(ledger_.resume_at, from);
  ledger_.owed -= SlotRange{ledger_.resume_at, latest_slot};
  ledger_.owed_gaps &= ledger_.owed;
  saved_until_ = std::min(saved_until_, ledger_.resume_at);
  std::erase_if(unsaved_, [&](const Report& report) { return slots_of(report).end > ledger_.resume_at; });
  while (!placed_.all().empty() && placed_.all().back().first > ledger_.resume_at)
    placed_.remove(placed_.all().size() - 1);
  placed_.close_tail();
  indexes_.clear();
  admit(batch::Gap{settings_.probe, {ledger_.resume_at, slot}, ledger_.incarnation, Reason::clock_step});
  ledger_.incarnation = incarnation;
  return from;
}

std::vector<Report> Spool::give_up_unsaved() {
  std::vector<Report> gaps;
  while (!unsaved_.empty()) gaps.push_back(give_up_oldest());
  return gaps;
}

Report Spool::give_up_oldest() {
  Report oldest = std::move(unsaved_.front());
  unsaved_.pop_front();
  if (std::holds_alternative<batch::Gap>(oldest)) return oldest;
  ledger_.owed_gaps.add(slots_of(oldest));
  ++slots_lost_;
  return batch::Gap{settings_.probe, slots_of(oldest), ledger_.incarnation, Reason::spool_lost};
}

void Spool::admit(Report report) {
  const SlotRange slots = slots_of(report);
  if (slots.empty() || slots.end <= ledger_.resume_at) return;
  auto* gap = std::get_if<batch::Gap>(&report);
  if (slots.begin > ledger_.resume_at && (gap == nullptr || is_open_ended(report))) {
    admit(lose({ledger_.resume_at, slots.begin}));
  }
  if (gap != nullptr) gap->slots.begin = ledger_.resume_at;
  ledger_.owed.add(slots_of(report));
  if (gap != nullptr) ledger_.owed_gaps.add(gap->slots);
  if (!is_open_ended(report)) ledger_.resume_at = slots.end;
  unsaved_.push_back(std::move(report));
}

bool Spool::place_oldest(const Placer& place) {
  if (!place && !sealer_has_placed_) return false;
  const Segment oldest = unplaced_.all().front();
  std::vector<Report> reports;
  bool placeable = true;
  const auto collect = [&](Extent, SpoolRecord record) {
    const auto* stored = std::get_if<StoredReport>(&record);
    if (stored == nullptr) return;
    const auto report = batch::decode_report(stored->report);
    if (!report) return;
    if (is_open_ended(*report) && std::get<batch::Gap>(*report).incarnation != ledger_.incarnation) return;
    auto moved = stored->placed ? *report : place ? place(*report) : std::optional<Report>();
    placeable &= moved.has_value();
    if (moved) reports.push_back(std::move(*moved));
  };
  const auto scanned = unplaced_.file_of(oldest).and_then(
      [&](const std::shared_ptr<File>& file) { return file ? scan_spool_file(*file, collect) : Result<>(); });
  if (!scanned && ++failed_reads_ < most_failed_reads) return false;
  // What a sealer that places its own reports cannot place, nobody ever will.
  if (!placeable && !sealer_has_placed_) return false;

  failed_reads_ = 0;
  for (Report& report : reports) admit(std::move(report));
  // A later run would place them elsewhere. They are sent only once this is saved, and it then ignores the file.
  ledger_.next_unplaced = oldest.number + 1;
  return true;
}

std::vector<Report> Spool::commit() {
  ByteWriter out;
  Index added;
  for (const Report& report : unsaved_) {
    // An open-ended gap lives in the ledger alone, as owed slots from resume_at on.
    if (is_open_ended(report)) continue;
    const size_t offset = out.view().size();
    write_report(out, report, true);
    added[slots_of(report)] = {offset, static_cast<uint32_t>(out.view().size() - offset)};
  }
  write_ledger(out, ledger_);
  const auto offset = placed_.append(added.empty() ? ledger_.resume_at : added.begin()->first.begin, out.view());
  note_outcome(offset);
  if (!offset) return {};
  saved_until_ = ledger_.resume_at;
  if (*offset == 0) indexes_.erase(indexes_.lower_bound(placed_.all().back().number - 1), indexes_.end());
  Index& index = indexes_[placed_.all().back().number];
  for (const auto& [slots, extent] : added) index[slots] = {*offset + extent.offset, extent.size};
  std::deque<Report> saved = std::exchange(unsaved_, {});
  return {std::make_move_iterator(saved.begin()), std::make_move_iterator(saved.end())};
}

void Spool::save_unplaced() {
  if (unsaved_unplaced_.empty()) return;
  ByteWriter out;
  for (const Sealed& sealed : unsaved_unplaced_) write_report(out, sealed.report, sealed.placed);
  newest_unplaced_ = batch::due_slot(slots_of(unsaved_unplaced_.back().report));
  const auto offset = unplaced_.append(batch::due_slot(slots_of(unsaved_unplaced_.front().report)), out.view());
  note_outcome(offset);
  if (offset) unsaved_unplaced_.clear();
}

void Spool::note_outcome(const Result<uint64_t>& written) {
  if (!written && problem_.empty())
    spdlog::error("the spool takes no more, so reports are held back: {}", written.error().message);
  if (written && !problem_.empty()) spdlog::info("the spool takes reports again");
  problem_ = written ? "" : written.error().message;
}

SlotRange Spool::slots_of_segment(size_t position) const {
  const auto& all = placed_.all();
  return {all[position].first, position + 1 < all.size() ? all[position + 1].first : latest_slot};
}

bool Spool::remove_acknowledged(size_t kept) {
  const size_t before = placed_.all().size();
  const RangeSet needed = ledger_.owed & SlotRange{earliest_slot, saved_until_};
  for (size_t position = 0; position + kept < placed_.all().size();) {
    if (needed.overlaps(slots_of_segment(position))) {
      ++position;
    } else {
      const Segment& segment = placed_.all()[position];
      indexes_.erase(segment.number);
      if (problem_.empty()) reserve_.offer(placed_.name_of(segment), segment.bytes);
      placed_.remove(position);
    }
  }
  return placed_.all().size() < before;
}

void Spool::drop_oldest_if_short_of_room() {
  const auto expendable = [&](const Segments& segments, Slot newest) {
    return settings_.cap_bytes && segments.all().size() > 1 && newest - segments.all()[1].first > least_spool_slots &&
           (placed_.bytes() + unplaced_.bytes() > *settings_.cap_bytes || disk_.free_bytes() < least_free_bytes);
  };
  for (const auto& [segments, newest] :
       {std::pair(&placed_, ledger_.resume_at), std::pair(&unplaced_, newest_unplaced_)}) {
    if (expendable(*segments, newest)) segments->measure();
    while (expendable(*segments, newest)) segments->remove(0);
  }
}

Result<std::vector<Report>> Spool::read(SlotRange slots, size_t enough_bytes) {
  std::vector<Report> reports;
  size_t bytes = 0;
  Slot next = slots.begin;
  const auto take = [&](Report report) {
    const SlotRange found = slots_of(report);
    if (found.end <= next) return true;
    if (found.begin >= slots.end) return false;
    if (found.begin > next) reports.emplace_back(lose({next, found.begin}));
    if (auto* gap = std::get_if<batch::Gap>(&report)) {
      gap->slots = {std::max(found.begin, next), std::min(found.end, slots.end)};
    }
    next = std::min(found.end, slots.end);
    bytes += batch::bytes_held_by(report);
    reports.push_back(std::move(report));
    return bytes < enough_bytes;
  };

  const auto after = std::ranges::upper_bound(placed_.all(), slots.begin, {}, &Segment::first);
  for (size_t position = std::max<ptrdiff_t>(after - placed_.all().begin() - 1, 0);
       position < placed_.all().size() && placed_.all()[position].first < slots.end && bytes < enough_bytes;
       ++position) {
    const auto outcome = read_segment(position, {next, std::min(slots.end, slots_of_segment(position).end)}, take);
    if (outcome) continue;
    if (!reports.empty()) return reports;
    if (++failed_reads_ < most_failed_reads) return fail(outcome.error());
    failed_reads_ = 0;
  }
  failed_reads_ = 0;
  if (bytes >= enough_bytes) return reports;
  if (const Slot end = std::min(slots.end, ledger_.resume_at); next < end) reports.emplace_back(lose({next, end}));
  if (slots.end == latest_slot) {
    reports.emplace_back(batch::Gap{settings_.probe, {ledger_.resume_at, latest_slot}, ledger_.incarnation});
  }
  return reports;
}

Result<> Spool::read_segment(size_t position, SlotRange slots, const std::function<bool(Report)>& take) {
  const auto file = placed_.file_of(placed_.all()[position]);
  SOJOURN_TRY(file);
  if (!*file) return {};
  const auto index = index_of(placed_.all()[position], **file);
  SOJOURN_TRY(index);
  const Slot segment_end = slots_of_segment(position).end;
  for (const auto& [held, extent] : **index) {
    // What reaches past the segment's end was superseded by a later run.
    if (held.end <= slots.begin || held.begin >= slots.end || held.end > segment_end) continue;
    auto report = read_report(**file, extent);
    if (report && !take(std::move(*report))) break;
  }
  return {};
}

Result<const Spool::Index*> Spool::index_of(const Segment& segment, const File& file) {
  if (!indexes_.contains(segment.number)) {
    Index index;
    SOJOURN_TRY(scan_spool_file(file, [&](Extent extent, const SpoolRecord& record) {
      if (const auto* stored = std::get_if<StoredReport>(&record)) index[stored->slots] = extent;
    }));
    indexes_.erase(indexes_.begin(), indexes_.lower_bound(placed_.all().back().number));
    indexes_[segment.number] = std::move(index);
  }
  return &indexes_.at(segment.number);
}

batch::Gap Spool::lose(SlotRange slots) {
  if (slots.begin != earliest_slot) {
    slots_lost_ += slots.end - slots.begin;
    spdlog::warn("the spool lacks {} s from Unix time {}, which will be unknown",
                 static_cast<double>(slots.end - slots.begin) / slots_per_second, second_of(slots.begin));
  }
  return {settings_.probe, slots, ledger_.incarnation, Reason::spool_lost};
}

}  // namespace sojourn::probe
