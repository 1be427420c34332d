#include "batch/link/report_client.h"

namespace sojourn::batch {
namespace {

constexpr size_t framing_bytes = 4 + 22;  // The transport's length, and a TLS record's header, type and tag.
constexpr size_t chunk_field_bytes = 7;
constexpr size_t segment_bytes = 1428;  // What fits under IPv6 too.
constexpr size_t segment_header_bytes = 14 + 20 + 32;

size_t wire_cost(size_t message_bytes) {
  const size_t stream_bytes = message_bytes + framing_bytes;
  return stream_bytes + (stream_bytes + segment_bytes - 1) / segment_bytes * segment_header_bytes;
}

}  // namespace

size_t chunk_cost(size_t chunk_bytes) { return wire_cost(chunk_bytes + chunk_field_bytes); }

size_t chunk_bytes_within(size_t wire_bytes) {
  const size_t segments = wire_bytes / (segment_bytes + segment_header_bytes);
  const size_t stream_bytes = segments > 0 ? segments * segment_bytes : wire_bytes - segment_header_bytes;
  return std::min(stream_bytes - framing_bytes - chunk_field_bytes, largest_chunk_bytes);
}

ReportClient::ReportClient(Loop& loop, std::unique_ptr<Connection> connection, Hello hello, ProbeStatus status,
                           Events events)
    : loop_(loop), connection_(std::move(connection)), events_(std::make_shared<const Events>(std::move(events))) {
  connection_->start({.on_open =
                          [this, hello, status = std::move(status)] {
                            open_ = true;
                            send(hello);
                            ping(status);
                          },
                      .on_message = [this](const SharedBytes& bytes) { receive(bytes); },
                      .on_close = [this](Error why) { close(std::move(why), connection_->distrusted()); },
                      .largest_message = largest_directory_bytes});
}

void ReportClient::send(const ProbeMessage& message) {
  Bytes bytes = pack(link_format, message);
  cost_ += wire_cost(bytes.size());
  connection_->send(std::move(bytes));
}

void ReportClient::ping(std::optional<ProbeStatus> status) {
  pings_.push_back(loop_.steady_now());
  send(Ping{std::move(status)});
}

void ReportClient::request_directory() { send(DirectoryRequest{}); }

bool ReportClient::has_chunk(Channel channel) const {
  return !outflows_.at(static_cast<size_t>(channel)).unsent.empty();
}

bool ReportClient::can_begin(Channel channel) const {
  // The backlog leaves half of the window to live batches.
  const size_t divisor = channel == Channel::backlog ? 2 : 1;
  return !has_chunk(channel) && unanswered_.size() < window_reports / divisor &&
         unanswered_bytes_ < window_bytes / divisor;
}

Result<> ReportClient::begin(Channel channel, const Report& report) {
  // Judged before encoding, which would leave this end's dictionary ahead of the collector's.
  if (bytes_held_by(report) > largest_report_bytes / 2) return fail("it is too long to send");
  Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  if (!outflow.encoder) outflow.encoder.emplace();
  auto bytes = outflow.encoder->encode(report);
  SOJOURN_TRY(bytes);
  outflow.slots = slots_of(report);
  outflow.unsent = std::move(*bytes);
  unanswered_[outflow.slots] = {.bytes = outflow.unsent.size()};
  unanswered_bytes_ += outflow.unsent.size();
  return {};
}

void ReportClient::send_chunk(Channel channel, size_t most_bytes) {
  Outflow& outflow = outflows_.at(static_cast<size_t>(channel));
  const ByteView unsent = outflow.unsent.view();
  const size_t size = std::min(most_bytes, unsent.size());
  const bool last = size == unsent.size();
  send(Chunk{channel, last, outflow.unsent.share(unsent.first(size))});
  outflow.unsent = last ? SharedBytes() : outflow.unsent.share(unsent.subspan(size));
  if (last) unanswered_.at(outflow.slots).next_ping = pongs_ + pings_.size();
}

void ReportClient::receive(const SharedBytes& bytes) {
  auto message = unpack<CollectorMessage>(link_format, bytes);
  if (!message) return close(message.error(), false);
  if (const auto* pong = std::get_if<Pong>(&*message)) return receive_pong(*pong);
  if (const auto* receipt = std::get_if<Receipt>(&*message)) return receive_receipt(*receipt);
  const auto events = events_;
  events->on_directory(std::get<Directory>(std::move(*message)));
}

void ReportClient::receive_pong(const Pong& pong) {
  if (pings_.empty() || pong.wall < start_of(earliest_slot) || pong.wall > start_of(latest_slot)) {
    return close({"it sent a pong that makes no sense"}, false);
  }
  for (auto& [slots, report] : unanswered_) {
    if (report.next_ping == pongs_) report.arrived = loop_.steady_now();
  }
  const Nanos sent = pings_.front();
  pings_.pop_front();
  ++pongs_;
  const auto events = events_;
  events->on_pong(sent, pong);
}

void ReportClient::receive_receipt(const Receipt& receipt) {
  const auto found = unanswered_.find(receipt.slots);
  if (found == unanswered_.end() || !found->second.next_ping) {
    return close({"it answered a report that was not sent"}, false);
  }
  unanswered_bytes_ -= found->second.bytes;
  unanswered_.erase(found);
  const auto events = events_;
  events->on_receipt(receipt);
}

void ReportClient::close(Error why, bool distrusted) {
  const auto events = events_;
  events->on_close(std::move(why), distrusted);
}

std::vector<SlotRange> ReportClient::unanswered() const {
  std::vector<SlotRange> ranges;
  ranges.reserve(unanswered_.size());
  for (const auto& [slots, report] : unanswered_) ranges.push_back(slots);
  return ranges;
}

std::optional<Nanos> ReportClient::holding_since() const {
  std::optional<Nanos> oldest;
  for (const auto& [slots, report] : unanswered_) {
    if (report.arrived && (!oldest || *report.arrived < *oldest)) oldest = report.arrived;
  }
  return oldest;
}

void ReportClient::count_actual_cost() { cost_ = std::max(cost_, connection_->wire_bytes_sent()); }

uint64_t ReportClient::take_cost() { return cost_ - std::exchange(cost_taken_, cost_); }

}  // namespace sojourn::batch
