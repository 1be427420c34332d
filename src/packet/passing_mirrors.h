// A mirror within a site may feed a tap, alone or beside a plain port. Or it may pass the tap on its way to somebody's
// analyser, with copies from another point of the path. Only then, or where feeds overlap, does the tap also see the
// same packets unmirrored. Overlapping feeds differ in whole flows, so that is how a mirror's packets are told apart.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "packet/dissect.h"
#include "packet/unanswered.h"

namespace sojourn::packet {

/// For one tap. Give it the packets of the lanes.
class PassingMirrors {
 public:
  struct Ruling {
    bool is_left_out = false;
    /// Its flow has never come unmirrored. It may be blocked before the tap, or the mirror may be its only feed.
    bool is_only_mirrored = false;
    /// Since then the plain port may have lacked packets that passed the tap's own point.
    std::optional<Nanos> doubted_since;
  };

  struct Passage {
    const IpPacket& packet;
    Nanos stamp;
    bool is_outbound;
  };

  void note_unmirrored(Passage passage);
  /// With a partner, the flows that only a mirror from another point has may simply take that.
  [[nodiscard]] Ruling rule_on(const IpPacket& mirror, Passage passage, bool has_partner);

 private:
  static constexpr uint8_t unmirrored = UINT8_MAX;

  struct Mirror {
    std::pair<Address, Address> ends;
    int news = 0;  ///< Rises with each of its packets, and falls further with each that is also seen unmirrored.
    /// Positive if its copies are from another point: they come first, or by other routers. Inbound, then outbound.
    std::array<int, 2> distance{};
    uint32_t last_copy = 0;
    /// Rises with each packet that is left out, and falls far with each that is not. It stays once it is at its most.
    int needless = 0;
  };
  struct Seen {
    Nanos stamp{};
    uint32_t tag = 0;
    uint8_t mirror = unmirrored;
    uint8_t hop_limit = 0;
  };
  struct Flow {
    uint32_t tag = 0;
    std::optional<Nanos> unmirrored_at;
    uint32_t left_out = 0;  ///< Since then.
    Nanos left_out_since{};
    std::optional<Nanos> doubted_at;
  };

  /// True if it has just come the other way too.
  bool note(Passage passage, uint8_t mirror);
  [[nodiscard]] Ruling rule_on_flow(const Mirror& mirror, Passage passage, bool has_partner);
  [[nodiscard]] bool shows_plain_port_down(const Mirror& mirror, Passage passage);
  Flow& flow_of(FlowKey key);
  /// The record of its host at this site.
  Flow& host_of(Passage passage);

  std::vector<Mirror> mirrors_;
  Nanos unmirrored_at_{};
  std::array<uint32_t, 2> orphans_{};  // Known hosts' packets that have come only mirrored since then, each way.
  // Both by hash.
  std::vector<Seen> recent_;
  std::vector<Flow> flows_;
};

}  // namespace sojourn::packet
