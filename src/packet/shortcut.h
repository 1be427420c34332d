// Most frames hold a whole IP packet with no options. For those, one look-up by protocol and length gives a recipe that
// reads the packet's core with next to no branches. Anything else is left to find_packet(),
// find_tunnelled() and read_core(), which give the same answers.
#pragma once

#include <immintrin.h>

#include <vector>

#include "packet/ip_header.h"
#include "packet/keyed_hash.h"

namespace sojourn::packet {

/// Does the work of locate_packet() for Ethernet with at most two tags, and any labels. Other frames, and merged
/// ones, are of neither family.
class EthernetFront {
 public:
  [[gnu::always_inline]] explicit EthernetFront(const Frame& frame)
      : at_(frame.bytes.data()), held_(frame.bytes.size()) {
    constexpr size_t least_bytes = ethernet_bytes + 2 * tag_bytes + ipv4_header_bytes;
    if (frame.link_type != link::ethernet || frame.merged || held_ < least_bytes) [[unlikely]]
      return;
    type_ = load<uint16_t>(at_ + ethernet_bytes - 2);
    if (is<false>() || is<true>()) [[likely]]
      return;
    if (skip_tag()) skip_tag();
    if (has(ethertype::mpls)) skip_labels(frame);
  }

  template <bool Ipv6>
  [[nodiscard, gnu::always_inline]] bool is() const {
    return has(Ipv6 ? ethertype::ipv6 : ethertype::ipv4);
  }
  /// Leaves the family to is().
  [[nodiscard, gnu::always_inline]] IpStart start() const {
    return {at_ + ethernet_bytes, static_cast<uint32_t>(held_ - ethernet_bytes)};
  }

 private:
  static constexpr size_t tag_bytes = 4;

  [[nodiscard, gnu::always_inline]] bool has(uint16_t type) const { return type_ == __builtin_bswap16(type); }
  [[gnu::always_inline]] bool skip_tag() {
    if (!has(ethertype::vlan) && !has(ethertype::service_vlan)) return false;
    at_ += tag_bytes;
    held_ -= tag_bytes;
    type_ = load<uint16_t>(at_ + ethernet_bytes - 2);
    return true;
  }

  [[gnu::always_inline]] void skip_labels(const Frame& frame) {
    for (bool bottom = false; !bottom; at_ += tag_bytes, held_ -= tag_bytes) {
      if (held_ < ethernet_bytes + tag_bytes + ipv4_header_bytes) return;
      bottom = (at_[ethernet_bytes + 2] & 1) != 0;
    }
    const Rest rest = Rest::of(frame).after(start().header - frame.bytes.data());
    if (is_labelled_ip(rest)) type_ = __builtin_bswap16(rest.at[0] >> 4 == 6 ? ethertype::ipv6 : ethertype::ipv4);
  }

  const uint8_t* at_;
  size_t held_;
  size_t type_ = 0;
};

/// With no options, and not of a fragment.
template <bool Ipv6>
[[gnu::always_inline]] inline bool is_plain(const IpStart& start) {
  constexpr uint16_t fragment_bits = __builtin_bswap16(0x3fff);
  const uint8_t* header = start.header;
  return Ipv6 ? header[0] >> 4 == 6 : header[0] == 0x45 && (load<uint16_t>(header + 6) & fragment_bits) == 0;
}

/// What a plain header says.
template <bool Ipv6>
[[gnu::always_inline]] inline IpPacket plain_packet(const IpStart& start) {
  constexpr uint32_t ip_bytes = Ipv6 ? ipv6_header_bytes : ipv4_header_bytes;
  const uint8_t* header = start.header;
  const uint32_t length = Ipv6 ? load_be16(header + 4) : load_be16(header + 2) - ip_bytes;
  return {.src = header + (Ipv6 ? 8 : 12),
          .dst = header + (Ipv6 ? 24 : 16),
          .transport = header + ip_bytes,
          .length = length,
          .held = std::min(length, start.held - ip_bytes),
          .id = Ipv6 ? uint16_t{0} : load_be16(header + 4),
          .proto = header[Ipv6 ? 6 : 9],
          .dscp = static_cast<uint8_t>(Ipv6 ? load_be16(header) >> 6 & 0x3f : header[1] >> 2),
          .ipv6 = Ipv6};
}

/// Which packets a recipe serves: those with no TCP options but timestamps, whose core surely needs no trimmings. By
/// default, none.
struct Form {
  static constexpr uint16_t never = 1;

  uint16_t mask = 0;         ///< For TCP's header length and SYN.
  uint16_t plain = never;    ///< What the mask leaves of a packet with no options.
  uint16_t stamped = never;  ///< And of one with just room for timestamps.
  uint16_t id_mask = 0;      ///< All ones if an IP ID does as well as varied data.
  bool needs_no_variety = false;

