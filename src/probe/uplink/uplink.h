// Gets the outbox's reports to any one collector, within the budget (docs/probe.md).
//
// One connection is active and a second is kept warm. Both share one pacer, and a connection that is given up is reset,
// so a failover adds nothing to the rate.
#pragma once

#include <list>

#include "probe/outbox.h"
#include "probe/uplink/backoff.h"
#include "probe/uplink/budget.h"
#include "probe/uplink/contact.h"

namespace sojourn::probe {

struct UplinkCounts {
  uint64_t records_sent = 0;
  uint64_t wire_bytes_sent = 0;
  uint64_t reports_acknowledged = 0;
  uint64_t reports_refused = 0;
  uint64_t batches_too_late = 0;
  uint64_t batches_wasted = 0;  ///< Those of them that were sent only once, so that no earlier copy can have counted.
  uint64_t failovers = 0;
};

/// Use only on the loop's thread.
class Uplink {
 public:
  struct Hooks {
    std::function<batch::ProbeStatus()> status;
    std::function<config::NetworkPtr()> network;  ///< The file that the probe follows.
    std::function<void(const RoundTrip&)> on_round_trip;
    std::function<void(const batch::Directory&)> on_directory;
    std::function<void(const Member&)> on_acknowledged;
    /// No collector has ever let this run in, each has been tried, and a certificate was to blame at least once.
    std::function<void(Error)> on_distrust;
    /// A collector has found that this tap missed packets. The same notice may come again.
    std::function<void(const batch::Notice&)> on_notice;
    std::function<void(const batch::Vias&)> on_vias;
    /// At each pong of the collector in use.
    std::function<void(batch::Thinning)> on_thinning = [](batch::Thinning) {};
  };

  Uplink(Loop& loop, Transport& transport, Outbox& outbox, std::string probe, uint64_t incarnation, Hooks hooks);
  ~Uplink() { warn_of_late_batches(); }

  /// Call once to begin, and again whenever either changes. The preferred collector comes first.
  void configure(const std::vector<Member>& collectors, const Budget& budget);
  /// Sends whatever may be sent now.
  void pump();
  /// Ahead of its turn, for the last one of a run. False, with none sent, while its warnings are still on their way.
  [[nodiscard]] bool send_last_status(bool can_wait);

  [[nodiscard]] const UplinkCounts& counts() const { return counts_; }
  /// Whether losses have put a thin link behind, so that it cannot carry what its budget allows.
  [[nodiscard]] bool is_strained() const { return loop_.steady_now() < strained_until_; }
  /// Collectors answer, but none takes reports from this data folder.
  [[nodiscard]] bool is_turned_away() const;
  /// The collector in use, or null.
  [[nodiscard]] const Member* collector() const { return active_ != nullptr ? &active_->member : nullptr; }

 private:
  /// How long a collector that pongs may sit on a report. It doubles each time it runs out, since moving on is no help
  /// when all collectors are slow.
  static constexpr Nanos least_receipt_patience = 1s;
  static constexpr Nanos patience_memory = 60s;
  /// Live reports that are acknowledged promptly for this long show that the slow spell is over.
  static constexpr Nanos time_to_prove_prompt = 3s;
  /// When all collectors refuse, the probe goes round them no faster than this.
  static constexpr Nanos least_time_away = 2s;
  /// The kernel paces payload, and the budget counts headers too.
  static constexpr double kernel_rate_part = 0.98;

  /// A backlog begins above this.
  static constexpr uint64_t most_batches_when_calm = 8;

  void tick();
  void judge(Contact& contact);
  [[nodiscard]] bool in_use(const Contact& contact) const;
  [[nodiscard]] bool is_welcome_at(const Contact& contact) const;
  [[nodiscard]] bool is_turned_away_by(const Contact& contact) const;
  void go_round_closed_doors();
  void keep_two_connected();
  [[nodiscard]] ptrdiff_t connections() const;
  void drop_oldest_spare();
  [[nodiscard]] bool has_reason_to_hurry() const;
  void set_pace(bool hurried);
  void choose_active();
  void report_to(Contact& contact);
  void dial(Contact& contact);
  void hang_up(Contact& contact);
  void shun(Contact& contact, const std::string& why);
  void pardon_all_after_an_outage();
  void give_up(Contact& contact, const std::string& why);
  void check_trust();
  [[nodiscard]] Contact* standby();

