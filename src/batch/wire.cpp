#include "batch/wire.h"

#include "base/codec.h"
#include "base/prefetch.h"
#include "batch/flow_dictionary.h"
#include "batch/key_coder.h"
#include "batch/list_coder.h"

namespace sojourn::batch {
namespace {

constexpr uint8_t wire_version = 8;

/// The low bits of the number that starts each slice. The rest is the length of its front.
enum SliceFlag : uint8_t { direction_mask = 3, names_peer = 4, verbatim = 8, has_new_keys = 16 };
constexpr int slice_flag_bits = 5;

/// What the first key of a family is compared with.
constexpr std::array<uint8_t, sizeof(FlowKey)> blank_key{};

/// Returns one more than the highest. The numbers of a damaged slice are wrong, but in the same way at both ends.
uint64_t read_numbers(BitReader& in, std::span<uint32_t> numbers, auto on_number) {
  uint64_t next = 0;
  BitReader bits = in;  // Stays in registers.
  // Most steps are short, so one look at the stream gives several, and none waits for a load.
  uint64_t word = 0;
  unsigned bits_left = 0;
  for (uint32_t& number : numbers) {
    constexpr unsigned most_zeros = 6;
    if (bits_left <= 2 * most_zeros) {
      word = bits.peek();
      bits_left = bit_window;
    }
    if ((word & low_bits(most_zeros + 1)) != 0) [[likely]] {
      const unsigned zeros = std::countr_zero(word);
      next += (word >> (zeros + 1) & low_bits(zeros)) | uint64_t{1} << zeros;
      word >>= 2 * zeros + 1;
      bits_left -= 2 * zeros + 1;
      bits.skip(2 * zeros + 1);
    } else {
      next += uint64_t{bits.number()} + 1;
      bits_left = 0;
    }
    number = std::min<uint64_t>(next - 1, most_flow_numbers);
    on_number(number);
  }
  in = bits;
  return next;
}

/// The far end wants a word for each run, in a front that has lost its keys and may have a shorter shape.
bool holds_its_runs(const SliceFront& front) {
  ByteReader in(front.rest);
  static_cast<void>(in.sized());
  const size_t runs = front.runs[0] + size_t{front.runs[1]};
  return !in.failed() && in.rest().size() >= front.bytes_of_keys() + runs * sizeof(uint64_t);
}

/// `bytes` with another shape. `front` and `shape` were read from them.
Bytes with_shape(ByteView bytes, const SliceFront& front, ByteView shape, ByteView other) {
  ByteWriter out;
  out.reserve(bytes.size() + other.size());
  out.raw(bytes.first(front.rest.data() - bytes.data()));
  out.sized(other);
  out.raw(bytes.subspan(shape.data() + shape.size() - bytes.data()));
  return out.take();
}

/// A list of receivers seldom changes, so a connection carries it once, and then an empty one in its place.
class KnownAudiences {
 public:
  void leave_out_known(std::vector<Audience>& audiences) {
    for (Audience& audience : audiences) {
      if (std::exchange(last_of(audience.peer), audience.paths) == audience.paths) audience.paths.clear();
    }
  }
  /// False if they come to more than a batch may have.
  bool restore(std::vector<Audience>& audiences) {
    size_t paths = 0;
    for (Audience& audience : audiences) {
      std::vector<Filing>& last = last_of(audience.peer);
      if (!audience.paths.empty()) last = audience.paths;
      paths += last.size();
      if (paths > most_slices) return false;
      audience.paths = last;
    }
    return true;
  }

 private:
  static constexpr size_t most_known = 1024;

  std::vector<Filing>& last_of(Peer peer) {
    if (known_.size() == most_known && !known_.contains(peer)) known_.clear();
    return known_[peer];
  }

