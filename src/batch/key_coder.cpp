#include "batch/key_coder.h"

namespace sojourn::batch {
namespace {

constexpr size_t most_hosts = 4096;
constexpr size_t most_source_ports = 32;
constexpr size_t most_services = 256;
/// Past this many parts in all, or this many lists, everything is forgotten.
constexpr size_t most_parts = 1 << 16;
constexpr size_t most_lists = 4096;

template <typename Part>
uint8_t* bytes_in(Part& part) {
  return reinterpret_cast<uint8_t*>(part.data());
}

}  // namespace

bool KeyCoder::forget_if_full() {
  if (parts_ <= most_parts && lists_.size() <= most_lists) return false;
  *this = {};
  return true;
}

// This, add() and read_part() are inlined so that a reader's sizes are constants, and it makes no call and no division.
[[gnu::always_inline]] inline std::array<KeyCoder::Field, 4> KeyCoder::fields_of(KeyPlace place) {
  const size_t address = (key_bytes[place.family] - 6) / 2;
  const bool outbound = place.direction == Direction::outbound;
  // The probe's own hosts, and the ports, are shared by all lanes.
  const uint64_t home = place.family;
  const uint64_t away = (uint64_t{place.peer} + 1) << 3 | place.family;
  const uint64_t ports = outbound ? 2 : 4;
  return {{{0, address, most_hosts, outbound ? home : away},
           {address, address, most_hosts, outbound ? away : home},
           {2 * address, 2, most_source_ports, ports},
           {2 * address + 2, 4, most_services, ports + 1}}};
}

[[gnu::always_inline]] inline void KeyCoder::add(const Field& field, List& list) {
  if (list.added < field.capacity) {
    list.parts.resize(list.parts.size() + field.bytes);
    ++parts_;
  }
  std::memcpy(&list.parts[field.next_byte(list)], list.last.data(), field.bytes);
  ++list.added;
}

void KeyCoder::spell_out(BitWriter& out, const Field& field, List& list, const Part& part) {
  Part fresh = part;
  uint32_t mask = 0;
  for (size_t byte = 0; byte < field.bytes; ++byte)
    mask |= (bytes_in(fresh)[byte] != bytes_in(list.last)[byte] ? 1 : 0) << byte;
  // A byte that is equal by chance costs less than changing the mask, and changing it back.
  const bool keeps_mask = (mask & ~list.last_mask) == 0 && std::popcount(mask ^ list.last_mask) <= 1;
  out.bits(keeps_mask ? 1 : 0, 1);
  if (!keeps_mask) out.bits(list.last_mask = mask, field.bytes);
  for (mask = list.last_mask; mask != 0; mask &= mask - 1) out.bits(bytes_in(fresh)[std::countr_zero(mask)], 8);
  list.last = part;
}

void KeyCoder::write(BitWriter& out, KeyPlace place, const uint8_t* key) {
  forget_if_full();
  for (const Field& field : fields_of(place)) {
    List& list = lists_[field.list];
    Part part{};
    std::memcpy(part.data(), key + field.offset, field.bytes);
    const auto [known, is_new] = list.places.try_emplace(part, list.added % field.capacity);
    out.bits(is_new ? 0 : 1, 1);
    if (!is_new) {
      out.bits(known->second, field.place_bits(list));
      continue;
    }
    if (list.added >= field.capacity) {
      Part oldest{};
      std::memcpy(oldest.data(), &list.parts[field.next_byte(list)], field.bytes);
      list.places.erase(oldest);
    }
    spell_out(out, field, list, part);
    add(field, list);
  }
}

[[gnu::always_inline]] inline void KeyCoder::read_part(BitReader& in, const Field& field, List& list, uint8_t* key) {
  const uint8_t* part = bytes_in(list.last);
  if (in.bits(1) != 0) {
    const size_t known = list.parts.empty() ? 0 : in.bits(field.place_bits(list));
    if (known >= field.parts_in(list)) return in.reject();
    part = &list.parts[known * field.bytes];
  } else {
    if (in.bits(1) == 0) list.last_mask = in.bits(field.bytes);
    for (uint32_t mask = list.last_mask; mask != 0; mask &= mask - 1)
      bytes_in(list.last)[std::countr_zero(mask)] = in.bits(8);
    add(field, list);
  }
  std::memcpy(key + field.offset, part, field.bytes);
}

template <size_t Family>
void KeyCoder::Reader<Family>::read(BitReader& in, uint8_t* key) {
  if (coder_.forget_if_full() || lists_[0] == nullptr) {
    const std::array fields = fields_of({peer_, direction_, Family});
    // A new list may move the others.
    for (const Field& field : fields) coder_.lists_.try_emplace(field.list);
    std::ranges::transform(fields, lists_.begin(),
                           [this](const Field& field) { return &coder_.lists_.at(field.list); });
  }
  const auto [source, destination, source_port, service] = fields_of({peer_, direction_, Family});
  BitReader bits = in;  // Stays in registers.
  coder_.read_part(bits, source, *lists_[0], key);
  coder_.read_part(bits, destination, *lists_[1], key);
  coder_.read_part(bits, source_port, *lists_[2], key);
  coder_.read_part(bits, service, *lists_[3], key);
  in = bits;
}

template class KeyCoder::Reader<0>;
template class KeyCoder::Reader<1>;

}  // namespace sojourn::batch
