// A tap may see a packet on both sides of a NAT, as `tcpdump -i any` does on a host that masquerades its containers.
// The two sightings would pass for two packets of two flows, of which only one arrives. So the second is given the
// flow of the first, which makes it an ordinary copy (journal/nat-on-the-capturing-host.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "packet/sampler.h"

namespace sojourn::packet {

/// For one tap. Give it the samples in order, while their digests still lack their flows' marks.
class RenamedCopies {
 public:
  /// Gives it the flow and check of an earlier sample, if it is that packet one NAT later.
  void reconcile(Sample& sample, bool has_ip_id);

 private:
  struct Earlier {
    Nanos stamp{};
    FlowKey flow;
    uint16_t check = 0;
    uint8_t hop_limit = 0;
  };

  [[nodiscard]] bool is_copy_of(const Earlier& first, const Sample& sample, bool has_ip_id);

  // By digest and direction. The newer take the place of the older when they are full.
  boost::unordered_flat_map<uint64_t, Earlier> newer_;
  boost::unordered_flat_map<uint64_t, Earlier> older_;
  boost::unordered_flat_set<uint64_t> known_pairs_;  // Hashes of a flow's two names.
};

}  // namespace sojourn::packet
