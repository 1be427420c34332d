// The batches that a collector has saved and that open verdicts still read (docs/formats/input.md).
#pragma once

#include "base/disk.h"
#include "store/part.h"

namespace sojourn::store {

/// The slots that verdicts which are not yet final can read.
struct Needs {
  /// Each of the shards needs the slots beside it.
  using ByShard = boost::container::small_vector<std::pair<ShardSet, RangeSet>, 2>;

  std::function<RangeSet(config::Lane)> of_lane;               ///< Any thread may call it.
  boost::unordered_flat_map<config::SiteId, ByShard> by_site;  ///< For the lanes that read the site's batches.
  std::vector<std::pair<RangeSet, size_t>> by_kind;            ///< With how many lanes need just those.
  RangeSet any;                                                ///< The union over all lanes.
  /// How many calls of append() had returned when this was worked out. Later ones are not swept.
  uint64_t appends = 0;
  /// Every site at which some version lists the probe. Their lanes read its batches, whatever site a batch names.
  std::map<config::ProbeId, std::vector<config::SiteId>> listed_at;

  void add(config::SiteId site, ShardSet shards, const RangeSet& slots);
  /// How many of `slots` each lane needs, summed.
  [[nodiscard]] uint64_t weight_of(const RangeSet& slots) const;
  /// The shards that need the batch.
  [[nodiscard]] ShardSet shards_for(const batch::Header& header) const;
  /// The sites whose lanes read the batch.
  [[nodiscard]] std::span<const config::SiteId> sites_of(const batch::Header& header) const;
  /// Drops the slices that no lane needs.
  void thin(batch::Batch& batch) const;
};

/// Input is deleted only once it is final, which takes room for its results and for the late input that it waits for.
/// A backlog may itself wait for another, so the last room is for what the oldest seconds read.
enum class Room : uint8_t { plenty, for_late_input, for_oldest_input, none };

/// Calls block. One append(), one sweep() and any number of other calls may run at once. Its files' names start with
/// "input/".
class InputStore {
 public:
  struct Opened {
    std::unique_ptr<InputStore> store;
    Inventory inventory;
    bool damaged = false;  ///< Something was unreadable, so parts that were once saved may be missing.
    /// The parts that the last process may have been writing. If a sync of them failed, no later one says so.
    Inventory unsure;
  };

  /// Unless it is damaged, everything in the inventory that append() had returned for is durable.
  [[nodiscard]] static Result<Opened> open(Disk& disk);
  virtual ~InputStore() = default;

  /// Durable on return. Refuses if there is no room.
  [[nodiscard]] virtual Result<> append(std::span<const Parcel> parcels) = 0;
  /// Gives those of `shards` that it has. What sweep() has dropped is merely not found. An error that is no damage may
  /// pass.
  [[nodiscard]] virtual Result<Part> load(const BatchId& id, ShardSet shards) = 0;
  /// Tries again the segments that failed to read at the start, and gives the parts of those that now read.
  [[nodiscard]] virtual std::vector<Holding> read_again() = 0;
  /// Deletes what is not needed, sooner or later. Call about once a second.
  [[nodiscard]] virtual Result<> sweep(const Needs& needs) = 0;
  /// As of the last append() or sweep(). Does not block.
  [[nodiscard]] virtual Room room() const = 0;
  /// The disk is near its reserve, or in it. Does not block.
  [[nodiscard]] virtual bool is_filling() const = 0;
  /// Less than room() while a backlog lies in the reserve. Does not block.
  [[nodiscard]] virtual Room room_for_backlog() const = 0;
  /// The bytes of the reserve that sites which are back from an outage may use to be live. Does not block.
  [[nodiscard]] virtual uint64_t room_for_returning_sites() const = 0;
  /// What input may still take before the disk is near its reserve. Does not block.
  [[nodiscard]] virtual uint64_t room_until_filling() const = 0;
  /// The room that live input needs for good, with its reserve. Neither a burst nor input that waits adds to it. Does
  /// not block.
  [[nodiscard]] virtual uint64_t working_room() const = 0;
  /// Does not block.
  [[nodiscard]] virtual uint64_t stored_bytes() const = 0;
};

}  // namespace sojourn::store
