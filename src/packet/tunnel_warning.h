// A tunnel with an address of no site is in no row, and may carry packets that go missing elsewhere. Reports hold only
// a hash of its addresses, so the probe itself names them, with the lines that settle the matter (docs/matching.md).
#pragma once

#include "config/network.h"

namespace sojourn::packet {

/// How the warning begins.
inline constexpr std::string_view tunnel_warning = "what may be a tunnel to an address of no site passes here";

class TunnelWarning {
 public:
  /// Call with the outer addresses of each frame of such a tunnel.
  void note(const Address& one_end, const Address& other_end, Nanos stamp);
  /// Appends the warning if it is due: at the first frame, when it has more to name, and once a minute.
  void report(const config::Site& site, std::vector<std::string>& warnings);

 private:
  struct Named {
    std::pair<Address, Address> ends;
    Nanos seen_at{};
  };

  std::vector<Named> named_;  // They stay while they run, since each new text takes one of the status's few places.
  Nanos warned_at_{};
  bool has_news_ = false;
  bool is_owed_ = false;
};

}  // namespace sojourn::packet
