// A collector's one memory budget, and the share of it that each queue and cache may hold (docs/load.md#memory).
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace sojourn {

/// Joins have no share. They get what the rest leaves, and give it back when the process nears its budget.
struct MemoryBudget {
  static constexpr size_t least_bytes = size_t{256} << 20;

  size_t bytes = size_t{1} << 30;

  /// Reports that are being saved.
  [[nodiscard]] constexpr size_t live_reports() const { return share(16); }
  [[nodiscard]] constexpr size_t backlog_reports() const { return share(4); }
  /// What waits for the disk. As much again may be on its way there.
  [[nodiscard]] constexpr size_t input_queue() const { return share(48); }
  [[nodiscard]] constexpr size_t block_queue() const { return share(32); }
  /// Input that waits for all peers together. What does not fit is pulled later.
  [[nodiscard]] constexpr size_t deliveries() const { return share(96); }
  /// A peer that leaves this much unread on one connection is hung up on.
  [[nodiscard]] constexpr size_t peer_queue() const { return share(128); }
  /// The input that one query may read to make provisional rows.
  [[nodiscard]] constexpr size_t query_input() const { return share(48); }
  /// The archive's caches.
  [[nodiscard]] constexpr size_t listings() const { return share(48); }
  [[nodiscard]] constexpr size_t provisional_sheets() const { return share(32); }
  [[nodiscard]] constexpr size_t staged_blocks() const { return share(16); }
  /// Answers that readers have yet to take. Above the first, large ones wait. Above the second, readers are dropped.
  [[nodiscard]] constexpr size_t unsent_answers() const { return share(48); }
  [[nodiscard]] constexpr size_t most_unsent_answers() const { return share(192); }

  /// So many 1,024ths, which are MiB at the default.
  [[nodiscard]] constexpr size_t share(size_t parts) const { return bytes / 1024 * parts; }
};

/// Saving memory takes time from live work. These are the ways of it that there is time for, each with those before it.
enum class Saving : uint8_t {
  none,
  pages,  ///< Returning freed pages, and doing without huge ones.
  joins,  ///< Dropping live joins. Only then does room come to whoever waits for it.
};

/// The memory of the whole process, with all that its allocator keeps. Any thread may call.
class MemoryGauge {
 public:
  virtual ~MemoryGauge() = default;

  [[nodiscard]] virtual size_t resident_bytes() const = 0;
  /// Returns freed pages to the kernel. It may take some milliseconds.
  virtual void give_back() = 0;

  /// The scheduler sets it, for all who read the gauge.
  std::atomic<Saving> saving = Saving::joins;
};

}  // namespace sojourn
