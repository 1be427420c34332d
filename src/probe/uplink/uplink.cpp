// Sending: which report goes next, when, and what its receipt means.
#include "probe/uplink/uplink.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::probe {
namespace {

using batch::Channel;

/// Of the reports' rate, however often they change.
constexpr double most_remarks_part = 0.05;
constexpr Nanos pause_after_refusal = 500ms;
/// Live batches that are sent only to be refused would take most of the link from a backlog that is wanted.
constexpr Nanos pause_for_the_backlog = 2s;
/// The most that may wait in the socket, where a live batch cannot overtake it.
constexpr double longest_queue_seconds = 0.015;
constexpr Nanos wait_for_socket = 5ms;
/// A site's probes sprint together, and then take a seventh of their link for a few milliseconds.
constexpr double sprint_factor = 16;
constexpr Nanos rest_before_sprint = 150ms;
/// A link that resends have held up more often within about this time loses segments. An outage counts once.
constexpr double most_chance_losses = 3;
constexpr std::chrono::duration<double> loss_memory = 30s;
constexpr Nanos least_strain = 5s;
constexpr Nanos least_time_between_warnings = 10s;

}  // namespace

Uplink::Uplink(Loop& loop, Transport& transport, Outbox& outbox, std::string probe, uint64_t incarnation, Hooks hooks)
    : loop_(loop),
      transport_(transport),
      outbox_(outbox),
      probe_(std::move(probe)),
      incarnation_(incarnation),
      hooks_(std::move(hooks)),
      receipt_patience_(least_receipt_patience) {}

bool Uplink::has_reason_to_hurry() const {
  return budget_.hurried_rate > budget_.paced_rate && active_ != nullptr &&
         outbox_.unacknowledged_batches() > most_batches_when_calm;
}

/// Hurrying spends the room that is kept for a handshake, so the next dial must wait a whole window after it.
void Uplink::set_pace(bool hurried) {
  if (std::exchange(hurried_, hurried) && !hurried) slowed_at_ = loop_.steady_now();
  const double rate = hurried ? budget_.hurried_rate : budget_.paced_rate;
  pacer_.set_rate(rate);
  for (Contact& contact : contacts_) {
    const double part = sprinting_ && &contact == active_ ? sprint_factor : kernel_rate_part;
    if (contact.client) contact.client->connection().limit_rate(rate * part);
  }
}

void Uplink::receive_receipt(Contact& contact, const batch::Receipt& receipt, Channel channel) {
  const Nanos now = loop_.steady_now();
  contact.heard_at = now;
  if (!receipt.refusal) {
    ++counts_.reports_acknowledged;
    pardon_all_after_an_outage();
    contact.acknowledged_at = now;
    if (now > contact.shunned_until + patience_memory) contact.disappointments = 0;
    if (&contact == active_ && channel == Channel::live) {
      if (!prompt_since_) prompt_since_ = now;
      if (now - *prompt_since_ >= time_to_prove_prompt) receipt_patience_ = least_receipt_patience;
    }
    outbox_.acknowledge(receipt.slots);
    pump();
    return hooks_.on_acknowledged(contact.member);
  }

  ++counts_.reports_refused;
  const std::string why = fmt::format("it refused a report: {}", *receipt.refusal);
  // While it takes other reports, the fault is this report's.
  const bool failing = &contact == active_ && now - contact.acknowledged_at > 2 * slot_length;
  // The connection stays, and so do the other reports on it: dialling and resending would add to a cluster's trouble.
  if (Contact* other = standby(); failing && other != nullptr && now - other->left_at > least_time_away) {
    shun(contact, why);
    report_to(*other);
  }
  if (&contact != active_) {
    outbox_.put_back(receipt.slots);
    return pump();
  }
  warn(fmt::format("collector {}: {}", contact.member.name, why));
  outbox_.note_refusal(receipt.slots);
  // The other channel goes on, since a disk that is nearly full refuses live batches and takes the backlog.
  if (failing) paused_until_.at(static_cast<size_t>(channel)) = now + pause_after_refusal;
  if (!failing && channel == Channel::live && outbox_.unacknowledged_batches() > most_batches_when_calm)
    paused_until_.at(static_cast<size_t>(channel)) = now + pause_for_the_backlog;
}

