#include "batch/link/report_client.h"

#include <algorithm>

#include "batch/link/directory_codec.h"

namespace sojourn::batch {
namespace {

constexpr size_t length_bytes = 4;
constexpr size_t framing_bytes = length_bytes + 22;  // With a TLS record's header, type and tag.
constexpr size_t chunk_field_bytes = chunk_framing_bytes - length_bytes;
constexpr size_t segment_bytes = 1428;  // What fits under IPv6 too.
constexpr size_t segment_header_bytes = 14 + 20 + 32;
/// By channel: how long a collector may take over a report before the probe sends less.
constexpr std::array<Nanos, channel_count> time_to_save{2s, 500ms};
constexpr double least_window_bytes = 128 << 10;

size_t wire_cost(size_t message_bytes) {
  const size_t stream_bytes = message_bytes + framing_bytes;
  return stream_bytes + (stream_bytes + segment_bytes - 1) / segment_bytes * segment_header_bytes;
}

/// Without the fields that `level` lacks. A probe that had yet to hear the cluster's level has sealed it at its newest.
Result<Report> lowered_to(Level level, Report report) {
  auto* batch = std::get_if<Batch>(&report);
  if (batch == nullptr) return report;
  auto header = unpack<Header>(link_format, pack(link_format, batch->header, level));
  SOJOURN_TRY(header);
  batch->header = std::move(*header);
  return report;
}

}  // namespace

size_t chunk_cost(size_t chunk_bytes) { return wire_cost(chunk_bytes + chunk_field_bytes); }

size_t chunk_bytes_within(size_t wire_bytes) {
  const size_t segments = wire_bytes / (segment_bytes + segment_header_bytes);
  const size_t stream_bytes = segments > 0 ? segments * segment_bytes : wire_bytes - segment_header_bytes;
  return std::min(stream_bytes - framing_bytes - chunk_field_bytes, largest_chunk_bytes);
}

ReportClient::ReportClient(Loop& loop, std::unique_ptr<Connection> connection, const Hello& hello, ProbeStatus status,
                           Events events)
    : loop_(loop),
      connection_(std::move(connection)),
      events_(std::make_shared<const Events>(std::move(events))),
      bytes_per_second_(hello.bytes_per_second),
      levels_(status.levels) {
  connection_->start({.on_open =
                          [this, incarnation = hello.incarnation, status = std::move(status)] {
                            open_ = true;
                            send(Hello{incarnation, bytes_per_second_, levels_});
                            ping(status);
                            const auto events = events_;
                            events->on_open();
                          },
                      .on_message = [this](const SharedBytes& bytes) { receive(bytes); },
                      .on_close = [this](Error why) { close(std::move(why), connection_->distrusted()); },
                      .largest_message = largest_directory_bytes});
}

size_t ReportClient::send(const ProbeMessage& message) {
  Bytes bytes = pack(link_format, message, level_);
  const size_t size = bytes.size();
  cost_ += wire_cost(size);
  connection_->send(std::move(bytes));
  return length_bytes + size;
}

size_t ReportClient::ping(std::optional<ProbeStatus> status) {
  pings_.push_back(loop_.steady_now());
  return send(Ping{std::move(status)});
}

void ReportClient::set_rate(uint64_t bytes_per_second) {
  if (std::exchange(bytes_per_second_, bytes_per_second) != bytes_per_second && open_) send(NewRate{bytes_per_second});
}

size_t ReportClient::begin_remarks(const Remarks& remarks) {
  remarks_ = remarks;
  unsent_remarks_ = pack(link_format, remarks, level_);
  if (unsent_remarks_.size() > largest_remarks_bytes) unsent_remarks_ = pack(link_format, Remarks{});
  return unsent_remarks_.size();
}

void ReportClient::send_remarks(size_t most_bytes) {
  const ByteView unsent = unsent_remarks_.view();
  const size_t size = std::min(most_bytes, unsent.size());
  send(RemarksPiece{size == unsent.size(), unsent_remarks_.share(unsent.first(size))});
  unsent_remarks_ = unsent_remarks_.share(unsent.subspan(size));
}

void ReportClient::request_directory(config::NetworkPtr held) {
  held_ = std::move(held);
  send(DirectoryRequest{digest_of_text(held_->text)});
}

bool ReportClient::has_chunk(Channel channel) const {
  return !outflows_.at(static_cast<size_t>(channel)).unsent.empty();
}

bool ReportClient::can_begin(Channel channel) const {
  const Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  const std::chrono::duration<double> wait = round_trip_.value_or(0ns) + time_to_save.at(static_cast<size_t>(channel));
  const double window = std::clamp(wait.count() * static_cast<double>(bytes_per_second_), least_window_bytes,
                                   static_cast<double>(window_bytes) / channel_count);
  return !has_chunk(channel) && outflow.unanswered_reports < (refused_ ? 1 : window_reports / channel_count) &&
         static_cast<double>(outflow.unanswered_bytes) < window;
}

Result<> ReportClient::begin(Channel channel, const Report& report) {
  if (const auto sent = unanswered_.find(slots_of(report)); sent != unanswered_.end()) {
    sent->second.released = false;
    return {};
  }
  // Judged before encoding, which would leave this end's dictionary ahead of the collector's.
  if (bytes_held_by(report) > largest_report_bytes / 2) return fail("it is too long to send");
  Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  if (!outflow.encoder) outflow.encoder.emplace();
  const auto encode = [&](const Report& fit) { return outflow.encoder->encode(fit); };
  auto bytes = level_ < levels_.newest ? lowered_to(level_, report).and_then(encode) : encode(report);
  SOJOURN_TRY(bytes);
  outflow.slots = slots_of(report);
  outflow.unsent = std::move(*bytes);
  unanswered_[outflow.slots] = {channel, outflow.unsent.size()};
  ++outflow.unanswered_reports;
  outflow.unanswered_bytes += outflow.unsent.size();
  return {};
}

size_t ReportClient::send_chunk(Channel channel, size_t most_bytes) {
  Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  const ByteView unsent = outflow.unsent.view();
  const size_t size = std::min(most_bytes, unsent.size());
  const bool last = size == unsent.size();
  send(Chunk{channel, last, outflow.unsent.share(unsent.first(size))});
  outflow.unsent = last ? SharedBytes() : outflow.unsent.share(unsent.subspan(size));
  if (last) unanswered_.at(outflow.slots).next_ping = pongs_ + pings_.size();
  return size;
}

void ReportClient::receive(const SharedBytes& bytes) {
  auto message = unpack<CollectorMessage>(link_format, bytes, levels_.newest);
  if (!message) return close(message.error(), false);
  if (const auto* pong = std::get_if<Pong>(&*message)) return receive_pong(*pong);
  if (const auto* receipt = std::get_if<Receipt>(&*message)) return receive_receipt(*receipt);
  if (const auto* piece = std::get_if<DirectoryPiece>(&*message)) return receive_piece(*piece);
  const auto events = events_;
  if (const auto* notice = std::get_if<Notice>(&*message)) return events->on_notice(*notice);
  if (const auto* vias = std::get_if<Vias>(&*message)) return events->on_vias(*vias);
  events->on_too_late(std::clamp(std::get<TooLate>(*message).slot, earliest_slot, latest_slot));
}

void ReportClient::receive_piece(const DirectoryPiece& piece) {
  if (!held_ || directory_.size() + piece.bytes.size() > largest_directory_bytes)
    return close({"it sent a directory that was not asked for, or is too long"}, false);
  directory_.insert(directory_.end(), piece.bytes.view().begin(), piece.bytes.view().end());
  if (!piece.last) {
    send(DirectoryRequest{});
    return;
  }
  const config::NetworkPtr held = std::exchange(held_, nullptr);
  auto directory = decode_directory(std::exchange(directory_, {}),
                                    piece.builds_on_held ? std::string_view(held->text) : "", levels_.newest);
  if (!directory) return close(directory.error(), false);
  const auto events = events_;
  events->on_directory(std::move(*directory));
}

void ReportClient::receive_pong(const Pong& pong) {
  if (pings_.empty() || pong.wall < start_of(earliest_slot) || pong.wall > start_of(latest_slot) ||
      pong.level > levels_.newest) {
    return close({"it sent a pong that makes no sense"}, false);
  }
  for (auto& [slots, report] : unanswered_) {
    if (report.next_ping == pongs_) report.arrived = loop_.steady_now();
  }
  level_ = pong.level;
  const Nanos sent = pings_.front();
  pings_.pop_front();
  ++pongs_;
  round_trip_ = std::min(round_trip_.value_or(Nanos::max()), loop_.steady_now() - sent);
  const auto events = events_;
  events->on_pong(sent, pong);
}

void ReportClient::receive_receipt(const Receipt& receipt) {
  const auto found = unanswered_.find(receipt.slots);
  if (found == unanswered_.end() || !found->second.next_ping) {
    return close({"it answered a report that was not sent"}, false);
  }
  const Channel channel = found->second.channel;
  Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  --outflow.unanswered_reports;
  outflow.unanswered_bytes -= found->second.bytes;
  if (channel == Channel::backlog) backlog_answered_at_ = loop_.steady_now();
  refused_ = receipt.refusal.has_value();
  const bool released = found->second.released;
  unanswered_.erase(found);
  if (released && refused_) return;
  const auto events = events_;
  events->on_receipt(receipt, channel);
}

void ReportClient::close(Error why, bool distrusted) {
  const auto events = events_;
  events->on_close(std::move(why), distrusted);
}

std::vector<SlotRange> ReportClient::release_unanswered() {
  std::vector<SlotRange> ranges;
  for (auto& [slots, report] : unanswered_) {
    if (!std::exchange(report.released, true)) ranges.push_back(slots);
  }
  return ranges;
}

std::optional<Nanos> ReportClient::holding_since(Channel channel) const {
  std::optional<Nanos> oldest;
  for (const auto& [slots, report] : unanswered_) {
    if (report.channel == channel && report.arrived && (!oldest || *report.arrived < *oldest)) oldest = report.arrived;
  }
  return oldest && channel == Channel::backlog ? std::max(*oldest, backlog_answered_at_) : oldest;
}

void ReportClient::count_actual_cost() {
  const uint64_t actual = connection_->wire_bytes_sent() + overestimate_;
  // What estimates were too high by would otherwise add up, and hide later resends.
  if (cost_ > actual && connection_->queued_bytes() == 0) overestimate_ += cost_ - actual;
  cost_ = std::max(cost_, actual);
}

uint64_t ReportClient::take_cost() { return cost_ - std::exchange(cost_taken_, cost_); }

}  // namespace sojourn::batch
