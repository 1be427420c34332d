// The names in a row, kept once and handled as small numbers, so that merging rows touches no strings.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "base/codec.h"
#include "match/verdict.h"

namespace sojourn::results {

struct Label {
  match::Segment segment = match::Segment::wan;
  std::string from;
  std::vector<std::string> to;                ///< In order.
  std::vector<match::Cause> unknown_because;  ///< In order.
};

using LabelId = uint32_t;

/// One thread at a time may use it. References stay valid for its life.
class Labels {
 public:
  [[nodiscard]] LabelId intern(Label label);
  /// Takes what encoded() gave. Nothing if that is damaged.
  [[nodiscard]] std::optional<LabelId> intern(ByteView encoded);
  /// The union of two labels of one entrance.
  [[nodiscard]] LabelId join(LabelId a, LabelId b);

  [[nodiscard]] const Label& operator[](LabelId id) const { return known_[id].label; }
  [[nodiscard]] ByteView encoded(LabelId id) const { return known_[id].encoded; }
  /// Equal for labels with the same segment and `from`, which can thus belong to one row.
  [[nodiscard]] uint32_t entrance(LabelId id) const { return facts_[id].entrance; }
  /// Whether `from` itself was at fault, so that packets may have gone uncounted.
  [[nodiscard]] bool is_blind(LabelId id) const { return facts_[id].blind; }

 private:
  struct Known {
    Label label;
    Bytes encoded;
  };

  struct Facts {
    uint32_t entrance = 0;
    bool blind = false;
  };

  std::deque<Known> known_;
  std::vector<Facts> facts_;
  boost::unordered_flat_map<std::string_view, LabelId, std::hash<std::string_view>> by_encoding_;
  std::map<std::pair<match::Segment, std::string>, uint32_t> entrance_ids_;
  boost::unordered_flat_map<uint64_t, LabelId> joins_;
};

}  // namespace sojourn::results