std::optional<Channel> Uplink::next_channel() {
  batch::ReportClient& client = *active_->client;
  const Nanos now = loop_.steady_now();
  const Slot horizon = active_->horizon(now);
  for (const Channel channel : {Channel::live, Channel::backlog}) {
    while (now >= paused_until_.at(static_cast<size_t>(channel)) && client.can_begin(channel)) {
      const auto report = outbox_.take(channel, horizon);
      if (!report) break;
      const auto* whole = std::get_if<batch::Batch>(&*report);
      if (whole != nullptr) {
        if (sent_.contains(whole->header.slot)) sent_again_.add(whole->header.slot);
        sent_.add(whole->header.slot);
      }
      if (const auto begun = client.begin(channel, *report); !begun) {
        spdlog::error("a batch cannot be sent, and will be unknown: {}", begun.error().message);
        const batch::Gap gap{config::id_of(probe_), batch::slots_of(*report), incarnation_, Reason::spool_lost};
        if (!client.begin(channel, gap)) outbox_.defer(gap.slots);
      } else if (whole != nullptr) {
        counts_.records_sent += whole->header.records;
      }
    }
    if (client.has_chunk(channel)) return channel;
  }
  if (const auto oldest = outbox_.oldest_unacknowledged(); oldest && *oldest > active_->last_due_slot(now)) {
    warn(fmt::format("holding reports until they are due: they lie {} s in the collectors' future",
                     (start_of(*oldest) - now - active_->wall_offset) / 1s));
  } else if (oldest && *oldest > horizon) {
    warn(fmt::format("collector {}: the disks are nearly full, so older input goes first", active_->member.name));
  }
  return std::nullopt;
}

/// A connection that was left in the middle of a report is of no further use without the rest of it.
bool Uplink::finish_stray_report() {
  for (Contact& contact : contacts_) {
    for (const Channel channel : {Channel::live, Channel::backlog}) {
      if (&contact == active_ || !contact.client || !contact.client->has_chunk(channel) || is_queued_up(contact))
        continue;
      if (const size_t room = begin_turn(contact); room > 0) contact.client->send_chunk(channel, room);
      if (budget_.chunk_spacing > 0ns) chunk_sent_at_ = loop_.steady_now();
      pay(contact);
      return true;
    }
  }
  return false;
}

bool Uplink::is_queued_up(const Contact& contact) const {
  return static_cast<double>(contact.client->connection().queued_bytes()) > budget_.paced_rate * longest_queue_seconds;
}

/// On a thin link a resend needs a window to itself, and the transport counts what is overdue as queued.
bool Uplink::may_resend(const Contact& contact) const {
  return budget_.chunk_spacing > 0ns && contact.ready() && contact.client->connection().queued_bytes() > 0;
}

bool Uplink::any_may_resend() const {
  return std::ranges::any_of(contacts_, [this](const Contact& one) { return in_use(one) && may_resend(one); });
}

