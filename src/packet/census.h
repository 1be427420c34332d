// Counts the packets and bytes of each direction, kept or not (journal/evidence.md).
//
// A busy direction costs one addition a frame, and is summed up when asked. A quiet one's frames are noted one by one,
// which gives each its exact slot and lets the sampler describe those that it passes over.
#pragma once

#include "packet/ip_header.h"
#include "packet/sampler.h"
#include "packet/site_table.h"

namespace sojourn::packet {

/// With a header of the least size, so that options and fragmenting change nothing.
[[nodiscard, gnu::always_inline]] inline uint32_t bytes_of(const IpPacket& packet) {
  return packet.length + (packet.ipv6 ? ipv6_header_bytes : ipv4_header_bytes);
}

class Census {
 public:
  explicit Census(config::NetworkPtr network);

  /// `frame` must last until singled_out() is cleared. Returns Sample::ordinal.
  [[gnu::always_inline]] uint16_t count(Way way, const IpPacket& packet, const Frame& frame, Sampled& out) {
    count_places(way, packet);
    sums_[way] += one_packet + bytes_of(packet);
    if ((sums_[way] & busy) == 0) [[unlikely]]
      single_out(way, frame, out);
    return ++ordinals_[way];
  }
  /// For a frame that is not hashed, such as a later fragment, which adds no packet.
  void count_unhashed(Way way, uint32_t packets, uint32_t bytes, Nanos stamp, Sampled& out);
  /// Appends what the busy directions have carried since the last call, with this stamp.
  void sum_up(Nanos stamp, Sampled& out);
  /// Appends the places of the packets that count() has been given since the last call.
  void sum_up_places(Nanos stamp, std::vector<PlaceFrames>& out);

  /// The quiet directions' frames that count() has been given, in order.
  [[nodiscard]] std::vector<const Frame*>& singled_out() { return singled_out_; }

 private:
  static constexpr uint64_t one_packet = uint64_t{1} << 38;
  static constexpr uint64_t busy = uint64_t{1} << 63;

  static constexpr uint8_t echo_reply = 0;
  static constexpr uint8_t echo_reply_v6 = 129;
  static constexpr std::array<bool, 256> may_name_host = [] {
    std::array<bool, 256> table{};
    table[protocol::icmp] = table[protocol::icmp6] = table[protocol::esp] = true;
    return table;
  }();

  struct Tallies {
    std::array<uint32_t, place_count> counts{};
    std::array<uint64_t, places_of_a_kind / 64> servers{};  // A bit for each.
  };

  struct Pace {
    Nanos since{};
    uint64_t frames = 0;
    bool is_beyond_witnesses = false;  // The slot before had more frames than are ever singled out.
  };

  /// ESP counts under its sender alone, since it says nothing of the subnets that are behind a tap.
  [[gnu::always_inline]] void count_places(Way way, const IpPacket& packet) {
    uint32_t* const counts = by_place_[way].counts.data();
    // One test lets TCP and UDP pass, where two would often be mispredicted.
    if (may_name_host[packet.proto]) [[unlikely]] {
      const bool is_esp = packet.proto == protocol::esp;
      if (is_esp || (packet.held > 0 && packet.transport[0] == (packet.ipv6 ? echo_reply_v6 : echo_reply)))
        ++counts[host_place(packet.src, packet.ipv6)];
      counts[tunnel_place] += is_esp ? 1 : 0;
      if (is_esp) return;
    } else if (packet.held >= 2 && may_be_a_routers(load_be16(packet.transport)) &&
               (packet.proto == protocol::tcp || packet.proto == protocol::udp)) [[unlikely]] {
      ++counts[host_place(packet.src, packet.ipv6)];
    } else if (packet.held >= 4) {
      // Questions and answers are mixed, so they get no branch.
      const bool is_answer = load_be16(packet.transport) < load_be16(packet.transport + 2);
      const size_t host = host_place(packet.src, packet.ipv6) % places_of_a_kind;
      by_place_[way].servers[host / 64] |= uint64_t{is_answer} << host % 64;
    }
    // Sums in a wide type fold into the instruction's address.
    ++counts[size_t{subnet_number(packet.dst, packet.ipv6)}];
    ++counts[size_t{subnet_number(packet.src, packet.ipv6)} + places_of_a_kind];
  }
  [[gnu::cold]] void single_out(Way way, const Frame& frame, Sampled& out);
  void note(Way way, uint32_t packets, uint64_t bytes, Nanos stamp, Sampled& out);
  /// In a slot.
  [[nodiscard]] uint64_t most_quiet_frames() const;

  // Zero for a quiet way. Otherwise `busy`, packets and bytes.
  std::array<uint64_t, 2 * (config::most_sites + config::most_multicast_tables)> sums_{};
  std::array<uint16_t, std::tuple_size_v<decltype(sums_)>> ordinals_{};
  config::NetworkPtr network_;
  Pace all_;                    // Of all directions together, but for those beyond witnesses.
  uint64_t frames_before_ = 0;  // In the slot before that.
  std::vector<Pace> paces_;
  std::vector<Tallies> by_place_;  // For each way.
  std::vector<bool> was_quiet_;    // At some time since its places were summed up.
  std::vector<Way> busy_ways_;
  std::vector<const Frame*> singled_out_;
};

}  // namespace sojourn::packet