  boost::unordered_flat_map<Peer, std::vector<Filing>> known_;
};

}  // namespace

size_t new_key_bits(const FlowKey& flow, const FlowKey* previous) {
  const size_t family = family_of(flow);
  auto key = blank_key;
  auto reference = blank_key;
  write_key(flow, family, key.data());
  if (previous != nullptr && family_of(*previous) == family) write_key(*previous, family, reference.data());
  constexpr size_t usual_position_bits = 3;
  size_t bits = usual_position_bits + key_bytes[family];
  for (size_t byte = 0; byte < key_bytes[family]; ++byte) bits += key[byte] != reference[byte] ? 8 : 0;
  return bits;
}

size_t front_wire_bytes(ByteView encoded_slice) {
  constexpr size_t usual_framing = 5;
  return encoded_slice.size() - SliceFront::read(encoded_slice.subspan(1))->bytes_of_keys() + usual_framing;
}

struct WireEncoder::State {
  void write(const EncodedSlice& slice, bool peer_is_new, ByteWriter& out) {
    ByteView bytes = slice.bytes.view();
    std::optional<SliceFront> front;
    if (!bytes.empty() && bytes[0] == slice_version) front = SliceFront::read(bytes.subspan(1));
    if (front && !holds_its_runs(*front)) front.reset();
    const auto shape = front
                           ? ListCoder::shape_with_lists(front->rest.first(front->rest.size() - front->bytes_of_keys()))
                           : std::nullopt;
    const auto packed = shape ? lists.pack({slice.peer, slice.direction}, *shape) : std::nullopt;
    if (shape && !packed) front.reset();
    Bytes shorter;
    BitWriter new_keys(key_bits);
    bool any_new = false;
    if (front) {
      const uint8_t* keys = bytes.last(front->bytes_of_keys()).data();
      bytes = bytes.subspan(1, bytes.size() - 1 - front->bytes_of_keys());
      any_new = write_new_keys<0>(slice, *front, keys, new_keys);
      any_new |= write_new_keys<1>(slice, *front, keys + front->runs[0] * key_bytes[0], new_keys);
      if (packed) bytes = shorter = with_shape(bytes, *front, *shape, *packed);
    }
    out.varint(bytes.size() << slice_flag_bits | static_cast<uint8_t>(slice.direction) |
               (peer_is_new ? names_peer : 0) | (front ? 0 : verbatim) | (any_new ? has_new_keys : 0));
    if (peer_is_new) out.fixed(packet::destination_in(slice.peer));
    if (!is_own(slice.direction)) out.fixed(packet::source_in(slice.peer));
    out.raw(bytes);
    if (any_new) out.sized(new_keys.view());
  }

  /// Writes how many known keys come next, then a new one, and so on to the end. False if none was new.
  template <size_t Family>
  bool write_new_keys(const EncodedSlice& slice, SliceFront& front, const uint8_t* key, BitWriter& out) {
    constexpr size_t size = key_bytes[Family];
    if (front.runs[Family] == 0) return false;
    numbers.resize(front.runs[Family]);
    const uint64_t table_size = read_numbers(front.numbers, numbers, [](uint32_t) {});
    uint8_t* const table = dictionary.table(slice.peer, slice.direction, Family, table_size).data();
    uint32_t known = 0;
    for (const uint32_t number : numbers) {
      const bool remembered = number < most_flow_numbers;
      if (remembered && std::memcmp(table + number * size, key, size) == 0) {
        ++known;
      } else {
        out.code(std::exchange(known, 0));
        coder.write(out, {slice.peer, slice.direction, Family}, key);
        if (remembered) std::memcpy(table + number * size, key, size);
      }
      key += size;
    }
    if (known > 0) out.code(known);
    return known < numbers.size();
  }