void Uplink::pump() {
  if (active_ == nullptr) outbox_.stop_sending();
  if (pump_timer_) return;
  const auto resume_after = [this](Nanos wait) {
    pump_timer_ = loop_.after(wait, [this] {
      pump_timer_.reset();
      pump();
    });
  };
  while (active_ != nullptr && !pausing_to_dial_) {
    // Resends are paid for before the next chunk, or they would come on top of a whole window.
    pay_for_resends(*active_);
    if (const Nanos wait =
            std::max(pacer_.wait(loop_.steady_now()), chunk_sent_at_ + budget_.chunk_spacing - loop_.steady_now());
        wait > 0ns)
      return resume_after(wait);
    if (const Contact* other = standby(); other != nullptr && other->rank < active_->rank) choose_active();
    if (!any_may_resend() && finish_stray_report()) continue;
    const auto channel = next_channel();
    if (!has_remarks_to_send() && !channel) return;
    if (is_queued_up(*active_)) {
      // Its acknowledgement shows TCP what is lost, sooner than a timer would.
      if (budget_.prompts_resends && may_resend(*active_) && active_->pinged_at <= chunk_sent_at_ && !follows_chunk() &&
          has_room_to_ping(*active_))
        ping(*active_);
      // A sprint that a cut holds up would leave in one burst, with the backlog right behind it.
      if (std::exchange(sprinting_, false)) set_pace(hurried_);
      hold_up_ = {hold_up_ ? hold_up_->since : loop_.steady_now(), active_->client->connection().queued_bytes()};
      return resume_after(wait_for_socket);
    }
    if (hold_up_ && resent_at_ >= hold_up_->since) ++recent_losses_;
    // What a cut held up was paid for in another window, but has only just left.
    if (const auto ended = std::exchange(hold_up_, {}); ended && loop_.steady_now() - ended->since > budget_window) {
      if (budget_.chunk_spacing == 0ns) pacer_.spend(ended->bytes, loop_.steady_now());
      chunk_sent_at_ = loop_.steady_now();  // So the link has not rested for a sprint either.
      continue;
    }
    if (any_may_resend()) return resume_after(wait_for_socket);
    active_->client->has_unsent_remarks() ? send_remarks() : send_chunk(*channel);
  }
}

/// A ping does not wait for the pacer, so texts that are long for the link go apart from it, in turns of their own.
batch::ProbeStatus Uplink::status() {
  batch::ProbeStatus status = hooks_.status();
  status.milestone = outbox_.milestone();
  status.pin = outbox_.pin();
  if (active_ != nullptr) status.recollection = {};
  size_t text_bytes = status.clock_problem.size() + std::span(status.passing).size_bytes();
  for (const std::string& warning : status.warnings) text_bytes += warning.size();
  remarks_ = {};
  if (text_bytes > budget_.status_text_bytes)
    remarks_ = {std::exchange(status.clock_problem, {}), std::exchange(status.warnings, {}),
                std::exchange(status.passing, {})};
  return status;
}

bool Uplink::has_remarks_to_send() {
  batch::ReportClient& client = *active_->client;
  const Nanos now = loop_.steady_now();
  if (!client.has_unsent_remarks() && client.remarks() != remarks_ && now >= active_->next_remarks) {
    const auto bytes = static_cast<double>(std::max(client.begin_remarks(remarks_), budget_.chunk_bytes));
    active_->next_remarks = now + std::chrono::ceil<Nanos>(1s * bytes / (budget_.report_rate * most_remarks_part));
  }
  return client.has_unsent_remarks();
}

void Uplink::send_remarks() {
  const size_t room = begin_turn(*active_);
  remarks_sent_at_ = chunk_sent_at_ = loop_.steady_now();
  if (std::exchange(sprinting_, false)) set_pace(hurried_);
  if (room > 0) active_->client->send_remarks(room);
  pay(*active_);
}

bool Uplink::send_last_status(bool can_wait) {
  if (active_ == nullptr) return true;
  batch::ProbeStatus last = status();
  batch::ReportClient& client = *active_->client;
  // Close behind a piece the kernel would hold it back, and closing drops what has not left.
  if (can_wait && (client.has_unsent_remarks() || client.remarks().warnings != remarks_.warnings ||
                   loop_.steady_now() < remarks_sent_at_ + 2 * budget_window))
    return false;
  client.ping(std::move(last));
  return true;
}

bool Uplink::loses_segments() const { return recent_losses_ > most_chance_losses; }

