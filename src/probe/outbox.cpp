#include "probe/outbox.h"

#include <algorithm>

namespace sojourn::probe {
namespace {

using batch::Report;
using batch::slots_of;

/// A verdict needs some unbroken seconds, so a live batch that is held up keeps its turn for this many slots, rather
/// than leave a hole until the backlog is done.
constexpr size_t most_live_reports = 24;
/// Once there is a hole anyway, live starts afresh with what the newest second's verdict is likely to read back.
constexpr Slot likely_look_back_slots = 10;
/// A verdict also reads the seconds before its own. After a long outage they go first, or the first live seconds would
/// wait for the whole backlog.
constexpr Slot long_outage_slots = 6 * slots_per_second;
/// As far as a verdict reads back to find a very late packet.
constexpr Slot lead_in_slots = 14 * slots_per_second;
constexpr size_t read_ahead_bytes = 512 << 10;
/// A file is read far ahead of sending, so its sent mark moves in steps.
constexpr Slot file_mark_step = 32 * slots_per_second;
constexpr Nanos deferral = 500ms;
/// Longer than a slot, so that acknowledgements normally share the write of the next batch.
constexpr Nanos flush_delay = 400ms;

}  // namespace

Outbox::Outbox(Loop& loop, std::unique_ptr<Spool> spool, bool live_first, Hooks hooks)
    : loop_(loop),
      spool_(std::move(spool)),
      milestone_(spool_->milestone()),
      live_first_(live_first),
      hooks_(std::move(hooks)),
      usage_(spool_->usage()),
      owed_(spool_->ledger().owed),
      owed_gaps_(spool_->ledger().owed_gaps) {}

void Outbox::wake() {
  woken_ = true;
  work();
}

void Outbox::note_milestone(const batch::Milestone& given) {
  if (given.cluster != milestone_.cluster || given.blocks >= milestone_.blocks) milestone_ = given;
}

void Outbox::pin_to(batch::ReignId reign) {
  if (reign_ != 0 && reign_ != reign) milestone_ = {};
  reign_ = reign;
}

bool Outbox::mark_as_sent(SlotRange slots) {
  const Slot end = slots.end == latest_slot ? slots.begin : slots.end;
  if (!live_first_) sending_until_ = end + file_mark_step;
  if (end <= usage_.pin.sent_until && usage_.pin.reign == reign_) return true;
  if (idle()) flush();
  return false;
}

void Outbox::allow_placing() {
  if (!std::exchange(may_place_, true)) flush();
}

void Outbox::flush() {
  flush_due_ = true;
  work();
}

void Outbox::take_back(Slot slot, uint64_t incarnation) {
  take_back_from_ = {slot, incarnation};
  flush();
}

void Outbox::forget_from(Slot slot) {
  take_back_from_.reset();
  for (RangeSet* slots : {&owed_, &owed_gaps_}) *slots -= SlotRange{slot, latest_slot};
  std::erase_if(newest_, [&](const Report& report) { return slots_of(report).end > slot; });
  std::erase_if(read_ahead_, [&](const auto& entry) { return entry.first.end > slot; });
}

std::optional<Report> Outbox::take(batch::Channel channel, Slot horizon) {
  if (live_first_) sending_until_ = horizon + 1;
  const auto may_go = [&](SlotRange slots) { return batch::due_slot(slots) <= horizon && mark_as_sent(slots); };
  std::optional<Report> next;
  if (channel == batch::Channel::live) {
    const auto found = std::ranges::find_if(newest_, [&](const Report& report) { return is_unsent(report); });
    if (found != newest_.end() && may_go(slots_of(*found))) next = *found;
    if (next && (in_outage_ || !has_sent_live_)) plan_lead_in();
    if (!next && announcement_ && !announced_ && !usage_.end_is_unread && !usage_.holds_unplaced &&
        !(owed_ | out_).overlaps(announcement_->slots) && batch::due_slot(announcement_->slots) <= horizon) {
      announced_ = announcement_->slots;
      next = *std::exchange(announcement_, std::nullopt);
    }
  } else if (!read_ahead_.empty()) {
    const SlotRange chosen = newest_of_lead_in().value_or(read_ahead_.begin()->first);
    if (may_go(chosen)) next = std::move(read_ahead_.extract(chosen).mapped());
  }
  if (next) out_.add(slots_of(*next));
  if (channel == batch::Channel::backlog) work();
  return next;
}

void Outbox::add_live(Report report) {
  const Slot read_from = first_slot_of(second_of(slots_of(report).begin)) - likely_look_back_slots;
  newest_.push_back(std::move(report));
  while (newest_.size() > most_live_reports || (in_outage_ && slots_of(newest_.front()).end <= read_from)) {
    in_outage_ |= owed_.overlaps(slots_of(newest_.front()));
    newest_.pop_front();
  }
}

/// After an outage, and at the start, since an earlier run may have left a backlog.
void Outbox::plan_lead_in() {
  in_outage_ = false;
  has_sent_live_ = true;
  const Slot live = slots_of(newest_.front()).begin;
  const bool is_long = oldest_unacknowledged().value_or(live) < live - long_outage_slots;
  if (!is_long) return;
  lead_in_ = {live - lead_in_slots, live};
  read_ahead_.clear();
}

std::optional<SlotRange> Outbox::newest_of_lead_in() const {
  for (auto entry = read_ahead_.rbegin(); entry != read_ahead_.rend(); ++entry) {
    if (entry->first.begin < lead_in().end && entry->first.end > lead_in().begin) return entry->first;
  }
  return std::nullopt;
}

bool Outbox::ends_announcement(SlotRange slots) {
  if (announced_ != slots) return false;
  announced_.reset();
  out_ -= slots;
  return true;
}

void Outbox::acknowledge(SlotRange slots) {
  if (ends_announcement(slots)) return;
  if (!newest_.empty() && slots.begin >= slots_of(newest_.front()).begin) oldest_first_ = false;
  out_ -= slots;
  owed_ -= slots;
  owed_gaps_ -= slots;
  while (!newest_.empty() && !owed_.overlaps(slots_of(newest_.front()))) newest_.pop_front();
  unsaved_acknowledgements_.add(slots);
  if (!flush_timer_) flush_timer_ = loop_.after(flush_delay, [this] { flush(); });
}

void Outbox::put_back(SlotRange slots) {
  if (!ends_announcement(slots)) out_ -= slots;
}

void Outbox::note_refusal(SlotRange slots) {
  oldest_first_ = true;
  defer(slots);
}

void Outbox::defer(SlotRange slots) {
  if (ends_announcement(slots)) return;
  deferred_.add(slots);
  if (deferral_timer_) return;
  deferral_timer_ = loop_.after(deferral, [this] {
    deferral_timer_.reset();
    out_ -= std::exchange(deferred_, {});
    hooks_.on_change();
  });
}

SlotRange Outbox::backlog_to_read() const {
  RangeSet unread = owed_ - out_;
  if (!newest_.empty()) unread -= SlotRange{slots_of(newest_.front()).begin, latest_slot};
  if (const RangeSet first = unread & lead_in(); !first.empty()) {
    // Nothing older is read meanwhile: it may lie in the lead-in too, and would go out of turn.
    const Slot end = first.hull().end;
    const std::optional<SlotRange> read = newest_of_lead_in();
    return read && read->end >= end ? SlotRange{} : SlotRange{end - 1, end};
  }
  size_t bytes = 0;
  for (const auto& [slots, report] : read_ahead_) {
    if (unread.empty()) break;
    // Only what is older than the oldest unread slot counts, so that what was put back is read at once.
    if (slots.begin <= unread.begin()->begin) bytes += batch::bytes_held_by(report);
    if (bytes >= read_ahead_bytes / 2) return {};
    unread -= slots;
  }
  return unread.empty() ? SlotRange{} : *unread.begin();
}

void Outbox::work() {
  if (working_since_) return;
  const bool write = woken_ || flush_due_;
  const SlotRange wanted = take_back_from_ ? SlotRange() : backlog_to_read();
  if (!write && wanted.empty()) return;

  working_since_ = loop_.steady_now();
  writing_ = write;
  woken_ = flush_due_ = false;
  if (write) flush_timer_.reset();
  out_.add(wanted);
  std::vector<Sealed> sealed = write ? hooks_.collect() : std::vector<Sealed>();
  // The sealer has found the axis, perhaps by a clock source. A gap does not show that.
  may_place_ |= std::ranges::any_of(
      sealed, [](const Sealed& one) { return one.placed && std::holds_alternative<batch::Batch>(one.report); });
  loop_.compute(
      Pool::disk,
      [this, write, wanted, from = take_back_from_, give_up = giving_up_, now = loop_.steady_now(),
       milestone = milestone_, reign = reign_, until = sending_until_, sealed = std::move(sealed),
       acknowledged = write ? std::exchange(unsaved_acknowledgements_, {}) : RangeSet(),
       place = may_place_ ? hooks_.place : Placer()]() mutable {
        Outcome outcome;
        spool_->note_time(now);
        spool_->note_milestone(milestone);
        spool_->prepare_to_send(reign, until);
        if (from) outcome.taken_back_from = spool_->take_back(from->first, from->second);
        if (write) outcome.fresh = spool_->append(std::move(sealed), acknowledged, place);
        if (write && give_up) std::ranges::move(spool_->give_up_unsaved(), std::back_inserter(outcome.fresh));
        if (!wanted.empty()) {
          auto backlog = spool_->read(wanted, read_ahead_bytes);
          if (!backlog) outcome.unread = {wanted.begin, std::min(wanted.end, spool_->end_of_file_at(wanted.begin))};
          outcome.backlog = std::move(backlog).value_or(std::vector<Report>());
        }
        outcome.usage = spool_->usage();
        outcome.inherited = spool_->take_inherited();
        return outcome;
      },
      [this, wanted](Outcome outcome) { finish_work(std::move(outcome), wanted); });
}

void Outbox::finish_work(Outcome outcome, SlotRange wanted) {
  working_since_.reset();
  writing_ = false;
  // A disk with little room takes the reports a few at a time.
  if (outcome.usage.batches_saved > usage_.batches_saved) failing_since_.reset();
  usage_ = std::move(outcome.usage);
  if (outcome.taken_back_from) forget_from(*outcome.taken_back_from);
  failing_since_ = usage_.problem.empty() ? std::nullopt : std::optional(failing_since_.value_or(loop_.steady_now()));
  giving_up_ &= failing_since_.has_value();
  if ((may_place_ && usage_.holds_unplaced) || usage_.holds_unsaved || usage_.end_is_unread) {
    flush_timer_ = loop_.after(outcome.fresh.empty() ? slot_length : 0ns, [this] { flush(); });
  }
  for (Report& report : outcome.fresh) {
    owed_.add(slots_of(report));
    if (std::holds_alternative<batch::Gap>(report)) owed_gaps_.add(slots_of(report));
    if (live_first_) add_live(std::move(report));
  }
  owed_.add(outcome.inherited);
  // The files behind one that fails go meanwhile.
  if (!outcome.unread.empty()) wanted.begin = outcome.unread.end;
  if (!wanted.empty()) outcome.backlog.empty() && outcome.unread.empty() ? defer(wanted) : put_back(wanted);
  if (!outcome.unread.empty()) defer(outcome.unread);
  for (Report& report : outcome.backlog) {
    const SlotRange slots = slots_of(report);
    if (std::holds_alternative<batch::Gap>(report)) owed_gaps_.add(slots);
    read_ahead_.emplace(slots, std::move(report));
  }
  // Reports that were put back push the newer ones out, to be read again later.
  size_t bytes = 0;
  const std::optional<SlotRange> newest = newest_of_lead_in();
  std::erase_if(read_ahead_, [&](const auto& entry) {
    return std::exchange(bytes, bytes + batch::bytes_held_by(entry.second)) > 2 * read_ahead_bytes &&
           entry.first != newest;
  });
  work();
  hooks_.on_change();
}

uint64_t Outbox::unacknowledged_batches() const {
  uint64_t slots = 0;
  for (const SlotRange range : owed_ - owed_gaps_) slots += range.end - range.begin;
  return slots;
}

bool Outbox::is_unsent(const Report& report) const {
  return owed_.contains(slots_of(report)) && !out_.overlaps(slots_of(report));
}

int64_t Outbox::unsent_live_reports() const {
  return std::ranges::count_if(newest_, [&](const Report& report) { return is_unsent(report); });
}

RangeSet Outbox::unaccounted(Slot now, bool has_sealed, Slot folder_began) const {
  RangeSet slots = owed_;
  for (const SlotRange gap : owed_gaps_) {
    if (gap.begin == earliest_slot || gap.end >= latest_slot) slots -= gap;
  }
  if (!has_sealed || usage_.holds_unplaced || usage_.holds_unsaved || busy_for() > slot_length)
    slots.add({usage_.saved_until == earliest_slot ? folder_began : usage_.saved_until, now});
  return slots;
}

std::optional<Slot> Outbox::oldest_unacknowledged() const {
  const RangeSet batches = owed_ - owed_gaps_;
  return batches.empty() ? std::nullopt : std::optional(batches.hull().begin);
}

}  // namespace sojourn::probe