  /// `second` is the transport header's second word, and `lead` the body's first, or 0 if it has no whole one.
  [[nodiscard, gnu::always_inline]] bool fits(uint64_t second, uint64_t lead, uint16_t id) const {
    constexpr uint32_t padded_timestamps = __builtin_bswap32(0x0101080a);
    const uint32_t found = second >> 32 & mask;
    const uint64_t variety = (lead ^ std::rotl(lead, 8)) | (id & id_mask) | uint64_t{needs_no_variety};
    const uint32_t unlike_plain = (found ^ plain) | uint32_t{variety == 0};
    const uint32_t unlike_stamped = (found ^ stamped) | (static_cast<uint32_t>(lead) ^ padded_timestamps);
    return std::min(unlike_plain, unlike_stamped) == 0;
  }
};

/// How read_core() reads the packets of one protocol and length. Offsets are from the transport header.
struct alignas(32) Recipe {
  EightWords body_masks{};
  std::array<uint64_t, 4> last_word_shifts{};  ///< For the body's last four words. A shift of 64 leaves nothing.
  uint64_t first_mask = 0;
  uint64_t second_mask = 0;
  uint32_t least_held = UINT32_MAX / 2;  ///< No packet holds the default.
  uint16_t lengths = 0;                  ///< As third_word() takes them.
  uint16_t id_mask = 0;
  Form form{};
  uint8_t second_at = 0;
  uint8_t lead_at = 0;
  uint8_t body_at = 0;
  uint8_t last_word_at = 0;
};

class Shortcut {
 public:
  explicit Shortcut(Hashing hashing);
  Shortcut(const Shortcut&) = delete;
  Shortcut& operator=(const Shortcut&) = delete;

  /// Null unless the packet is ordinary and holds all that is hashed. With `Large`, a jumbo frame's will do too.
  template <bool Ipv6, bool Large = false>
  [[nodiscard, gnu::always_inline]] const Recipe* recipe_for(const IpStart& start) const {
    constexpr uint32_t ip_bytes = Ipv6 ? ipv6_header_bytes : ipv4_header_bytes;
    const IpPacket packet = plain_packet<Ipv6>(start);
    if (!is_plain<Ipv6>(start) || packet.length > (Large ? longest_unmerged : longest_ordinary)) [[unlikely]]
      return nullptr;
    const Recipe* recipe = by_protocol_[packet.proto] + std::min(packet.length, most_hashed_bytes);
    if (start.held < ip_bytes + recipe->least_held || port::is_tunnel(packet.transport + 2)) [[unlikely]]
      return nullptr;
    return recipe;
  }

  /// The same as hash.set() with read_core() or read_core_and_id(). False if the packet is not of the usual form.
  template <bool Ipv6, bool WithId>
  [[SOJOURN_AVX2, gnu::always_inline]] bool set(KeyedHash& hash, size_t row, const IpStart& start,
                                                const Recipe* recipe) const {
    const IpPacket packet = plain_packet<Ipv6>(start);
    const uint8_t* transport = packet.transport;
    const auto second = load<uint64_t>(transport + recipe->second_at);
    const uint64_t lead = load<uint64_t>(transport + recipe->lead_at) & recipe->body_masks[0];
    if (!recipe->form.fits(second, lead, packet.id)) [[unlikely]] {
      set_slowly<Ipv6, WithId>(hash, row, start.header, start.held);
      return false;
    }
    hash.set_head(row, {load<uint64_t>(transport) & recipe->first_mask, second & recipe->second_mask,
                        third_word(recipe->lengths, packet.proto, WithId ? packet.id : packet.id & recipe->id_mask)});

    // NOLINTBEGIN(portability-simd-intrinsics): a masked load touches nothing past the body.
    const auto* body = reinterpret_cast<const long long*>(transport + recipe->body_at);
    const auto* masks = reinterpret_cast<const __m256i*>(recipe->body_masks.data());
    const __m256i last = _mm256_srlv_epi64(_mm256_set1_epi64x(load<int64_t>(transport + recipe->last_word_at)),
                                           *reinterpret_cast<const __m256i*>(recipe->last_word_shifts.data()));
    hash.set_body(row, FourWords(_mm256_maskload_epi64(body, masks[0])),
                  FourWords(_mm256_maskload_epi64(body + 4, masks[1]) | last));
    // NOLINTEND(portability-simd-intrinsics)
    return true;
  }

 private:
  static constexpr size_t lengths = most_hashed_bytes + 1;

  template <bool Ipv6, bool WithId>
  [[gnu::noinline]] void set_slowly(KeyedHash& hash, size_t row, const uint8_t* header, uint32_t held) const {
    hash.set(row, (WithId ? read_core_and_id : read_core)(plain_packet<Ipv6>({header, held}), hashing_));
  }

  Hashing hashing_;
  /// For each kind of protocol, one of each length.
  std::vector<Recipe> recipes_;
  std::array<const Recipe*, 256> by_protocol_{};
};

}  // namespace sojourn::packet
