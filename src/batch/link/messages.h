// What a probe and a collector say to each other (docs/formats/report-link.md).
#pragma once

#include "base/codec.h"
#include "batch/link/report_sink.h"

namespace sojourn::batch {

inline constexpr Format link_format{"the report link's message", 4};

inline constexpr size_t largest_chunk_bytes = 64 << 10;
inline constexpr size_t largest_report_bytes = 64 << 20;
inline constexpr size_t largest_directory_bytes = 8 * config::largest_file_bytes;
/// A probe starts no report while this much is unanswered, or half of it on the report's channel.
inline constexpr size_t window_reports = 256;
inline constexpr size_t window_bytes = 8 << 20;
/// How far past the collector's clock a report may reach.
inline constexpr Nanos future_tolerance = 5s;

/// Each channel carries one report after another. Their chunks interleave, so a live batch overtakes the backlog.
enum class Channel : uint8_t { live, backlog };
inline constexpr size_t channel_count = 2;

/// Like all that a probe says before its first pong, it is sent at the first level.
struct Hello {
  uint64_t incarnation = 0;
  uint64_t bytes_per_second = 0;  ///< The probe's share of its link, which binds the collector's replies too.
  Levels levels = levels_of_this_release();
  std::string release = SOJOURN_VERSION;
};

struct Ping {
  std::optional<ProbeStatus> status;
};

struct Chunk {
  Channel channel = Channel::live;
  bool last = false;
  SharedBytes bytes;
};

/// Asks for one piece, so that pongs and receipts never queue behind a whole directory.
struct DirectoryRequest {
  /// For the first piece: the digest of the network file that the probe holds.
  std::optional<uint64_t> held;
};

/// Replaces the hello's rate, after the network file has changed the probe's share.
struct NewRate {
  uint64_t bytes_per_second = 0;
};

/// The texts of a status. Where they are too long for a ping, they go in pieces whenever they change, and then stand
/// for those of every status that has none.
struct Remarks {
  std::string clock_problem;
  std::vector<std::string> warnings;
  std::vector<PassingPath> passing;

  bool operator==(const Remarks&) const = default;
};
inline constexpr size_t largest_remarks_bytes = 64 << 10;

struct RemarksPiece {
  bool last = false;
  SharedBytes bytes;
};

using ProbeMessage = std::variant<Hello, Ping, Chunk, DirectoryRequest, NewRate, RemarksPiece>;

/// Answers the oldest unanswered ping.
struct Pong {
  Nanos wall{};
  uint64_t directory_digest = 0;       ///< 0 while the collector has no directory for this probe.
  std::optional<Milestone> milestone;  ///< Only after a status.
  bool is_confirmed = true;            ///< Most collectors bear out `wall`.
  ReignId reign = 0;                   ///< The one to which the probe may report. 0 while it may not.
  ReignId succeeds = 0;                ///< The reign in the probe's last status, if that was another.
  Thinning thinning;                   ///< What the cluster asks of every probe while it is overloaded.
  Level level = first_level;           ///< The one at which the probe is to send from now on.
  /// While the disks are full. A later report would only be refused, and move the sent mark for nothing.
  Since<2, std::optional<Slot>> last_slot;
};

/// Answers one report.
struct Receipt {
  SlotRange slots;
  std::optional<std::string> refusal;
};

/// The batch's second was final before it came, so it adds nothing to any row. Its receipt follows as usual.
struct TooLate {
  Slot slot = 0;
};

struct DirectoryPiece {
  bool builds_on_held = false;
  bool last = false;
  SharedBytes bytes;
};
/// A piece is what the probe's rate carries in this time.
inline constexpr Nanos directory_piece_time = 250ms;

using CollectorMessage = std::variant<Pong, Receipt, DirectoryPiece, TooLate, Notice, Vias>;

/// The level at which the two ends speak. With none, the probe must keep its reports.
[[nodiscard]] std::optional<Level> level_of_link(Level in_force, Levels collector, Levels probe);

[[nodiscard]] SlotRange slots_of(const Report& report);
/// The last slot that must have begun before a collector takes a report for `slots`.
[[nodiscard]] Slot due_slot(SlotRange slots);
/// Roughly what the report takes in memory.
[[nodiscard]] size_t bytes_held_by(const Report& report);
[[nodiscard]] uint64_t digest_of(const Directory& directory);

}  // namespace sojourn::batch
