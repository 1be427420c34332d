#include "packet/shortcut.h"

namespace sojourn::packet {
namespace {

/// The protocol by whose recipes this one is read.
uint8_t model_of(uint8_t proto) { return shape_of(proto) == TransportShape{} ? protocol::esp : proto; }

Form form_of(uint8_t proto, uint32_t hashed, uint32_t limit) {
  constexpr uint32_t end_of_timestamps = tcp_header_bytes + 12;
  if (limit < least_limit_for_sparing || proto == protocol::icmp || proto == protocol::icmp6) return {};
  if (proto != protocol::tcp) return {.plain = 0, .needs_no_variety = proto != protocol::udp};
  return {.mask = 0x02f0,
          .plain = 0x0050,
          .stamped = hashed >= end_of_timestamps ? uint16_t{0x0080} : Form::never,
          .id_mask = UINT16_MAX};
}

/// The bits that the core keeps of a packet of the usual form and nearly nothing but ones are the masks for any other.
Recipe learn_recipe(uint8_t proto, uint32_t length, uint32_t limit) {
  const TransportShape& shape = shape_of(proto);
  const uint32_t hashed = std::min(length, limit);
  if (hashed < shape.bytes) return {};
  std::array<uint64_t, most_hashed_bytes / 8> ones;
  ones.fill(UINT64_MAX);
  ones[1] &= ~(shape.second_mask & tcp_syn);
  auto* bytes = reinterpret_cast<uint8_t*>(ones.data());
  const IpPacket packet{.src = bytes,
                        .dst = bytes,
                        .transport = bytes,
                        .length = length,
                        .held = length,
                        .id = UINT16_MAX,
                        .proto = proto};
  const EightWords body = read_core(packet, {limit}).body;
  bytes[shape.bytes] = 0;
  const CoreHead head = read_core(packet, {limit}).head;
  const uint8_t body_bytes = head[2];
  Recipe recipe{.last_word_shifts = {64, 64, 64, static_cast<uint64_t>(std::countl_zero(body.back()))},
                .first_mask = head[0],
                .second_mask = head[1],
                .least_held = hashed,
                .lengths = static_cast<uint16_t>(head[2]),
                .id_mask = static_cast<uint16_t>(head[2] >> 32),
                .form = form_of(proto, hashed, limit),
                .second_at = static_cast<uint8_t>(shape.second_mask & 8),
                .lead_at = static_cast<uint8_t>(body[0] & shape.bytes),
                .body_at = static_cast<uint8_t>(shape.bytes),
                .last_word_at = static_cast<uint8_t>(shape.bytes + body_bytes - 8)};
  std::copy_n(body.begin(), 7, recipe.body_masks.begin());
  return recipe;
}

}  // namespace

Shortcut::Shortcut(Hashing hashing) : hashing_(hashing), recipes_(lengths) {
  std::array<size_t, 256> firsts{};
  std::array<size_t, 256> firsts_of_models{};
  for (size_t proto = 0; proto < firsts.size(); ++proto) {
    // Another header may follow these, so they get the blank recipes at the front.
    if (std::ranges::count(protocol::extensions, proto) + std::ranges::count(protocol::tunnels, proto) > 0) continue;
    size_t& first = firsts_of_models[model_of(proto)];
    if (first == 0) {
      first = recipes_.size();
      for (uint32_t length = 0; length < lengths; ++length)
        recipes_.push_back(learn_recipe(proto, length, hashing.limit));
    }
    firsts[proto] = first;
  }
  std::ranges::transform(firsts, by_protocol_.begin(), [&](size_t first) { return &recipes_[first]; });
}

}  // namespace sojourn::packet
