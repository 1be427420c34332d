// The status of the whole cluster. Each collector sends the others a digest, so any of them can give it at once.
#pragma once

#include "cluster/keeper.h"

namespace sojourn::cluster {

class Overview {
 public:
  struct Parts {
    Loop& loop;
    const store::InputStore& store;
    const store::Archive& archive;
    const Agreement& agreement;
    Peers& peers;
    const Intake& intake;
    const Chains& chains;
    Roll& roll;
    const Proposer& proposer;
    Duty& duty;
    const Keeper& keeper;
  };

  explicit Overview(const Parts& parts);

  [[nodiscard]] CollectorView self() const;
  [[nodiscard]] Status status();

  void note_batch_too_late() { ++batches_too_late_; }
  void note_certificate(Second expires, std::optional<std::string> warning);

 private:
  [[nodiscard]] Digest digest() const;
  void note_unfinished_here(Status& status, ShardSet shards) const;
  [[nodiscard]] ProbeView view_of(const config::Probe& probe) const;

  Parts the_;
  std::map<std::string, Digest> digests_;
  Paced early_digest_;
  uint64_t batches_too_late_ = 0;
  std::optional<Second> certificate_expires_;
  std::optional<std::string> certificate_warning_;
};

}  // namespace sojourn::cluster
