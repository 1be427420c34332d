// What a probe has been told: its own network file and command line, and then the cluster's directory.
#pragma once

#include <deque>

#include "base/disk.h"
#include "base/loop.h"
#include "batch/link/report_sink.h"

namespace sojourn::probe {

/// A network file that names this probe, and when it applies.
struct Order {
  config::NetworkPtr network;
  uint64_t version = 0;  ///< 0 for the probe's own file.
  Slot from = earliest_slot;
};

/// Fails if a later release has used the folder at a level above `newest`. Its spool would be taken for damage.
[[nodiscard]] Result<> check_level_of_folder(Disk& disk, Level newest);

/// Whether a collector has ever let this folder's probe in.
[[nodiscard]] bool has_had_orders(Disk& disk);

/// Use only on the loop's thread, except that the constructor uses the disk.
class Orders {
 public:
  /// The directory that an earlier run saved, if any, replaces `own_file`, and the first order is its version for
  /// `first`. With no collector `given`, those of `own_file` are used.
  Orders(Loop& loop, Disk& disk, std::string probe, config::NetworkPtr own_file, std::vector<Member> given,
         Slot first = earliest_slot, Level newest = levels_of_this_release().newest);

  /// Saves the directory, unless the same reign has given a newer one. A revision that is faulty, or lacks this probe,
  /// is passed over.
  void receive(const batch::Directory& directory, batch::ReignId reign);

  /// The order last handed out. The first is there from the start.
  [[nodiscard]] const Order& current() const { return current_; }
  /// Hands out the next order, if there is one that applies from `by` or sooner.
  bool advance(Slot by);

  /// The directory's collectors and those given. A given address wins, since only the operator knows the way there.
  /// Where the probe's own file has another address than the directory, either may be outdated, so both are there.
  /// One that the directory lacks is there only if the probe is `stranded`: it may be a copy of the cluster, such as a
  /// drill on a machine that was replaced, and would take reports that the cluster itself waits for.
  [[nodiscard]] std::vector<Member> collectors(bool stranded = true) const;
  /// The directory's, by collector.
  [[nodiscard]] const std::map<std::string, std::string>& zones() const { return zones_; }
  [[nodiscard]] const batch::Recollection& recollection() const { return recollection_; }
  /// The one in force, or this probe's newest if that is lower. Until there is a directory it is the newest, since the
  /// link can leave out what a lower level lacks, and nothing can add it later. It is the first if the folder cannot
  /// be marked with a higher one.
  [[nodiscard]] Level level() const { return level_; }
  /// Whether the folder is still marked with a higher level, at which its spool may hold reports.
  [[nodiscard]] bool folder_is_above_level() const { return folder_level_ > level_; }
  /// Those reports are all delivered, so a release that has only level() may take the folder.
  void lower_folder();
  [[nodiscard]] bool is_saving() const { return saving_; }
  /// True of any, until there is a directory.
  [[nodiscard]] bool lists(const std::string& collector) const;
  /// The collectors' addresses as all probes know them.
  [[nodiscard]] std::vector<Endpoint> own_traffic() const;

 private:
  [[nodiscard]] Result<> load();
  void adopt(const batch::Directory& directory, batch::ReignId reign);
  void save();

  Loop& loop_;
  Disk& disk_;
  std::string probe_;
  Level newest_level_;
  Level level_ = first_level;
  Level folder_level_ = first_level;  // In the saved directory's heading, which is all that an older release checks.
  SharedBytes lowered_;               // The directory at `level_`, while the folder is above that.
  std::vector<Member> given_;
  std::vector<Member> filed_;
  std::vector<Member> listed_;
  std::map<std::string, std::string> zones_;
  batch::Recollection recollection_;
  Order current_;
  std::deque<Order> coming_;
  std::pair<uint64_t, uint64_t> newest_received_;  // The versions of its newest network file, and of its charter.
  batch::ReignId reign_ = 0;                       // That gave them.
  std::optional<SharedBytes> unsaved_;
  bool saving_ = false;
  Timer retry_;
};

}  // namespace sojourn::probe
