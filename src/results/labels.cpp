#include "results/labels.h"

#include <algorithm>
#include <utility>

namespace sojourn::results {
namespace {

void make_set(auto& items, const auto& key_of) {
  if (items.size() < 2) return;
  std::sort(items.begin(), items.end(), [&](const auto& a, const auto& b) { return key_of(a) < key_of(b); });
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

uint32_t entrance_of(const Label& label) {
  return label.from * match::segment_count + static_cast<uint32_t>(label.segment);
}

}  // namespace

size_t hash_value(const Label& label) {
  // The table mixes the bits itself.
  constexpr size_t radix = 0x100003;
  size_t hash = entrance_of(label);
  for (const ProbeNumber probe : label.to) hash = hash * radix + probe + 1;
  for (const auto& [reason, probe] : label.unknown_because)
    hash = (hash * radix + probe) * radix + static_cast<size_t>(reason);
  for (const ProbeNumber carrier : label.other_carriers) hash = hash * radix + carrier + 1;
  return hash * radix + label.carrier;
}

ProbeNumber Labels::number_of(std::string_view probe) {
  if (const auto found = numbers_.find(probe); found != numbers_.end()) return found->second;
  const auto number = static_cast<ProbeNumber>(probes_.size());
  numbers_.emplace(probes_.emplace_back(probe), number);
  return number;
}

LabelId Labels::intern(Label& label) {
  // Only sorted labels are kept, so one that is found needs no sorting.
  if (const auto found = ids_.find(label); found != ids_.end()) return found->second;
  const auto name_of = [&](ProbeNumber number) { return std::string_view(probe(number)); };
  make_set(label.to, name_of);
  make_set(label.other_carriers, name_of);
  make_set(label.unknown_because,
           [&](const auto& cause) { return std::pair(cause.first, std::string_view(probe(cause.second))); });
  const auto [found, is_new] = ids_.try_emplace(label, static_cast<LabelId>(labels_.size()));
  if (is_new) {
    const bool blind = std::ranges::any_of(label.unknown_because, [&](const auto& cause) {
      // These two name a probe that saw everything, and leave what it saw among the repeats.
      return cause.second == label.from && cause.first != Reason::identical_packets &&
             cause.first != Reason::way_unknown;
    });
    labels_.push_back(label);
    facts_.push_back({entrance_of(label), label.carrier, blind});
  }
  return found->second;
}

const std::vector<LabelId>* Labels::spelt(std::string_view spelling) const {
  const auto found = spellings_.find(spelling);
  return found == spellings_.end() ? nullptr : &found->second;
}

const std::vector<LabelId>& Labels::keep_spelling(std::string_view spelling, std::vector<LabelId> ids) {
  constexpr size_t most_spellings = 20'000;
  if (spellings_.size() >= most_spellings) spellings_.clear();
  return spellings_.try_emplace(std::string(spelling), std::move(ids)).first->second;
}

LabelId Labels::join_different(LabelId a, LabelId b) {
  const auto [joined, is_new] = joins_.try_emplace(uint64_t{a} << 32 | b);
  if (is_new) {
    Label both = labels_[a];
    for (const ProbeNumber probe : labels_[b].to) both.to.push_back(probe);
    for (const auto& cause : labels_[b].unknown_because) both.unknown_because.push_back(cause);
    for (const ProbeNumber carrier : labels_[b].other_carriers) both.other_carriers.push_back(carrier);
    if (both.carrier != labels_[b].carrier) {
      for (const ProbeNumber carrier : {std::exchange(both.carrier, no_carrier), labels_[b].carrier}) {
        if (carrier != no_carrier) both.other_carriers.push_back(carrier);
      }
    }
    joined->second = intern(both);
  }
  return joined->second;
}

}  // namespace sojourn::results