  [[nodiscard]] bool ping_is_due(const Contact& contact) const;
  [[nodiscard]] bool has_room_to_ping(const Contact& contact) const;
  [[nodiscard]] bool follows_chunk() const;
  void ping(Contact& contact);
  void heed_banner(Contact& contact);
  void begin_using(Contact& contact, Nanos shook_hands_at);
  [[nodiscard]] batch::ProbeStatus status();
  [[nodiscard]] bool has_remarks_to_send();
  void receive_pong(Contact& contact, Nanos ping_sent, const batch::Pong& pong);
  void receive_receipt(Contact& contact, const batch::Receipt& receipt, batch::Channel channel);
  void warn_of_late_batches();
  void fetch_directory();
  [[nodiscard]] std::optional<batch::Channel> next_channel();
  [[nodiscard]] bool finish_stray_report();
  [[nodiscard]] bool is_queued_up(const Contact& contact) const;
  [[nodiscard]] bool may_resend(const Contact& contact) const;
  [[nodiscard]] bool any_may_resend() const;
  [[nodiscard]] bool loses_segments() const;
  void note_strain(Nanos elapsed);
  [[nodiscard]] size_t begin_turn(const Contact& sender);
  void send_chunk(batch::Channel channel);
  void send_remarks();
  void pay_for_resends(Contact& contact);
  void pay(Contact& contact);
  void warn(const std::string& message);

  Loop& loop_;
  Transport& transport_;
  Outbox& outbox_;
  std::string probe_;
  uint64_t incarnation_;
  Hooks hooks_;

  std::list<Contact> contacts_;  // In order of rank.
  Contact* active_ = nullptr;
  Budget budget_;
  Pacer pacer_;
  Backoff backoff_;
  UplinkCounts counts_;
  uint64_t directory_digest_ = 0;  // Held, or asked for.
  bool ever_ready_ = false;
  bool hurried_ = false;
  bool sprinting_ = false;  // The kernel may send fast, since all that it could send fits in a window twice.
  Nanos chunk_sent_at_{};
  Nanos resent_at_{};  // When a thin link's chunk was last seen to have left again.
  struct HoldUp {
    Nanos since{};
    size_t bytes = 0;
  };
  std::optional<HoldUp> hold_up_;  // While the socket is queued up.
  double recent_losses_ = 0;
  Nanos strained_until_{};
  bool pausing_to_dial_ = false;
  bool resend_was_due_ = false;  // Before the last tick's pings, which would otherwise put off a dial at every tick.
  Nanos slowed_at_{};            // When it last stopped hurrying, or paused.
  Nanos next_pause_{};
  Nanos next_vain_pause_{};  // For a collector whose last dial failed.
  Nanos receipt_patience_;
  std::optional<Nanos> prompt_since_;  // The first live receipt since the active collector last sat on a live report.
  Nanos impatient_at_{};               // When patience last ran out.
  Nanos shook_hands_at_{};             // The last handshake left no later than this.
  std::array<Nanos, batch::channel_count> paused_until_{};
  RangeSet sent_ = SlotRange{earliest_slot, outbox_.usage().saved_until};  // With all that an earlier run may have.
  RangeSet sent_again_;
  RangeSet too_late_;  // Since the last warning of them.
  Nanos late_warning_due_{};
  Nanos turned_away_since_{};
  Nanos ticked_at_{};
  Nanos status_sent_at_{};
  batch::Remarks remarks_;  // What the last status left out.
  Nanos remarks_sent_at_{};
  Nanos quiet_until_{};
  Timer tick_timer_;
  Timer pump_timer_;
};

}  // namespace sojourn::probe
