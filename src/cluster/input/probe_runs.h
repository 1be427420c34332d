// Probes' runs and gaps. They are small, so every collector keeps them all.
#pragma once

#include <set>

#include "cluster/peers/peers.h"

namespace sojourn::cluster {

class ProbeRuns {
 public:
  static constexpr const char* file_name = "ledger";

  struct Page {
    Runs runs;
    Nanos changed_at{};  ///< A gap counts only once other replicas have been heard since.
  };

  /// A probe that had declared its input ended has begun another run.
  struct Comeback {
    Nanos at{};
    size_t runs = 0;
  };

  ProbeRuns(Loop& loop, Disk& disk, const Agreement& agreement, Peers& peers);
  /// Blocks. Returns false if the file was damaged, or fails to read.
  [[nodiscard]] bool load();
  /// Whether load() found any probe.
  [[nodiscard]] bool was_on_disk() const { return was_on_disk_; }

  /// `told` is what the run says of itself. One that is new becomes the current run, and so does one that `outlives`
  /// the current one.
  void hear(config::ProbeId probe, uint64_t incarnation, Run told, bool outlives);
  void add(const batch::Gap& gap);
  [[nodiscard]] bool has_quorum(const batch::Gap& gap) const;
  /// Null if nothing is known of the probe.
  [[nodiscard]] const Page* page(config::ProbeId probe) const;
  [[nodiscard]] const Comeback& last_comeback() const { return last_comeback_; }

  Signal on_change;
  std::function<void(config::ProbeId)> on_page;  ///< For each page that changes, ahead of on_change.
  Signal on_comeback;                            ///< Also ahead of on_change.
  Signal on_saved;                               ///< Here, or at a peer.

 private:
  void merge(const Book& news, bool pass_on);
  /// Returns whether the current run is one.
  bool note_comeback(const Runs& runs, Nanos now);
  [[nodiscard]] Book book() const;
  void save();
  void retry_unread();

  Loop& loop_;
  Disk& disk_;
  const Agreement& agreement_;
  Peers& peers_;
  boost::unordered_flat_map<config::ProbeId, Page> pages_;
  Book saved_;
  std::set<config::ProbeId> unsaved_;
  Comeback last_comeback_;
  bool was_on_disk_ = false;
  bool saving_ = false;
  Paced save_;
  Paced sound_;
};

}  // namespace sojourn::cluster
