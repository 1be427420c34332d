// The versions of the network file that have been replaced, each kept as its difference from the next. A report names
// the version that it was judged by, so it can be made again whatever has been edited since.
#pragma once

#include "base/codec.h"
#include "config/network.h"

namespace sojourn::cluster {

struct FormerFile {
  uint64_t version = 0;
  Second in_force_from = 0;
  uint64_t oldest_beside_it = 0;  ///< The first version that the charter had whole while this one was its newest.
  SharedBytes difference;         ///< A zstd frame of its text, with its successor's text as the prefix.
};
/// Oldest first. The last one's successor is the charter's newest revision.
using FormerFiles = std::vector<FormerFile>;

/// Call it before `next` joins `revisions`. It adds those of them that are missing, and drops the oldest if need be.
void keep_as_former(FormerFiles& former, std::span<const config::Revision> revisions, const config::Revision& next);

struct NetworkFiles {
  uint64_t newest_version = 0;
  config::History history;
  FormerFiles former;
  /// The charter's, if it has no former files yet, as after an upgrade from 0.6.0.
  std::vector<config::Revision> revisions;

  /// What `history` was while that version was the newest. It may parse many files.
  [[nodiscard]] Result<config::History> history_at(uint64_t version) const;
};

}  // namespace sojourn::cluster
