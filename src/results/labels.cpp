#include "results/labels.h"

#include <algorithm>

namespace sojourn::results {
namespace {

template <typename T>
void make_set(std::vector<T>& items) {
  std::sort(items.begin(), items.end());
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace

LabelId Labels::intern(Label label) {
  make_set(label.to);
  make_set(label.unknown_because);
  ByteWriter out;
  put(out, label);
  if (const auto found = by_encoding_.find(text_of(out.view())); found != by_encoding_.end()) return found->second;

  const auto id = static_cast<LabelId>(known_.size());
  const bool blind = std::ranges::any_of(label.unknown_because, [&](const match::Cause& cause) {
    return cause.probe == label.from && cause.reason != Reason::identical_packets;
  });
  facts_.push_back({entrance_ids_.try_emplace({label.segment, label.from}, id).first->second, blind});
  known_.push_back({std::move(label), out.take()});
  by_encoding_.emplace(text_of(known_.back().encoded), id);
  return id;
}

std::optional<LabelId> Labels::intern(ByteView encoded) {
  if (const auto found = by_encoding_.find(text_of(encoded)); found != by_encoding_.end()) return found->second;
  ByteReader in(encoded);
  Label label;
  get(in, label);
  if (in.failed() || !in.rest().empty() || static_cast<int>(label.segment) >= match::segment_count) return std::nullopt;
  return intern(std::move(label));
}

LabelId Labels::join(LabelId a, LabelId b) {
  if (a == b) return a;
  const auto [joined, is_new] = joins_.try_emplace(uint64_t{a} << 32 | b);
  if (is_new) {
    Label both = (*this)[a];
    const Label& other = (*this)[b];
    both.to.insert(both.to.end(), other.to.begin(), other.to.end());
    both.unknown_because.insert(both.unknown_because.end(), other.unknown_because.begin(), other.unknown_because.end());
    joined->second = intern(std::move(both));
  }
  return joined->second;
}

}  // namespace sojourn::results
