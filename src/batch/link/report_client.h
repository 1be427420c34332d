// The probe's end of one connection to a collector. It decides nothing: its user paces it and judges its health.
#pragma once

#include <deque>

#include "batch/link/messages.h"
#include "batch/wire.h"

namespace sojourn::batch {

/// Use only on the loop's thread. Any event may destroy the client.
class ReportClient {
 public:
  struct Events {
    Task on_open;  ///< The collector has proved who it is, and shown its banner.
    std::function<void(Nanos ping_sent, const Pong&)> on_pong;
    std::function<void(const Receipt&, Channel)> on_receipt;
    std::function<void(Slot)> on_too_late;
    std::function<void(const Notice&)> on_notice;
    std::function<void(const Vias&)> on_vias;
    std::function<void(Directory)> on_directory;
    std::function<void(Error, bool distrusted)> on_close;
  };

  /// Says hello, with the levels in `status`, and pings as soon as the connection opens.
  ReportClient(Loop& loop, std::unique_ptr<Connection> connection, const Hello& hello, ProbeStatus status,
               Events events);

  /// Returns its size with the transport's length.
  size_t ping(std::optional<ProbeStatus> status);
  /// Tells the collector, if it is not the rate of the hello or of the last call.
  void set_rate(uint64_t bytes_per_second);
  /// Only while none are unsent. Returns their size.
  size_t begin_remarks(const Remarks& remarks);
  /// The last that were begun.
  [[nodiscard]] const Remarks& remarks() const { return remarks_; }
  [[nodiscard]] bool has_unsent_remarks() const { return !unsent_remarks_.empty(); }
  void send_remarks(size_t most_bytes);
  /// `held` is the network file that the probe has. One request at a time.
  void request_directory(config::NetworkPtr held);

  /// Whether the channel is free, and its window has room for another report. The window is what the probe's share
  /// carries in a round trip and a little more. From a refusal until the next acknowledgement it is one report.
  [[nodiscard]] bool can_begin(Channel channel) const;
  /// Fails, changing nothing, if the report is damaged or too long. One that is still unanswered is not sent again.
  [[nodiscard]] Result<> begin(Channel channel, const Report& report);
  [[nodiscard]] bool has_chunk(Channel channel) const;
  /// Of all the reports that were begun and have no receipt.
  [[nodiscard]] size_t unanswered_bytes() const {
    return outflows_[0].unanswered_bytes + outflows_[1].unanswered_bytes;
  }
  size_t send_chunk(Channel channel, size_t most_bytes);

  /// The reports that were begun and have no receipt, each only once, so that they can be sent elsewhere. Their
  /// acknowledgements are still passed on, and their refusals are not.
  [[nodiscard]] std::vector<SlotRange> release_unanswered();
  [[nodiscard]] bool awaits_receipts() const { return !unanswered_.empty(); }
  /// Since when the collector has surely held the oldest of them on that channel. The backlog is taken in turn,
  /// so its wait begins afresh with each of its receipts.
  [[nodiscard]] std::optional<Nanos> holding_since(Channel channel) const;

  /// What has been, or is about to be, put on the wire since the last call: an estimate when a message is queued, and
  /// the rest, such as retransmissions, once it is known.
  [[nodiscard]] uint64_t take_cost();
  void count_actual_cost();

  [[nodiscard]] bool open() const { return open_; }
  [[nodiscard]] Connection& connection() { return *connection_; }

 private:
  struct Outflow {
    size_t unanswered_reports = 0;
    size_t unanswered_bytes = 0;
    std::optional<WireEncoder> encoder;
    SlotRange slots;
    SharedBytes unsent;
  };
  struct Unanswered {
    Channel channel = Channel::live;
    size_t bytes = 0;
    std::optional<uint64_t> next_ping;  // The number of the first ping behind its last chunk.
    std::optional<Nanos> arrived;
    bool released = false;
  };

  size_t send(const ProbeMessage& message);
  void receive(const SharedBytes& bytes);
  void receive_pong(const Pong& pong);
  void receive_receipt(const Receipt& receipt);
  void receive_piece(const DirectoryPiece& piece);
  void close(Error why, bool distrusted);

  Loop& loop_;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<const Events> events_;  // Shared, so that an event may destroy the client.
  bool open_ = false;
  std::array<Outflow, channel_count> outflows_;
  std::map<SlotRange, Unanswered> unanswered_;
  uint64_t bytes_per_second_;
  Levels levels_;
  Level level_ = first_level;        // As the last pong said.
  std::optional<Nanos> round_trip_;  // The shortest.
  Nanos backlog_answered_at_{};
  bool refused_ = false;
  std::deque<Nanos> pings_;  // When each unanswered one was sent.
  config::NetworkPtr held_;  // While a directory is on its way.
  Bytes directory_;
  Remarks remarks_;
  SharedBytes unsent_remarks_;
  uint64_t pongs_ = 0;
  uint64_t cost_ = 0;
  uint64_t cost_taken_ = 0;
  uint64_t overestimate_ = 0;
};

/// What a chunk takes beside its bytes when it shares a TLS record: the transport's length, and its own fields.
inline constexpr size_t chunk_framing_bytes = 4 + 7;
/// What a chunk takes on the wire, with its framing and its TLS, TCP, IP and Ethernet headers.
[[nodiscard]] size_t chunk_cost(size_t chunk_bytes);
/// The largest chunk that costs no more than `wire_bytes`, and that fills its last segment if it has several.
[[nodiscard]] size_t chunk_bytes_within(size_t wire_bytes);

}  // namespace sojourn::batch
