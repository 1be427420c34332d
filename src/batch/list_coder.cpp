#include "batch/list_coder.h"

#include "base/codec.h"
#include "batch/slice_layout.h"

namespace sojourn::batch {
namespace {

/// A known entry costs a bit in each list, and a new one about 20.
constexpr uint8_t most_absences = 16;
/// Beyond this, all are forgotten.
constexpr size_t most_entries = 1 << 18;
constexpr size_t entries_per_list = 16;

/// The numbers that precede the lists in a shape.
struct Lead {
  explicit Lead(BitReader& in) {
    for (uint32_t& number : numbers) number = in.number();
  }
  [[nodiscard]] bool has_lists() const { return (numbers[3] & thinned_flows_bit) != 0; }
  void write(BitWriter& out) const {
    for (const uint32_t number : numbers) out.code(number);
  }

  std::array<uint32_t, 5> numbers{};
};

void copy_rest(BitReader& in, BitWriter& out) {
  while (const auto count = static_cast<unsigned>(std::min<size_t>(in.left(), bit_window)))
    out.bits(in.bits(count), count);
}

}  // namespace

std::optional<ByteView> ListCoder::shape_with_lists(ByteView rest) {
  const ByteView shape = ByteReader(rest).sized();
  BitReader in(shape);
  return Lead(in).has_lists() ? std::optional(shape) : std::nullopt;
}

std::optional<ByteView> ListCoder::pack(Filing way, ByteView shape) {
  BitReader in(shape);
  const Lead lead(in);
  const std::array lists{read_thinned(in), read_thinned(in)};
  if (!lists[0] || !lists[1] || in.left() == 0) return std::nullopt;
  BitWriter out(memory_);
  lead.write(out);
  for (size_t index = 0; index < lists.size(); ++index) {
    const ThinnedFlows& list = *lists[index];
    out.code(list.tag_bits);
    if (list.tag_bits == 0) continue;
    Known& known = known_for(way, index, list.tag_bits);
    ThinnedFlows news{list.tag_bits};
    auto next = list.flows.begin();
    for (const Entry& entry : known) {
      for (; next != list.flows.end() && next->tag < entry.tag; ++next) news.flows.push_back(*next);
      const bool recurs = next != list.flows.end() && *next == ThinnedFlows::Flow{entry.tag, entry.shed_bits};
      out.bits(recurs ? 1 : 0, 1);
      next += recurs ? 1 : 0;
    }
    news.flows.insert(news.flows.end(), next, list.flows.end());
    write_thinned(out, news);
    remember(known, list);
  }
  copy_rest(in, out);
  return out.view();
}

std::optional<ByteView> ListCoder::unpack(Filing way, ByteView packed) {
  BitReader in(packed);
  BitWriter out(memory_);
  Lead(in).write(out);
  for (size_t index = 0; index < 2; ++index) {
    ThinnedFlows list{static_cast<uint8_t>(in.number(widest_tag))};
    if (list.tag_bits > 0) {
      Known& known = known_for(way, index, list.tag_bits);
      std::vector<ThinnedFlows::Flow>& flows = list.flows;
      flows.reserve(known.size());
      for (const Entry& entry : known) {
        if (in.bits(1) != 0) flows.push_back({entry.tag, entry.shed_bits});
      }
      const std::optional<ThinnedFlows> news = read_thinned(in);
      if (!news || (!news->flows.empty() && news->tag_bits != list.tag_bits)) return std::nullopt;
      const auto first_new = flows.insert(flows.end(), news->flows.begin(), news->flows.end());
      std::inplace_merge(flows.begin(), first_new, flows.end());
      if (std::ranges::adjacent_find(flows, {}, &ThinnedFlows::Flow::tag) != flows.end()) return std::nullopt;
      remember(known, list);
    }
    write_thinned(out, list);
  }
  if (in.failed()) return std::nullopt;
  copy_rest(in, out);
  // The shape filled its last byte, so any bits beyond that are the packed form's padding.
  return out.view().first(out.position() / 8);
}

ListCoder::Known& ListCoder::known_for(Filing way, size_t list, uint8_t tag_bits) {
  if (weight_ > most_entries) {
    known_.clear();
    weight_ = 0;
  }
  const auto [found, is_new] = known_.try_emplace({way, list, tag_bits});
  weight_ += is_new ? entries_per_list : 0;
  return found->second;
}

void ListCoder::remember(Known& known, const ThinnedFlows& listed) {
  merged_.clear();
  auto old = known.begin();
  const auto age_those_before = [&](uint64_t tag) {
    for (; old != known.end() && old->tag < tag; ++old) {
      if (++old->absences <= most_absences) merged_.push_back(*old);
    }
  };
  for (const auto [tag, shed_bits] : listed.flows) {
    age_those_before(tag);
    old += old != known.end() && old->tag == tag ? 1 : 0;
    merged_.push_back({tag, shed_bits});
  }
  age_those_before(UINT64_MAX);
  weight_ += merged_.size() - known.size();
  known = merged_;
  if (known.capacity() > 2 * known.size()) known.shrink_to_fit();
}

}  // namespace sojourn::batch
