// What a probe knows of a direction from counting every packet, beyond the totals (docs/formats/batch.md#headcounts).
// Few verdicts read it, so a slice keeps it encoded, as Evidence::headcount.
#pragma once

#include <cstring>
#include <ranges>

#include "batch/evidence.h"
#include "batch/ties.h"
#include "batch/waymarks.h"

namespace sojourn::batch {

/// The packets of a hash that keeps recurring (packet/steady_cores.h).
struct SteadyCore {
  uint32_t core = 0;  ///< 0 stands for all that selection passed over, or that the list had no room to name.
  uint32_t packets = 0;
  bool watch_only = false;

  bool operator==(const SteadyCore&) const = default;
};

/// One of a flow's specimens (packet/specimens.h).
struct Specimen {
  uint32_t name = 0;
  uint16_t mark = 0;

  auto operator<=>(const Specimen&) const = default;
};
inline constexpr size_t specimen_bytes = sizeof(uint32_t) + sizeof(uint16_t);

/// A slice's specimens, in order of name. They follow its Headcount, and are searched where they lie.
class Specimens {
 public:
  explicit Specimens(const Evidence& evidence);
  /// `specimens` are in order of name, and are all that the slice's direction had.
  static void append(std::span<const Specimen> specimens, Evidence& evidence);

  /// False if the probe did not list them, which is not the same as a list of none.
  [[nodiscard]] bool are_listed() const { return are_listed_; }
  /// Those with the names from `first` to `last`.
  [[nodiscard]] auto named(uint32_t first, uint32_t last) const {
    const auto all = std::views::iota(size_t{0}, bytes_.size() / specimen_bytes) |
                     std::views::transform([bytes = bytes_](size_t index) { return at(bytes, index); });
    const auto before = std::ranges::lower_bound(all, first, {}, &Specimen::name) - all.begin();
    return all | std::views::drop(before) |
           std::views::take_while([last](const Specimen& one) { return one.name <= last; });
  }

 private:
  static Specimen at(ByteView bytes, size_t index) {
    Specimen one;
    std::memcpy(&one.name, &bytes[index * specimen_bytes], sizeof one.name);
    std::memcpy(&one.mark, &bytes[index * specimen_bytes + sizeof one.name], sizeof one.mark);
    return one;
  }

  ByteView bytes_;
  bool are_listed_ = false;
};

struct Headcount {
  std::vector<SteadyCore> steady;
  Bytes servers;   ///< Places, each a packet::host_place(): the senders from the lower of a packet's two ports.
  Bytes ordinals;  ///< From encode_ordinals(), or none.
  Bytes waymarks;  ///< From WaymarkPicker::encode().
  std::vector<Tie> ties;

  bool operator==(const Headcount&) const = default;
};

/// No bytes stand for an empty headcount.
[[nodiscard]] Bytes encode_headcount(const Headcount& headcount);
// Damaged bytes give nothing.
[[nodiscard]] Headcount headcount_in(const Evidence& evidence);
[[nodiscard]] std::vector<SteadyCore> steady_cores_in(const Evidence& evidence);
[[nodiscard]] std::vector<PlaceCount> servers_in(const Evidence& evidence);
[[nodiscard]] std::vector<uint16_t> ordinals_in(const Evidence& evidence);
[[nodiscard]] std::vector<Tie> ties_in(const Evidence& evidence);
/// Appends to `out`.
void read_waymarks(const Evidence& evidence, std::vector<Waymark>& out);

/// Sums the packets of each core, and names only the busiest.
[[nodiscard]] std::vector<SteadyCore> sum_steady_cores(std::vector<SteadyCore> some);

/// For a slice that gains the records of `other`, whose steady cores it then takes too.
void drop_ordinals(Evidence& evidence, const Evidence& other);
/// For a slice that is shed. Returns what is left of its headcount, which has no ordinals and no specimens.
[[nodiscard]] Bytes headcount_when_shed(const Evidence& evidence);

/// Of packet::Sample::ordinal, for all of a slice's records in order of time. There must be some.
[[nodiscard]] Bytes encode_ordinals(std::span<const uint16_t> ordinals);

}  // namespace sojourn::batch