/// Each loss costs a thin link some turns, which its budget does not allow for. An outage alone changes no result.
void Uplink::note_strain(Nanos elapsed) {
  recent_losses_ *= 1 - elapsed / loss_memory;
  if (loses_segments() && active_ != nullptr && outbox_.unacknowledged_batches() > most_batches_when_calm)
    strained_until_ = loop_.steady_now() + least_strain;
}

/// Sends the pings that are due on a thin link, and returns the room that this turn has left for a chunk.
size_t Uplink::begin_turn(const Contact& sender) {
  if (budget_.chunk_spacing == 0ns) return budget_.chunk_bytes;
  const bool hurries = outbox_.unacknowledged_batches() > most_batches_when_calm && !loses_segments();
  size_t room = hurries ? budget_.hurried_chunk_bytes : budget_.chunk_bytes;
  for (Contact& contact : contacts_) {
    const bool goes_now = contact.client && ping_is_due(contact) && has_room_to_ping(contact) && !may_resend(contact);
    if (goes_now) ping(contact);
    const size_t headers = goes_now && &contact == &sender ? 0 : batch::chunk_cost(0) - batch::chunk_framing_bytes;
    const size_t bytes = std::exchange(contact.ping_bytes, 0);
    if (bytes > 0 && loop_.steady_now() - contact.pinged_at < budget_.chunk_spacing)
      room -= std::min(room, bytes + headers);
  }
  return room;
}

/// Finality waits for a batch's last byte, so a small one that has the link to itself is not spread out.
void Uplink::send_chunk(Channel channel) {
  const size_t turn_bytes = begin_turn(*active_);
  const Nanos now = loop_.steady_now();
  const bool rested = now - std::exchange(chunk_sent_at_, now) >= rest_before_sprint;
  const bool sprint = rested && channel == Channel::live && active_->client->unanswered_bytes() <= budget_.sprint_bytes;
  if (std::exchange(sprinting_, sprint) != sprint) set_pace(hurried_);
  size_t room = sprint ? budget_.sprint_bytes : turn_bytes;
  // On a thin link a report's short last chunk would otherwise use up a whole turn.
  // The next report follows in the same segment, and needs only its framing. Any further one pays in full, which keeps
  // a run of tiny reports from filling the pacer.
  size_t overhead = batch::chunk_framing_bytes;
  for (std::optional next = channel; next && room > 0;
       next = room > 0 && budget_.chunk_spacing > 0ns ? next_channel() : std::nullopt) {
    const size_t sent = active_->client->send_chunk(*next, room);
    room -= std::min(room, sent + std::exchange(overhead, batch::chunk_cost(0)));
  }
  pay(*active_);
}

void Uplink::pay_for_resends(Contact& contact) {
  const uint64_t before = counts_.wire_bytes_sent;
  contact.client->count_actual_cost();
  pay(contact);
  if (counts_.wire_bytes_sent - before > batch::chunk_cost(budget_.chunk_bytes) / 2 && may_resend(contact))
    resent_at_ = loop_.steady_now();
}

void Uplink::pay(Contact& contact) {
  const uint64_t cost = contact.client->take_cost();
  counts_.wire_bytes_sent += cost;
  pacer_.spend(cost, loop_.steady_now());
}

void Uplink::warn_of_late_batches() {
  if (too_late_.empty()) return;
  late_warning_due_ = loop_.steady_now() + least_time_between_warnings;
  const RangeSet slots = std::exchange(too_late_, {});
  spdlog::warn(
      "{} batches from {:%F %T} to {:%F %T} UTC came after their seconds were final or their network file was "
      "forgotten, so they count in no row",
      slots.size(), fmt::gmtime(second_of(slots.hull().begin)), fmt::gmtime(second_of(slots.hull().end - 1)));
}

void Uplink::warn(const std::string& message) {
  if (loop_.steady_now() < quiet_until_) return spdlog::debug(message);
  quiet_until_ = loop_.steady_now() + least_time_between_warnings;
  spdlog::warn(message);
}

}  // namespace sojourn::probe
