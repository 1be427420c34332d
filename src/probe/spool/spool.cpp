#include "probe/spool/spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/salvaged.h"
#include "batch/link/in_flight.h"
#include "batch/link/messages.h"

namespace sojourn::probe {
namespace {

using batch::Report;
using batch::slots_of;

constexpr Slot least_spool_slots = least_spool_time / slot_length;
constexpr uint64_t least_free_bytes = 256 << 20;
/// What one file adds to the age of those before it, at most. Its slots may span far more, if a clock leapt.
constexpr Slot most_age_per_file = 60 * slots_per_second;
const std::string file_note = "file";
constexpr Format note_format{"the note of the capture file", 1};

bool is_open_ended(const Report& report) { return slots_of(report).end == latest_slot; }

/// How long reports have been made since the oldest file ended, at least.
Slot age_of_oldest(const Segments& segments) {
  Slot age = 0;
  for (size_t next = 2; next < segments.all().size(); ++next)
    age += std::clamp<Slot>(segments.all()[next].first - segments.all()[next - 1].first, 0, most_age_per_file);
  return age;
}

/// A release before 0.7.0 kept no sent mark. Its sending stopped soon after the newest report that was acknowledged.
Slot mark_by_acknowledgements(const Ledger& ledger) {
  const RangeSet acknowledged = RangeSet({earliest_slot, ledger.resume_at}) - ledger.owed;
  if (acknowledged.empty()) return earliest_slot;
  return std::min(ledger.resume_at, acknowledged.hull().end + batch::in_flight_slots);
}

/// Saves the start of a queue that is too long for one write. `save` takes that many off it, unless it fails.
void save_what_fits(const auto& queue, const std::function<bool(size_t)>& save) {
  for (size_t count = 1; count < queue.size() && save(count);) count *= 2;
}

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
  if (spool->placed_.all().empty() && spool->unplaced_.all().empty())
    spool->ledger_.origin = spool->ledger_.incarnation;
  spool->commit();
  std::ignore = save_whole(disk, file_note, pack(note_format, settings.file_begins.value_or(Nanos::min())));
  return spool;
}

Result<> Spool::recover() {
  std::optional<uint64_t> found;  // The number of the segment with the ledger.
  for (const Segment& segment : placed_.all() | std::views::reverse) {
    const auto scanned = placed_.file_of(segment).and_then([&](const std::shared_ptr<File>& file) {
      if (!file) return Result<>();
      // The last run may have been killed between its write and its sync.
      if (const auto synced = file->sync(); !synced) spdlog::warn(synced.error().message);
      return scan_spool_file(*file, [&](Extent, SpoolRecord record) {
        if (const auto* milestone = std::get_if<batch::Milestone>(&record)) milestone_ = *milestone;
        if (!std::holds_alternative<Ledger>(record)) return;
        ledger_ = std::get<Ledger>(std::move(record));
        found = segment.number;
      });
    });
    if (!scanned && scanned.error().is_damage) return scanned;
    if (!scanned) spdlog::warn("cannot read the spool's ledger: {}", scanned.error().message);
    end_is_unread_ |= !scanned;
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
  if (ledger_.pin == batch::Pin()) ledger_.pin.sent_until = mark_by_acknowledgements(ledger_);
  if (!placed_.all().empty() && placed_.all().back().first > ledger_.resume_at) {
    ledger_.owed.add({ledger_.resume_at, placed_.all().back().first});
    ledger_.resume_at = placed_.all().back().first;
    ledger_.pin.sent_until = earliest_slot;  // A later ledger is lost, and may have had a later mark.
  }
  if (end_is_unread_) ledger_.pin.sent_until = earliest_slot;
  remove_admitted_segments();
  saved_until_ = ledger_.resume_at;
  unplaced_.number_from(ledger_.next_unplaced);
  return {};
}

/// Another file may hold time that earlier runs only declared unknown. Collectors count each instant once anyway.
Result<> Spool::make_way_for_file() {
  if (!settings_.file_begins || slot_at(*settings_.file_begins) + 1 >= ledger_.resume_at) return {};
  const std::optional<SharedBytes> note = load_whole(disk_, file_note).value_or(std::nullopt);
  if (note && unpack<Nanos>(note_format, *note).value_or(Nanos::min()) == settings_.file_begins) return {};
  if (!(ledger_.owed - ledger_.owed_gaps).empty() || !unplaced_.all().empty()) {
    if (!note) return {};  // Most likely it is the same file.
    return fail("it holds unsent reports from later than this capture; give the capture a --data-dir of its own");
  }
  while (!placed_.all().empty()) placed_.remove(0);
  ledger_.owed = ledger_.owed_gaps = {};
  ledger_.pin = {};
  saved_until_ = ledger_.resume_at = earliest_slot;
  end_is_unread_ = false;
  return {};
}

SpoolUsage Spool::usage() const {
  SpoolUsage usage{.bytes = placed_.bytes() + unplaced_.bytes(),
                   .reported_until = ledger_.resume_at,
                   .saved_until = unsaved_.empty() ? ledger_.resume_at : slots_of(unsaved_.front()).begin,
                   .holds_unplaced = admitted_segments() < unplaced_.all().size() || !unsaved_unplaced_.empty(),
                   .holds_unsaved = !unsaved_.empty(),
                   .end_is_unread = end_is_unread_,
                   .slots_lost = slots_lost_,
                   .batches_saved = batches_saved_,
                   .problem = problem_,
                   .pin = ledger_.pin};
  for (const Report& report : unsaved_) usage.unsaved_bytes += batch::bytes_held_by(report);
  return usage;
}

std::vector<Report> Spool::append(std::vector<Sealed> sealed, const RangeSet& acknowledged, const Placer& place) {
  ledger_.owed -= acknowledged;
  ledger_.owed_gaps -= acknowledged;
  forget_unspooled();
  std::ranges::move(sealed, std::back_inserter(unsaved_unplaced_));

  if (end_is_unread_) look_for_end();
  const bool placed_some = admitted_segments() < unplaced_.all().size() && unsaved_.empty() && place_oldest(place);
  const bool none_ahead = admitted_segments() == unplaced_.all().size();
  for (; none_ahead && !unsaved_unplaced_.empty(); unsaved_unplaced_.pop_front()) {
    Sealed& next = unsaved_unplaced_.front();
    auto report = next.placed ? std::move(next.report) : place ? place(next.report) : std::optional<Report>();
    if (!report) break;
    admit(std::move(*report));
  }

  std::vector<Report> ready;
  if (!unsaved_.empty() || !acknowledged.empty() || placed_some || !problem_.empty() || next_pin() != ledger_.pin)
    ready = commit();
  // Room is found where it costs least. The newest segment goes last, since it holds the ledger.
  if (!problem_.empty() && reserve_.release()) ready = commit();
  if (!problem_.empty() && remove_acknowledged(0)) ready = commit();
  // Until a write succeeds, these are the only copy. They go sooner only if that write needs their room.
  if (!problem_.empty() && disk_.free_bytes() < usage().unsaved_bytes && remove_admitted_segments()) ready = commit();
  // Any ledger would disown the admitted segments, so their reports are saved together.
  if (!problem_.empty() && !end_is_unread_ && admitted_segments() == 0)
    save_what_fits(unsaved_, [&](size_t count) { return save_oldest(count, ready).has_value(); });
  save_unplaced();
  for (size_t bytes = usage().unsaved_bytes; bytes > settings_.unsaved_bytes; ready.push_back(give_up_oldest())) {
    bytes -= batch::bytes_held_by(unsaved_.front());
  }
  size_t unplaced_bytes = 0;
  for (const Sealed& one : unsaved_unplaced_) unplaced_bytes += batch::bytes_held_by(one.report);
  for (; unplaced_bytes > settings_.unsaved_bytes; unsaved_unplaced_.pop_front())
    unplaced_bytes -= batch::bytes_held_by(unsaved_unplaced_.front().report);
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
  forget_unspooled();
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
  std::vector<Report> reports;
  while (!unsaved_.empty()) {
    const Slot slot = slots_of(unsaved_.front()).begin;
    if (slot < placed_until_ || std::holds_alternative<batch::Gap>(unsaved_.front())) {
      reports.push_back(give_up_oldest());
    } else {
      reports.push_back(unspooled_[slot] = std::move(unsaved_.front()));
      unsaved_.pop_front();
    }
  }
  forget_unspooled();
  return reports;
}

/// Keeps the newest that are owed. Reading the others gives gaps.
void Spool::forget_unspooled() {
  std::erase_if(unspooled_, [this](const auto& entry) { return !ledger_.owed.contains(entry.first); });
  size_t bytes = 0;
  for (const auto& [slot, report] : unspooled_) bytes += batch::bytes_held_by(report);
  for (; bytes > settings_.unsaved_bytes; unspooled_.erase(unspooled_.begin()))
    bytes -= batch::bytes_held_by(unspooled_.begin()->second);
}

Report Spool::give_up_oldest() {
  Report oldest = std::move(unsaved_.front());
  unsaved_.pop_front();
  if (std::holds_alternative<batch::Gap>(oldest)) return oldest;
  ledger_.owed_gaps.add(slots_of(oldest));
  ++slots_lost_;
  return batch::Gap{settings_.probe, slots_of(oldest), ledger_.incarnation, Reason::spool_lost};
}

/// A run with no frame has no first slot to bound the unread file, and its gaps would cover all that the file holds.
void Spool::look_for_end() {
  Slot end = ledger_.resume_at;
  const auto scan = [&](const File& file) {
    return scan_spool_file(file, [&](Extent, const SpoolRecord& record) {
      if (const auto* stored = std::get_if<StoredReport>(&record)) end = std::max(end, stored->slots.end);
    });
  };
  if (!placed_.all().empty() && !read_patiently(placed_, placed_.all().back(), scan)) return;
  inherit_until(end);
  if (held_ending_) admit(*std::exchange(held_ending_, std::nullopt));
}

void Spool::inherit_until(Slot end) {
  end_is_unread_ = false;
  inherited_ = {ledger_.resume_at, std::max(ledger_.resume_at, end)};
  ledger_.owed.add(inherited_);
  saved_until_ = ledger_.resume_at = inherited_.end;
}

void Spool::admit(Report report) {
  const SlotRange slots = slots_of(report);
  if (slots.empty() || slots.end <= ledger_.resume_at) return;
  auto* gap = std::get_if<batch::Gap>(&report);
  if (end_is_unread_ && is_open_ended(report)) {
    held_ending_ = std::move(report);
    return;
  }
  if (end_is_unread_) {
    inherit_until(gap != nullptr ? slots.end : slots.begin);
    return admit(std::move(report));
  }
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
  if (!place) return false;
  const Segment oldest = unplaced_.all()[admitted_segments()];
  std::vector<Report> reports;
  bool placeable = true;
  const auto collect = [&](Extent, SpoolRecord record) {
    const auto* stored = std::get_if<StoredReport>(&record);
    if (stored == nullptr) return;
    const auto report = batch::decode_report(stored->report);
    if (!report) return;
    if (is_open_ended(*report) && std::get<batch::Gap>(*report).incarnation != ledger_.incarnation) return;
    auto moved = stored->placed ? *report : place(*report);
    placeable &= moved.has_value();
    if (moved) reports.push_back(std::move(*moved));
  };
  const auto scanned = read_patiently(unplaced_, oldest, [&](const File& file) {
    reports.clear();
    return scan_spool_file(file, collect);
  });
  if (!scanned || !placeable) return false;

  for (Report& report : reports) admit(std::move(report));
  // A later run would place them elsewhere. They are sent only once this is saved, and it then ignores the file.
  ledger_.next_unplaced = oldest.number + 1;
  placed_until_ = ledger_.resume_at;
  if (unplaced_.is_tail(oldest)) unplaced_.close_tail();
  return true;
}

size_t Spool::admitted_segments() const {
  return std::ranges::lower_bound(unplaced_.all(), ledger_.next_unplaced, {}, &Segment::number) -
         unplaced_.all().begin();
}

bool Spool::remove_admitted_segments() {
  const size_t count = admitted_segments();
  // The ledger that disowns them may itself go to make room, and a later run would place them again.
  for (size_t left = count; left > 0; --left) unplaced_.remove_for_good(0);
  return count > 0;
}

batch::Pin Spool::next_pin() const {
  if (wanted_pin_.reign == 0) return ledger_.pin;
  return {wanted_pin_.reign, std::max(ledger_.pin.sent_until, std::min(wanted_pin_.sent_until, ledger_.resume_at))};
}

std::vector<Report> Spool::commit() {
  ledger_.pin = next_pin();
  // A new file would say where the unread one ends, which is not known yet.
  if (end_is_unread_) return {};
  std::vector<Report> saved;
  note_outcome(save_oldest(unsaved_.size(), saved));
  return saved;
}

Result<> Spool::save_oldest(size_t count, std::vector<Report>& saved) {
  const std::ranges::subrange reports(unsaved_.begin(), unsaved_.begin() + static_cast<ptrdiff_t>(count));
  ByteWriter out;
  Index added;
  for (const Report& report : reports) {
    // An open-ended gap lives in the ledger alone, as owed slots from resume_at on.
    if (is_open_ended(report)) continue;
    const size_t offset = out.view().size();
    write_report(out, report, true);
    added[slots_of(report)] = {offset, static_cast<uint32_t>(out.view().size() - offset)};
  }
  Ledger ledger = ledger_;
  if (count < unsaved_.size()) {
    ledger.resume_at = slots_of(unsaved_[count]).begin;
    ledger.owed -= SlotRange{ledger.resume_at, latest_slot};
    ledger.owed_gaps &= ledger.owed;
  }
  if (milestone_.seal != 0 || ledger.pin.reign != 0) write_milestone(out, milestone_);
  write_ledger(out, ledger);
  const auto offset = placed_.append(added.empty() ? ledger.resume_at : added.begin()->first.begin, out.view());
  SOJOURN_TRY(offset);
  saved_until_ = ledger.resume_at;
  remove_admitted_segments();
  if (*offset == 0) indexes_.erase(indexes_.lower_bound(placed_.all().back().number - 1), indexes_.end());
  Index& index = indexes_[placed_.all().back().number];
  for (const auto& [slots, extent] : added) index[slots] = {*offset + extent.offset, extent.size};
  batches_saved_ +=
      std::ranges::count_if(reports, [](const Report& one) { return std::holds_alternative<batch::Batch>(one); });
  std::ranges::move(reports, std::back_inserter(saved));
  unsaved_.erase(reports.begin(), reports.end());
  return {};
}

void Spool::save_unplaced() {
  if (unsaved_unplaced_.empty()) return;
  note_outcome(save_oldest_unplaced(unsaved_unplaced_.size()));
  save_what_fits(unsaved_unplaced_, [this](size_t count) { return save_oldest_unplaced(count).has_value(); });
}

Result<> Spool::save_oldest_unplaced(size_t count) {
  ByteWriter out;
  for (const Sealed& sealed : unsaved_unplaced_ | std::views::take(count))
    write_report(out, sealed.report, sealed.placed);
  SOJOURN_TRY(unplaced_.append(batch::due_slot(slots_of(unsaved_unplaced_.front().report)), out.view()));
  unsaved_unplaced_.erase(unsaved_unplaced_.begin(), unsaved_unplaced_.begin() + static_cast<ptrdiff_t>(count));
  return {};
}

void Spool::note_outcome(const Result<>& written) {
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
  RangeSet needed = ledger_.owed & SlotRange{earliest_slot, saved_until_};
  if (end_is_unread_) needed.add({ledger_.resume_at, latest_slot});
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
  const auto expendable = [&](const Segments& segments) {
    return settings_.cap_bytes && segments.all().size() > least_spool_slots / most_age_per_file &&
           (placed_.bytes() + unplaced_.bytes() > *settings_.cap_bytes || disk_.free_bytes() < least_free_bytes) &&
           age_of_oldest(segments) >= least_spool_slots;
  };
  for (Segments* segments : {&placed_, &unplaced_}) {
    if (expendable(*segments)) segments->measure();
    while (expendable(*segments)) segments->remove(0);
  }
}

Result<std::vector<Report>> Spool::read(SlotRange slots, size_t enough_bytes) {
  auto held = unspooled_.lower_bound(slots.begin);
  const Slot first_held = held != unspooled_.end() ? held->first : latest_slot;
  if (first_held > slots.begin) return read_from_disk({slots.begin, std::min(slots.end, first_held)}, enough_bytes);
  std::vector<Report> reports;
  for (size_t bytes = 0;
       held != unspooled_.end() && held->first == slots.begin && !slots.empty() && bytes < enough_bytes;
       ++held, ++slots.begin)
    bytes += batch::bytes_held_by(reports.emplace_back(held->second));
  return reports;
}

Result<std::vector<Report>> Spool::read_from_disk(SlotRange slots, size_t enough_bytes) {
  std::vector<Report> reports;
  size_t bytes = 0;
  Slot next = slots.begin;
  const auto take = [&](Report report) {
    const SlotRange found = slots_of(report);
    if (found.end <= next) return true;
    if (found.begin >= slots.end) return false;
    if (found.begin > next) reports.emplace_back(lose({next, found.begin}));
    if (auto* gap = std::get_if<batch::Gap>(&report)) {
      const Slot begin = found.begin == earliest_slot ? earliest_slot : std::max(found.begin, next);
      gap->slots = {begin, std::min(found.end, slots.end)};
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
    if (const Slot first = placed_.all()[position].first; next < first) reports.emplace_back(lose({next, first}));
    if (reports.empty()) return fail(outcome.error());
    return reports;
  }
  if (bytes >= enough_bytes) return reports;
  if (const Slot end = std::min(slots.end, ledger_.resume_at); next < end) reports.emplace_back(lose({next, end}));
  if (slots.end == latest_slot) {
    reports.emplace_back(batch::Gap{settings_.probe, {ledger_.resume_at, latest_slot}, ledger_.incarnation});
  }
  return reports;
}

Slot Spool::end_of_file_at(Slot slot) const {
  const auto after = std::ranges::upper_bound(placed_.all(), slot, {}, &Segment::first);
  return after == placed_.all().end() ? latest_slot : after->first;
}

Result<> Spool::read_segment(size_t position, SlotRange slots, const std::function<bool(Report)>& take) {
  const Segment& segment = placed_.all()[position];
  const Slot segment_end = slots_of_segment(position).end;
  return read_patiently(placed_, segment, [&](const File& file) -> Result<> {
    const auto index = index_of(segment, file);
    SOJOURN_TRY(index);
    for (const auto& [held, extent] : **index) {
      // What reaches past the segment's end was superseded by a later run.
      if (held.end <= slots.begin || held.begin >= slots.end || held.end > segment_end) continue;
      auto report = read_report(file, extent);
      if (!report && !report.error().is_damage) return fail(report.error());
      if (report && !take(std::move(*report))) break;
    }
    return {};
  });
}

Result<> Spool::read_patiently(const Segments& series, const Segment& segment,
                               const std::function<Result<>(const File&)>& read) {
  const std::string name = series.name_of(segment);
  const auto file = series.file_of(segment);
  auto outcome = file.and_then([&](const std::shared_ptr<File>& open) { return open ? read(*open) : Result<>(); });
  if (outcome) {
    patience_.note_success(name);
    return {};
  }
  const Nanos failing_for = patience_.note_failure(name, outcome.error());
  if (failing_for < file_patience || (failing_for < disk_patience && !works_but_for(name))) return outcome;
  if (file) std::ignore = read(Salvaged(**file));
  return {};
}

bool Spool::works_but_for(const std::string& name) const {
  if (!problem_.empty()) return false;
  return std::ranges::any_of(placed_.all() | std::views::reverse | std::views::take(2), [&](const Segment& other) {
    const std::shared_ptr<File> file = placed_.file_of(other).value_or(nullptr);
    return placed_.name_of(other) != name && file && file->read(0, record_header_bytes).has_value();
  });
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
