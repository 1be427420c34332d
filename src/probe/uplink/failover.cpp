// The choice of collector: whom the uplink dials, reports to and leaves.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "probe/uplink/uplink.h"

namespace sojourn::probe {
namespace {

using batch::Channel;

constexpr Nanos tick_interval = 125ms;
constexpr Nanos active_ping_interval = 250ms;
constexpr Nanos standby_ping_interval = 1s;
constexpr Nanos status_interval = 1s;
/// A longer one was held up by an outage, and must not excuse as long a silence.
constexpr Nanos longest_round_trip = 1s;
constexpr int round_trips_to_stay = 14;
constexpr Nanos longest_stay = 4s;
constexpr size_t most_dials_at_once = 3;
/// With dials, however many collectors there are. Those that turn the probe away have a limit of their own.
constexpr ptrdiff_t most_connections = 4;
constexpr Nanos longest_wait_to_dial = 1s;
/// TCP repeats a dial once a second. Dials that take turns notice a link's return sooner than dials made together.
constexpr Nanos redial_spacing = 1000ms / most_dials_at_once;
/// Where reports pause for a dial, they do so for this long beyond its round trips, and then have a turn.
constexpr Nanos longest_pause_to_dial = 1s;
constexpr Nanos time_between_pauses = 5s;
/// Live reports may leave only 8% of the rate, so a pause for a dial that failed is repeated this many times as seldom
/// as it was long.
constexpr int rest_per_vain_pause = 15;
constexpr Nanos most_receipt_patience = 32s;
constexpr Nanos first_shunning = 5s;
/// Longer than it takes to leave one bad collector for a good one.
constexpr Nanos shortest_outage = 3s;
/// A collector that has just started, or has just heard of a probe, welcomes it within this time.
constexpr Nanos usual_wait_for_welcome = 2s;
constexpr Nanos longest_wait_for_welcome = 15s;
/// Each that turns the probe away is sent a status every second, on the budget.
constexpr ptrdiff_t most_closed_doors = 3;
constexpr Nanos time_away_from_closed_door = 5s;

/// It was left, and has not answered all that it was sent.
bool is_still_stuck(const Contact& contact) {
  return contact.left_at > contact.active_since && contact.client && contact.client->awaits_receipts();
}

}  // namespace

void Uplink::configure(const std::vector<Member>& collectors, const Budget& budget) {
  budget_ = budget;
  contacts_.remove_if([&](Contact& contact) {
    const bool gone = std::ranges::find(collectors, contact.member) == collectors.end();
    if (gone) hang_up(contact);
    return gone;
  });
  for (const Member& member : collectors) {
    if (std::ranges::find(contacts_, member, &Contact::member) != contacts_.end()) continue;
    contacts_.push_back({.member = member});
  }
  for (Contact& contact : contacts_)
    contact.rank = std::ranges::find(collectors, contact.member.name, &Member::name) - collectors.begin();
  contacts_.sort([](const Contact& a, const Contact& b) { return a.rank < b.rank; });
  set_pace(hurried_);
  for (Contact& contact : contacts_) {
    if (contact.client) contact.client->set_rate(static_cast<uint64_t>(budget.report_rate));
  }
  // On a thin link the last run's handshake may have filled this window.
  if (!tick_timer_ && budget.share * budget_window / 1s < 4 * handshake_bytes) shook_hands_at_ = loop_.steady_now();
  if (!tick_timer_) tick_timer_ = loop_.after(0ns, [this] { tick(); });
}

void Uplink::tick() {
  const Nanos now = loop_.steady_now();
  tick_timer_ = loop_.after(tick_interval, [this] { tick(); });
  // If this process was itself held up, the silence is its own.
  const bool was_paused = now - std::exchange(ticked_at_, now) > 3 * tick_interval;
  note_strain(tick_interval);
  resend_was_due_ = any_may_resend();
  for (Contact& contact : contacts_) {
    if (!contact.client) continue;
    if (was_paused) contact.excused_until = std::max(contact.excused_until, now);
    const bool holds_up_reports =
        pausing_to_dial_ && active_ != nullptr && contact.dialling() &&
        now - contact.dialled_at > longest_pause_to_dial + 4 * active_->round_trip + budget_.handshake_time;
    if (contact.hopeless(now, budget_.handshake_time, backoff_.is_on(now)) || holds_up_reports) {
      give_up(contact, "it does not answer");
      continue;
    }
    if (ping_is_due(contact) && has_room_to_ping(contact) && !follows_chunk() && !may_resend(contact)) ping(contact);
    pay_for_resends(contact);
    if (!was_paused) judge(contact);
  }
  if (now >= late_warning_due_) warn_of_late_batches();
  choose_active();
  go_round_closed_doors();
  keep_two_connected();
  pump();
}

/// Leaves a collector that fails, if its reports have somewhere else to go. One that was active may still hold some.
void Uplink::judge(Contact& contact) {
  const Nanos now = loop_.steady_now();
  if (!in_use(contact)) return;
  if (now - impatient_at_ > patience_memory) receipt_patience_ = least_receipt_patience;
  const auto held_on = [&](Channel channel) {
    const auto since = contact.client->holding_since(channel);
    // Time in which it was not heard says nothing of how quickly it saves.
    return since ? std::min(now, *contact.heard_at + active_ping_interval) - *since : 0ns;
  };
  if (&contact == active_ && held_on(Channel::live) > least_receipt_patience) prompt_since_.reset();
  // A collector that answers other reports is given longer for a live one, and may keep the backlog waiting its turn.
  const bool answers = now - contact.acknowledged_at <= receipt_patience_;
  const Nanos held = std::max(held_on(Channel::live), answers ? 0ns : held_on(Channel::backlog));
  const bool stuck = held > (answers ? 5 : 1) * receipt_patience_;
  const bool has_other = &contact == active_ ? standby() != nullptr : active_ != nullptr;
  if (const auto oldest = outbox_.oldest_unacknowledged(); &contact == active_ && has_other && oldest &&
                                                           *oldest > contact.horizon(now) &&
                                                           *oldest + slots_per_second <= standby()->horizon(now)) {
    return give_up(
        contact, "its clock is behind or its disks are full, so it would refuse reports that another collector takes");
  }
  // Two losses in a row take TCP this much longer, and moving costs a thin link more: a slow start, and a dial.
  const Nanos repair = loses_segments() ? active_ping_interval + 2 * contact.round_trip : 0ns;
  const bool silent = has_other && !contact.responsive(now, active_ping_interval + repair);
  if (silent && !backoff_.is_on(now)) return give_up(contact, "it fell silent");
  if (std::max(held, held_on(Channel::backlog)) > most_receipt_patience)
    return give_up(contact, "it does not acknowledge reports");
  if (!has_other || !(stuck || silent)) return;
  // The connection stays, for the collector may only be slow, and then a new handshake is the last thing it needs.
  const std::vector<SlotRange> released = contact.client->release_unanswered();
  if (released.empty()) return;
  for (const SlotRange slots : released) outbox_.put_back(slots);
  receipt_patience_ = std::min(2 * receipt_patience_, most_receipt_patience);
  impatient_at_ = now;
  prompt_since_.reset();
  shun(contact, silent ? "it fell silent" : "it is slow to acknowledge reports");
}

bool Uplink::in_use(const Contact& contact) const {
  return &contact == active_ || (contact.client && contact.client->awaits_receipts());
}

bool Uplink::is_welcome_at(const Contact& contact) const {
  return contact.reign != 0 && contact.reign == outbox_.pin().reign;
}

bool Uplink::is_turned_away_by(const Contact& contact) const {
  return contact.ready() && !is_welcome_at(contact) && loop_.steady_now() - contact.dialled_at > usual_wait_for_welcome;
}

bool Uplink::is_turned_away() const {
  const auto is_closed = [this](const Contact& contact) { return contact.ready() && !is_welcome_at(contact); };
  return active_ == nullptr && std::ranges::any_of(contacts_, is_closed);
}

/// Keeps only a few of the collectors that turn this probe away, so that it tries the others in turn.
void Uplink::go_round_closed_doors() {
  const Nanos now = loop_.steady_now();
  if (!is_turned_away()) turned_away_since_ = now;
  if (now - turned_away_since_ > longest_wait_for_welcome)
    warn("the collectors take no reports from this data folder, so it spools them; `sojourn status` says why");
  const auto is_closed = [this](const Contact& contact) { return is_turned_away_by(contact) && !in_use(contact); };
  if (std::ranges::count_if(contacts_, is_closed) <= most_closed_doors) return;
  Contact& oldest = *std::ranges::min_element(
      contacts_, {}, [&](const Contact& contact) { return std::pair(!is_closed(contact), contact.dialled_at); });
  hang_up(oldest);
  oldest.was_closed = true;
  oldest.next_dial = now + time_away_from_closed_door;
}

/// The best connection to move to: one that is not shunned, or else the one that was left longest ago.
Contact* Uplink::standby() {
  const Nanos now = loop_.steady_now();
  Contact* best = nullptr;
  for (Contact& contact : contacts_) {
    if (&contact == active_ || !contact.responsive(now, standby_ping_interval) || is_still_stuck(contact)) continue;
    if (!is_welcome_at(contact)) continue;
    if (contact.shunned_until <= now) return &contact;
    if (best == nullptr || contact.left_at < best->left_at) best = &contact;
  }
  return best;
}

void Uplink::choose_active() {
  const Nanos now = loop_.steady_now();
  Contact* other = standby();
  if (other == nullptr) return;
  if (active_ != nullptr) {
    // Going back to a preferred collector evens out the load, which matters most when all probes have a backlog. The
    // old connection stays, for its receipts.
    const batch::ReportClient& client = *active_->client;
    if (other->rank > active_->rank || other->shunned_until > now || client.has_chunk(Channel::live) ||
        client.has_chunk(Channel::backlog))
      return;
    // A second slow start on a long link would delay the first live seconds after an outage.
    const Nanos held = now - std::min(client.holding_since(Channel::live).value_or(now),
                                      client.holding_since(Channel::backlog).value_or(now));
    if (outbox_.owes_lead_in() &&
        now - active_->active_since < std::min(round_trips_to_stay * active_->round_trip, longest_stay) &&
        held < least_receipt_patience)
      return;
  }
  report_to(*other);
}

void Uplink::report_to(Contact& contact) {
  const Nanos now = loop_.steady_now();
  // What a cut held up in another socket was paid for long ago, but leaves beside the new reports.
  for (const Contact& other : contacts_) {
    if (&other != &contact && other.ready()) pacer_.spend(other.client->connection().queued_bytes(), now);
  }
  active_ = &contact;
  active_->active_since = now;
  active_->excused_until = std::max(active_->excused_until, now + active_->round_trip);  // It was pinged less often.
  paused_until_ = {};
  spdlog::info("reporting to collector {} at {}", active_->member.name, format_endpoint(active_->member.address));
  active_->pinged_at = std::min(active_->pinged_at, now - active_ping_interval);
  if (!follows_chunk() && !may_resend(contact)) ping(*active_);
  fetch_directory();
}

ptrdiff_t Uplink::connections() const {
  return std::ranges::count_if(contacts_, [this](const Contact& one) { return one.client && !is_turned_away_by(one); });
}

void Uplink::drop_oldest_spare() {
  const Nanos now = loop_.steady_now();
  hang_up(*std::ranges::min_element(contacts_, {}, [&, other = standby()](const Contact& one) {
    const bool is_spare = one.client && &one != active_ && &one != other && !is_turned_away_by(one);
    return std::tuple(!is_spare, one.shunned_until <= now, one.dialled_at);
  }));
}

void Uplink::keep_two_connected() {
  const Nanos now = loop_.steady_now();
  // Beside reports the budget has room for one handshake.
  const auto room = static_cast<size_t>(budget_.share * budget_window / 1s / handshake_bytes / 2);
  size_t dials_left = active_ != nullptr ? 1 : std::clamp<size_t>(room, 1, most_dials_at_once);
  size_t promising = 0;
  size_t proven = 0;
  Contact* next = nullptr;
  if (active_ == nullptr) next_vain_pause_ = {};
  // Reports that are not being saved lose nothing by a pause.
  const bool is_saving = active_ != nullptr && now - active_->acknowledged_at < time_between_pauses;
  const bool rests = is_saving && now < next_vain_pause_;
  // While reports are saved, the last place is kept for a collector that has not disappointed the probe.
  const bool has_room_for_shunned = !is_saving || connections() < most_connections - 1;
  for (Contact& contact : contacts_) {
    // A warm connection is kept until a better one has answered.
    const bool takes_a_dial = contact.dialling() && !contact.is_open_but_mute(now, budget_.handshake_time);
    const bool is_other_way = std::ranges::any_of(contacts_, [&](const Contact& other) {
      return &other != &contact && other.member.name == contact.member.name && other.ready() &&
             !is_turned_away_by(other);
    });
    const bool surplus =
        (contact.ready() ? proven : promising) >= 2 || (takes_a_dial && dials_left == 0) || is_other_way;
    if (surplus && !in_use(contact)) hang_up(contact);
    if (takes_a_dial && contact.client) --dials_left;
    // In turn, so that a collector that never answers does not take every dial.
    if (!surplus && !contact.client && now >= contact.next_dial && !(rests && contact.failed_dials > 0) &&
        (has_room_for_shunned || contact.shunned_until <= now) &&
        (next == nullptr || contact.dialled_at < next->dialled_at)) {
      next = &contact;
    }
    if (contact.shunned_until > now || is_still_stuck(contact) || is_turned_away_by(contact) || contact.was_closed)
      continue;
    // While dials are scarce they go round all collectors, or the preferred ones would take them all.
    const bool has_failed = contact.failed_dials > 0 || (contact.disappointments > 0 && backoff_.is_on(now));
    const bool may_answer = !has_failed && !is_other_way && (takes_a_dial || !contact.client);
    promising += contact.ready() || may_answer ? 1 : 0;
    proven += contact.ready() ? 1 : 0;
  }
  const auto is_fresh_redial = [&](const Contact& contact) {
    return contact.dialling() && contact.failed_dials > 0 && now - contact.dialled_at < redial_spacing;
  };
  if (std::ranges::any_of(contacts_, is_fresh_redial)) dials_left = 0;
  if (backoff_.rests(now) && std::ranges::any_of(contacts_, &Contact::has_shaken_hands)) next = nullptr;
  const bool window_is_free = now - shook_hands_at_ >= budget_window && pacer_.wait(now) < budget_window;
  // With a good standby, a dial could only find a preferred collector, which is not worth a backlog's time.
  const bool hurry = has_reason_to_hurry();
  const bool must_pause = budget_.pauses_to_dial && active_ != nullptr;
  const bool costs_time = hurry || (must_pause && outbox_.unacknowledged_batches() > most_batches_when_calm);
  if (const Contact* other = standby(); costs_time && other != nullptr && other->shunned_until <= now) next = nullptr;
  if (pausing_to_dial_ && shook_hands_at_ > slowed_at_) next_pause_ = now + time_between_pauses;
  // Reports that are refused lose nothing by a pause.
  const bool stranded = now < std::ranges::max(paused_until_) + least_time_away && standby() == nullptr;
  // A pause on top of what the last one, or a loss, has held up would leave a hole in live time.
  const bool is_late = is_saving && outbox_.unsent_live_reports() > slots_per_second;
  if (must_pause && (now < next_pause_ || is_late) && !stranded) next = nullptr;
  // The collector's half of a handshake has no room beside a directory.
  if (must_pause && active_->downloading) next = nullptr;
  const bool no_handshake =
      next == nullptr && now - shook_hands_at_ >= budget_window && std::ranges::none_of(contacts_, &Contact::dialling);
  if (hurried_ != (hurry && no_handshake)) set_pace(!hurried_);
  if (!std::exchange(pausing_to_dial_, must_pause && !no_handshake) && pausing_to_dial_) slowed_at_ = now;
  if (next == nullptr || dials_left == 0 || !window_is_free || resend_was_due_ || now - slowed_at_ < budget_window)
    return;
  if (connections() >= most_connections) drop_oldest_spare();
  dial(*next);
}

void Uplink::dial(Contact& contact) {
  contact.dialled_at = loop_.steady_now();
  contact.client = std::make_unique<batch::ReportClient>(
      loop_, transport_.connect(contact.member), batch::Hello{incarnation_, static_cast<uint64_t>(budget_.report_rate)},
      status(),
      batch::ReportClient::Events{
          .on_open = [this, &contact] { heed_banner(contact); },
          .on_pong = [this, &contact](Nanos sent, const batch::Pong& pong) { receive_pong(contact, sent, pong); },
          .on_receipt = [this, &contact](const batch::Receipt& receipt,
                                         Channel channel) { receive_receipt(contact, receipt, channel); },
          .on_too_late =
              [this](Slot slot) {
                ++counts_.batches_too_late;
                too_late_.add(slot);
                if (!sent_again_.contains(slot)) ++counts_.batches_wasted;
              },
          .on_notice =
              [this, &contact](const batch::Notice& notice) {
                if (hooks_.on_notice && is_welcome_at(contact)) hooks_.on_notice(notice);
              },
          .on_vias =
              [this, &contact](const batch::Vias& vias) {
                if (hooks_.on_vias && is_welcome_at(contact)) hooks_.on_vias(vias);
              },
          .on_directory =
              [this, &contact](const batch::Directory& directory) {
                contact.downloading = false;
                contact.excused_until = loop_.steady_now();
                if (is_welcome_at(contact)) return hooks_.on_directory(directory);
                directory_digest_ = 0;
              },
          .on_close =
              [this, &contact](const Error& why, bool distrusted) {
                contact.distrust = distrusted ? std::optional(why.message) : std::nullopt;
                contact.has_hung_up = true;
                give_up(contact, why.message);
                choose_active();
                pump();
              }});
  contact.client->connection().limit_rate(budget_.paced_rate * kernel_rate_part);
}

void Uplink::hang_up(Contact& contact) {
  if (!contact.client) return;
  if (!std::exchange(contact.has_hung_up, false) && contact.has_shaken_hands() && !is_turned_away_by(contact))
    backoff_.note_dropped_connection(loop_);
  if (!contact.has_shaken_hands()) backoff_.note_vain_dial(loop_);
  if (contact.dialling()) shook_hands_at_ = loop_.steady_now();
  // Its last resend may have only just left.
  if (in_use(contact) && may_resend(contact)) slowed_at_ = chunk_sent_at_ = loop_.steady_now();
  contact.client->count_actual_cost();
  pay(contact);
  for (const SlotRange slots : contact.client->release_unanswered()) outbox_.put_back(slots);
  if (std::exchange(contact.downloading, false)) directory_digest_ = 0;
  contact.client.reset();
  contact.heard_at.reset();
  contact.excused_until = contact.next_remarks = {};
  if (active_ == &contact) active_ = nullptr;
}

void Uplink::shun(Contact& contact, const std::string& why) {
  ++counts_.failovers;
  contact.left_at = loop_.steady_now();
  contact.shunned_until = contact.left_at + first_shunning * (1 << std::min(contact.disappointments++, 5U));
  warn(
      fmt::format("leaving collector {} at {}: {}", contact.member.name, format_endpoint(contact.member.address), why));
  if (active_ == &contact) active_ = nullptr;
}

/// What none of them could save says nothing against any one. Shunning them in turn would put a whole fleet's backlog
/// on whichever was tried last.
void Uplink::pardon_all_after_an_outage() {
  const Nanos now = loop_.steady_now();
  const auto has_just_saved = [now](const Contact& contact) {
    return now - contact.acknowledged_at <= shortest_outage;
  };
  if (std::ranges::any_of(contacts_, has_just_saved)) return;
  for (Contact& contact : contacts_) {
    contact.disappointments = 0;
    contact.shunned_until = std::min(contact.shunned_until, now);
  }
}

void Uplink::give_up(Contact& contact, const std::string& why) {
  if (const Nanos now = loop_.steady_now(); pausing_to_dial_ && contact.dialling())
    next_vain_pause_ = now + rest_per_vain_pause * (now - contact.dialled_at);
  if (in_use(contact)) {
    shun(contact, why);
  } else if (!contact.ready() && contact.failed_dials++ == 0) {
    warn(fmt::format("cannot reach collector {} at {}: {}", contact.member.name,
                     format_endpoint(contact.member.address), why));
  }
  hang_up(contact);
  // From the last dial, so that one which timed out is made again at once. Chance keeps a fleet from dialling together.
  const Nanos wait = std::min<Nanos>(tick_interval * (1 << std::min(contact.failed_dials, 4U)), longest_wait_to_dial);
  contact.next_dial = contact.dialled_at + wait / 2 + Nanos(loop_.random() % (wait.count() / 2));
  check_trust();
}

void Uplink::check_trust() {
  if (ever_ready_ || std::ranges::any_of(contacts_, [](const Contact& one) { return one.failed_dials == 0; })) return;
  const auto blamed = std::ranges::find_if(contacts_, [](const Contact& one) { return one.distrust.has_value(); });
  if (blamed == contacts_.end()) return;
  hooks_.on_distrust({fmt::format("cannot report to collector {} at {}: {}; give both their secrets from one folder",
                                  blamed->member.name, format_endpoint(blamed->member.address), *blamed->distrust)});
}

bool Uplink::ping_is_due(const Contact& contact) const {
  const Nanos now = loop_.steady_now();
  const bool is_eager = active_ == nullptr && contact.ready() && now - contact.dialled_at < usual_wait_for_welcome;
  const Nanos interval = in_use(contact) || is_eager ? active_ping_interval : standby_ping_interval;
  // A machine that has lost power resets the connection only once it is sent something.
  const bool is_open = contact.ready() || contact.is_open_but_mute(now, budget_.handshake_time);
  return is_open && now - contact.pinged_at > interval - tick_interval / 2;
}

/// The thinnest links have room for one ping beside a chunk. A standby's is rarer, and goes first or it might never.
bool Uplink::has_room_to_ping(const Contact& contact) const {
  const auto takes_room = [&, now = loop_.steady_now()](const Contact& one) {
    return now - one.pinged_at < budget_window ||
           (in_use(contact) && !in_use(one) && ping_is_due(one) && !may_resend(one));
  };
  return budget_.handshake_time == 0ns || std::ranges::none_of(contacts_, takes_room);
}

/// That turn has left a ping no room, and one close behind a lost chunk would bring its resend into the same window. It
/// goes with the next chunk instead.
bool Uplink::follows_chunk() const {
  return loop_.steady_now() - std::max(chunk_sent_at_, resent_at_) < budget_.chunk_spacing;
}

void Uplink::ping(Contact& contact) {
  contact.pinged_at = loop_.steady_now();
  // With nowhere to report, every collector is told, since `recover` may be given to any cluster among them.
  const Nanos last = active_ != nullptr ? status_sent_at_ : contact.status_sent_at - tick_interval;
  const bool with_status = (active_ == nullptr || &contact == active_) && contact.ready() &&
                           contact.pinged_at - last >= status_interval && !may_resend(contact);
  if (with_status) status_sent_at_ = contact.status_sent_at = contact.pinged_at;
  contact.ping_bytes = contact.client->ping(with_status ? std::optional(status()) : std::nullopt);
  pay(contact);
}

/// With nowhere else to report, waiting for the first pong of a collector that let this run in before would waste a
/// round trip. Sending moves the sent mark past the whole spool, so it takes the collector's word that the reign is on.
void Uplink::heed_banner(Contact& contact) {
  contact.reign = contact.client->connection().banner();
  if (!std::exchange(contact.has_answered, false) || active_ != nullptr || !is_welcome_at(contact)) return;
  const Nanos now = loop_.steady_now();
  contact.round_trip = std::min(longest_round_trip, now - contact.dialled_at);
  contact.heard_at = now;
  contact.directory_digest = 0;
  begin_using(contact, now);
}

void Uplink::begin_using(Contact& contact, Nanos shook_hands_at) {
  ever_ready_ = true;
  shook_hands_at_ = shook_hands_at;
  contact.failed_dials = 0;
  contact.pinged_at = loop_.steady_now();
  // Its hello may have only just left.
  if (budget_.chunk_spacing > 0ns) chunk_sent_at_ = std::max(chunk_sent_at_, shook_hands_at);
  contact.client->count_actual_cost();
  pay(contact);
  choose_active();
  keep_two_connected();
  pump();
}

void Uplink::receive_pong(Contact& contact, Nanos ping_sent, const batch::Pong& pong) {
  const Nanos now = loop_.steady_now();
  const bool first = !contact.ready();
  contact.round_trip = std::min(first ? longest_round_trip : contact.round_trip, now - ping_sent);
  contact.heard_at = now;
  contact.has_answered = true;
  contact.wall_offset = pong.wall - now;
  const Slot had_room_until = std::exchange(contact.last_slot, pong.last_slot.value.value_or(latest_slot));
  contact.directory_digest = pong.directory_digest;
  contact.reign = pong.reign;
  if (const batch::ReignId pinned = outbox_.pin().reign; pong.reign != 0 && (pinned == 0 || pinned == pong.succeeds)) {
    outbox_.pin_to(pong.reign);
    directory_digest_ = 0;
  }
  contact.was_closed &= !is_welcome_at(contact);
  if (active_ != nullptr && !is_welcome_at(*active_)) active_ = nullptr;
  if (pong.milestone && is_welcome_at(contact)) outbox_.note_milestone(*pong.milestone);
  hooks_.on_round_trip({ping_sent, pong.wall, now, pong.is_confirmed});
  if (first) {
    begin_using(contact, ping_sent);
  } else if (active_ == nullptr) {
    choose_active();
    pump();
  }
  if (&contact != active_) return;
  hooks_.on_thinning(pong.thinning);
  fetch_directory();
  if (pong.last_slot.value) outbox_.put_oldest_first();
  if (contact.last_slot > had_room_until) pump();
}

void Uplink::fetch_directory() {
  Contact& contact = *active_;
  if (contact.downloading || contact.directory_digest == 0 || contact.directory_digest == directory_digest_) return;
  directory_digest_ = contact.directory_digest;
  contact.downloading = true;
  // Pongs wait behind a piece, and TCP's slow start takes some round trips more.
  contact.excused_until = loop_.steady_now() + 2 * batch::directory_piece_time + 4 * contact.round_trip;
  contact.client->request_directory(hooks_.network());
  pay(contact);
}

}  // namespace sojourn::probe