  FlowDictionary dictionary;
  KeyCoder coder;
  ListCoder lists;
  KnownAudiences audiences;
  std::vector<uint32_t> numbers;
  Bytes key_bits;
};

WireEncoder::WireEncoder() : state_(std::make_unique<State>()) {}
WireEncoder::WireEncoder(WireEncoder&&) noexcept = default;
WireEncoder& WireEncoder::operator=(WireEncoder&&) noexcept = default;
WireEncoder::~WireEncoder() = default;

Result<Bytes> WireEncoder::encode(const Report& report) {
  SOJOURN_TRY(check_report(report));
  const auto* batch = std::get_if<Batch>(&report);
  const auto slices = batch != nullptr ? std::span(batch->slices) : std::span<const EncodedSlice>();
  Report bare = batch != nullptr ? Batch{.header = batch->header} : report;
  if (batch != nullptr) state_->audiences.leave_out_known(std::get<Batch>(bare).header.audiences);
  const Bytes head = encode_report(bare);
  size_t stored_bytes = head.size();
  for (const EncodedSlice& slice : slices) stored_bytes += slice.bytes.size();
  ByteWriter out;
  out.reserve(stored_bytes);
  out.fixed(wire_version);
  out.sized(head);
  for (size_t i = 0; i < slices.size(); ++i)
    state_->write(slices[i], i == 0 || slices[i].peer != slices[i - 1].peer, out);
  return out.take();
}

struct WireDecoder::State {
  /// A slice as it arrived.
  struct Arrival {
    Peer peer = 0;
    Direction direction = Direction::outbound;
    ByteView bytes;
    std::optional<SliceFront> front;  ///< Unset if the slice came verbatim.
    std::optional<BitReader> new_keys;
    std::array<std::span<const uint32_t>, family_count> numbers{};
    std::array<uint64_t, family_count> table_sizes{};
    Bytes unpacked;  ///< Holds `bytes`, if it has lists.

    [[nodiscard]] size_t stored_size() const {
      return front ? 1 + bytes.size() + front->bytes_of_keys() : bytes.size();
    }
  };

  bool read_arrivals(ByteReader& in) {
    arrivals.clear();
    config::SiteId far_end = 0;
    while (!in.rest().empty() && arrivals.size() < most_slices) {
      const uint64_t start = in.varint();
      if ((start & names_peer) != 0) far_end = in.fixed<config::SiteId>();
      const auto direction = static_cast<Direction>(start & direction_mask);
      const config::SiteId source = is_own(direction) ? 0 : in.fixed<config::SiteId>();
      Arrival& arrival = arrivals.emplace_back(Arrival{.peer = packet::peer_between(source, far_end),
                                                       .direction = direction,
                                                       .bytes = in.raw(start >> slice_flag_bits)});
      if ((start & verbatim) != 0) continue;
      arrival.front = SliceFront::read(arrival.bytes);
      if (!arrival.front) return false;
      if (const auto packed = ListCoder::shape_with_lists(arrival.front->rest)) {
        const auto shape = lists.unpack({arrival.peer, direction}, *packed);
        if (!shape) return false;
        arrival.bytes = arrival.unpacked = with_shape(arrival.bytes, *arrival.front, *packed, *shape);
      }
      if ((start & has_new_keys) != 0) arrival.new_keys.emplace(in.sized());
    }
    return !in.failed() && in.rest().empty();
  }

  /// A collector has far more keys than its caches hold. All of a batch's are sent for before any is waited for.
  void read_all_numbers() {
    size_t count = 0;
    tables.clear();
    for (const Arrival& arrival : arrivals) {
      for (size_t family = 0; arrival.front && family < family_count; ++family) {
        const uint32_t runs = arrival.front->runs[family];
        count += runs;
        tables.push_back(runs > 0 ? dictionary.place_of(arrival.peer, arrival.direction, family) : nullptr);
      }
    }
    numbers.resize(count);
    std::span<uint32_t> left = numbers;
    auto table = tables.begin();
    for (Arrival& arrival : arrivals) {
      for (size_t family = 0; arrival.front && family < family_count; ++family, ++table) {
        const std::span<uint32_t> own = left.first(arrival.front->runs[family]);
        left = left.subspan(own.size());
        // Decoding goes on while the keys come. A burst of requests would only wait for room.
        const auto send_for = [keys = *table, size = key_bytes[family]](uint32_t number) {
          if (keys != nullptr) prefetch_line(keys, number * size);
        };
        arrival.table_sizes[family] = read_numbers(arrival.front->numbers, own, send_for);
        arrival.numbers[family] = own;
      }
    }
  }

