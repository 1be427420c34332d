// A batch is judged by what its probe's network file said, which its digests show. The file's number proves nothing:
// a restore loses versions, and a cluster that is founded anew uses the same numbers again.
#pragma once

#include "cluster/charter/network_timeline.h"

namespace sojourn::cluster {

/// The header as a verdict under `version` of the network file is to read it. It names a kept version that has its
/// digests, or else vouches for nothing, as `settings_differ`.
[[nodiscard]] std::shared_ptr<const batch::Header> with_followed_file(std::shared_ptr<const batch::Header> header,
                                                                      const NetworkTimeline& timeline,
                                                                      uint64_t version);

}  // namespace sojourn::cluster
