// The names in a row, kept once and handled as small numbers, so that merging rows touches no strings.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "match/verdict.h"

namespace sojourn::results {

/// Carriers' names are numbered along with the probes'.
using ProbeNumber = uint32_t;
inline constexpr ProbeNumber no_carrier = UINT32_MAX;

struct Label {
  match::Segment segment = match::Segment::wan;
  ProbeNumber from = 0;
  boost::container::small_vector<ProbeNumber, 2> to;
  boost::container::small_vector<std::pair<Reason, ProbeNumber>, 1> unknown_because;
  ProbeNumber carrier = no_carrier;
  boost::container::small_vector<ProbeNumber, 1> other_carriers;

  bool operator==(const Label&) const = default;
};

[[nodiscard]] size_t hash_value(const Label& label);

using LabelId = uint32_t;

/// One thread at a time may use it. References stay valid for its life.
class Labels {
 public:
  [[nodiscard]] ProbeNumber number_of(std::string_view probe);
  [[nodiscard]] const std::string& probe(ProbeNumber number) const { return probes_[number]; }
  [[nodiscard]] std::string_view carrier_of(LabelId id) const {
    const ProbeNumber carrier = labels_[id].carrier;
    return carrier == no_carrier ? std::string_view() : probe(carrier);
  }

  /// Sorts the label's lists by name, and drops repeats.
  [[nodiscard]] LabelId intern(Label& label);
  /// The union of two labels of one entrance. If their carriers differ, both are among the others.
  [[nodiscard]] LabelId join(LabelId a, LabelId b) { return a == b ? a : join_different(a, b); }

  /// The labels that a sheet spells this way, or null. Both results are valid until the next keep_spelling().
  [[nodiscard]] const std::vector<LabelId>* spelt(std::string_view spelling) const;
  const std::vector<LabelId>& keep_spelling(std::string_view spelling, std::vector<LabelId> ids);

  [[nodiscard]] const Label& operator[](LabelId id) const { return labels_[id]; }
  /// Equal for labels with the same segment and `from`, which can thus belong to one row. It is `from` times the number
  /// of segments, plus the segment.
  [[nodiscard]] uint32_t entrance(LabelId id) const { return facts_[id].entrance; }
  /// Equal for labels with the same entrance and carrier.
  [[nodiscard]] uint64_t circuit(LabelId id) const { return uint64_t{facts_[id].carrier} << 32 | entrance(id); }
  /// Whether `from` itself was at fault, so that packets may have gone uncounted.
  [[nodiscard]] bool is_blind(LabelId id) const { return facts_[id].blind; }

 private:
  struct Facts {
    uint32_t entrance = 0;
    ProbeNumber carrier = no_carrier;
    bool blind = false;
  };

  struct HashText {
    using is_transparent = void;
    size_t operator()(std::string_view text) const { return std::hash<std::string_view>()(text); }
  };

  LabelId join_different(LabelId a, LabelId b);

  std::deque<std::string> probes_;
  boost::unordered_flat_map<std::string_view, ProbeNumber, std::hash<std::string_view>> numbers_;
  std::deque<Label> labels_;
  std::vector<Facts> facts_;
  boost::unordered_flat_map<Label, LabelId> ids_;
  boost::unordered_flat_map<uint64_t, LabelId> joins_;
  boost::unordered_flat_map<std::string, std::vector<LabelId>, HashText, std::equal_to<>> spellings_;
};

}  // namespace sojourn::results