  /// All of a batch's slices share one buffer.
  bool restore(std::vector<EncodedSlice>& slices) {
    size_t size = 0;
    for (const Arrival& arrival : arrivals) size += arrival.stored_size();
    read_all_numbers();
    Bytes buffer(size);
    uint8_t* at = buffer.data();
    for (Arrival& arrival : arrivals) {
      if (arrival.front) *at++ = slice_version;
      at = std::copy(arrival.bytes.begin(), arrival.bytes.end(), at);  // g++ 12 has ranges::copy go byte by byte.
      if (arrival.front && !(restore_keys<0>(arrival, at) && restore_keys<1>(arrival, at))) return false;
    }
    const SharedBytes shared(std::move(buffer));
    size_t start = 0;
    slices.reserve(arrivals.size());
    for (const Arrival& arrival : arrivals) {
      slices.push_back(
          {arrival.peer, arrival.direction, shared.share(shared.view().subspan(start, arrival.stored_size()))});
      start += arrival.stored_size();
    }
    arrivals.clear();
    return true;
  }

  template <size_t Family>
  bool restore_keys(Arrival& arrival, uint8_t*& at) {
    constexpr size_t size = key_bytes[Family];
    if (arrival.front->runs[Family] == 0) return true;
    uint8_t* const table =
        dictionary.table(arrival.peer, arrival.direction, Family, arrival.table_sizes[Family]).data();
    KeyCoder::Reader<Family> reader(coder, arrival.peer, arrival.direction);
    uint8_t* key = at;
    for (std::span<const uint32_t> left = arrival.numbers[Family]; !left.empty();) {
      const size_t known = arrival.new_keys ? arrival.new_keys->number(left.size()) : left.size();
      if (known > 0 && left[known - 1] >= most_flow_numbers) return false;
      for (const uint32_t number : left.first(known))
        std::memcpy(std::exchange(key, key + size), table + number * size, size);
      if (known == left.size()) break;
      reader.read(*arrival.new_keys, key);
      if (left[known] < most_flow_numbers) std::memcpy(table + left[known] * size, key, size);
      key += size;
      left = left.subspan(known + 1);
    }
    at = key;
    return !arrival.new_keys || !arrival.new_keys->failed();
  }

  FlowDictionary dictionary;
  KeyCoder coder;
  ListCoder lists;
  KnownAudiences audiences;
  // Scratch for one report. All of a thread's connections share it, so that it stays in the cache.
  static inline thread_local std::vector<Arrival> arrivals;
  static inline thread_local std::vector<uint32_t> numbers;
  static inline thread_local std::vector<const uint8_t*> tables;
};

WireDecoder::WireDecoder() : state_(std::make_unique<State>()) {}
WireDecoder::WireDecoder(WireDecoder&&) noexcept = default;
WireDecoder& WireDecoder::operator=(WireDecoder&&) noexcept = default;
WireDecoder::~WireDecoder() = default;

Result<Report> WireDecoder::decode(const SharedBytes& bytes) {
  ByteReader in(bytes);
  if (const auto version = in.fixed<uint8_t>(); !in.failed() && version != wire_version) {
    return fail("a report came in wire format {}, but this release reads version {}; run one release throughout",
                version, wire_version);
  }
  auto report = decode_report(in.shared());
  SOJOURN_TRY(report);
  auto* batch = std::get_if<Batch>(&*report);
  const bool is_whole = batch == nullptr ? in.rest().empty()
                                         : state_->read_arrivals(in) && state_->restore(batch->slices) &&
                                               state_->audiences.restore(batch->header.audiences);
  if (!is_whole) return fail("a report is damaged or cut short");
  SOJOURN_TRY(check_report(*report));
  return report;
}

}  // namespace sojourn::batch
