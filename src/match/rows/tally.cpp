#include "match/rows/tally.h"

#include <algorithm>

namespace sojourn::match {
namespace {

/// Everything that a row's circumstances follow from.
struct Situation {
  NodeSet to = 0;
  NodeSet timed_to = 0;
  uint32_t causes = 0;  // A bit for each of the entry's causes.
  uint32_t one_in_log2 = 0;

  bool operator==(const Situation&) const = default;
};

struct RowSum {
  Counts counts;
  Situation situation;
  uint32_t timed = 0;
  uint32_t next_delay = 0;
};

void add_up(uint32_t& sum, uint32_t count) {
  constexpr uint32_t most = UINT32_MAX / 4;  // So that forged counts cannot overflow their total.
  sum = std::min(sum + count, most);
}

class Tallier {
 public:
  Tallier(const Window& window, Node from, const Followed& followed, const Timing& timing, FlowIndex& flows)
      : window_(window),
        from_(from),
        followed_(followed),
        timing_(timing),
        flows_(flows),
        base_one_in_log2_(window.one_in_log2(from)) {}

  Entry run(std::span<const Blindness> blind, std::string& clock_blame) {
    for (const Blindness& span : blind) {
      if ((span.nodes & only(from_)) != 0) blind_causes_ |= cause_bit(span.reason, only(from_));
    }
    count_plain_packets();
    for (const Packet& packet : followed_.packets) {
      if (packet.sent->node == from_) count(packet);
    }
    path_.situation.one_in_log2 = base_one_in_log2_ + followed_.shedding.base_bits;
    for_each_node(path_.situation.timed_to, [&](Node to) {
      if (clock_blame.empty()) clock_blame = timing_.bound(from_, to).blame;
    });
    drop_incomparable_delays();
    lay_out_delays();

    entry_.from = window_.route.taps[from_].probe->name;
    fill(entry_.path, path_, 0);
    const std::vector<uint32_t> flows = flows_with_rows();
    entry_.flows.resize(flows.size());
    for (size_t index = 0; index < flows.size(); ++index) fill(entry_.flows[index], rows_[flows[index]], flows[index]);
    return std::move(entry_);
  }

 private:
  static constexpr uint32_t no_flow = UINT32_MAX;

  struct Timed {
    int32_t delay_us;
    uint32_t flow;
    Node to;
    bool in_path;
  };

  void count_plain_packets() {
    timed_.reserve(followed_.plain.size() + followed_.packets.size());
    size_t begin = 0;
    for (const size_t end : followed_.plain_run_ends) {
      const auto run = std::span(followed_.plain).first(end).subspan(std::exchange(begin, end));
      if (run.front().sent.node != from_) continue;
      const size_t first = timed_.size();
      timed_.resize(first + run.size());
      Timed* next = &timed_[first];
      for (const PlainPacket& packet : run) (next++)->flow = flows_.number(packet.flow, packet.sent.dscp);
      rows_.resize(flows_.size());
      count_plain_run(run, first);
    }
  }

  /// Their places in timed_ start at `first`, and hold their flows.
  void count_plain_run(std::span<const PlainPacket> run, size_t first) {
    const auto one_in_log2 = static_cast<uint8_t>(base_one_in_log2_ + followed_.shedding.base_bits);
    RowSum* const rows = rows_.data();
    const Timed* place = &timed_[first];
    Timed* next = &timed_[first];
    RowSum path = path_;
    for (const PlainPacket& packet : run) {
      const Sighting sent = packet.sent;
      const Sighting arrival = packet.arrival;
      const Node to = arrival.node;
      if (stopwatches_[to] == nullptr) stopwatches_[to] = &timing_.stopwatch(from_, to);
      const auto delay_us = stopwatches_[to]->delay_us(stamp_of(sent), stamp_of(arrival));
      const uint32_t flow = (place++)->flow;
      const auto count = [&](RowSum& row) {
        ++row.counts.delivered;
        row.counts.duplicates += sent.copies + arrival.copies;
        row.situation.to |= only(to);
        if (delay_us) row.situation.timed_to |= only(to);
      };
      count(path);
      count(rows[flow]);
      rows[flow].situation.one_in_log2 = one_in_log2;
      if (delay_us) *next++ = {*delay_us, flow, to, true};
    }
    path_ = path;
    timed_.resize(next - timed_.data());
  }

  void count(const Packet& packet) {
    const Sighting& sent = *packet.sent;
    const bool watched = sent.one_in_log2 < base_one_in_log2_;
    const uint8_t shed_bits = watched ? followed_.shedding.watch_bits : followed_.shedding.base_bits;
    uint32_t flow = no_flow;
    if (packet.group->leading_zeros >= shed_bits) {
      flow = flows_.number(packet.group->flow, sent.dscp);
      if (flow >= rows_.size()) rows_.resize(flows_.size());
      Situation& situation = rows_[flow].situation;
      situation.one_in_log2 = std::max<uint32_t>(situation.one_in_log2, sent.one_in_log2 + shed_bits);
      count(packet, rows_[flow]);
    }
    if (!sent.watch_only) count(packet, path_);
    if (packet.fate == Fate::delivered && packet.delay_us) {
      timed_.push_back({*packet.delay_us, flow, static_cast<Node>(packet.arrival->node), !sent.watch_only});
    }
  }

  void count(const Packet& packet, RowSum& row) {
    add_up(row.counts.duplicates, packet.duplicates);
    if (packet.fate == Fate::delivered) {
      ++row.counts.delivered;
      row.situation.to |= packet.to;
      if (packet.delay_us) row.situation.timed_to |= only(packet.arrival->node);
    } else if (packet.fate == Fate::lost) {
      ++row.counts.lost;
    } else if (packet.fate == Fate::unknown) {
      add_up(row.counts.unknown, packet.count);
      row.situation.causes |= cause_bit(packet.reason, packet.blamed);
    } else {
      add_up(row.counts.pending, packet.count);
    }
  }

  uint32_t cause_bit(Reason reason, NodeSet nodes) {
    auto known = std::ranges::find(causes_, std::pair(reason, nodes));
    if (known == causes_.end()) known = causes_.size() < 32 ? causes_.emplace(known, reason, nodes) : known - 1;
    return 1U << (known - causes_.begin());
  }

  /// Delays to a probe whose clock has no finite bound cannot share a row with delays to any other probe.
  void drop_incomparable_delays() {
    NodeSet all = path_.situation.timed_to;
    for (const Packet& packet : followed_.packets)
      all |= packet.sent->node == from_ && packet.delay_us ? only(packet.arrival->node) : 0;
    NodeSet bounded = 0;
    for_each_node(all, [&](Node to) { bounded |= timing_.bound(from_, to).delay_error ? only(to) : 0; });
    if (bounded == all) return;
    const auto narrow = [&](NodeSet& to) { to = (to & bounded) != 0 ? to & bounded : to & -to; };
    narrow(path_.situation.timed_to);
    for (RowSum& row : rows_) narrow(row.situation.timed_to);
    for (Timed& timed : timed_) {
      timed.in_path &= (path_.situation.timed_to & only(timed.to)) != 0;
      if (timed.flow != no_flow && (rows_[timed.flow].situation.timed_to & only(timed.to)) == 0) timed.flow = no_flow;
    }
  }

  /// Each flow's delays lie together. The path's are those same ones, unless it has other packets than its flows.
  void lay_out_delays() {
    bool shared = true;
    for (const Timed& timed : timed_) {
      if (timed.flow != no_flow) ++rows_[timed.flow].timed;
      if (timed.in_path) ++path_.timed;
      shared &= timed.in_path == (timed.flow != no_flow);
    }
    uint32_t size = 0;
    for (RowSum& row : rows_) row.next_delay = std::exchange(size, size + row.timed);
    path_.next_delay = size;
    entry_.delays_us.resize(size + (shared ? 0 : path_.timed));
    for (const Timed& timed : timed_) {
      if (timed.flow != no_flow) entry_.delays_us[rows_[timed.flow].next_delay++] = timed.delay_us;
      if (timed.in_path && !shared) entry_.delays_us[path_.next_delay++] = timed.delay_us;
    }
  }

  /// Without a branch, since about half of the verdict's flows entered at another probe.
  [[nodiscard]] std::vector<uint32_t> flows_with_rows() const {
    std::vector<uint32_t> flows(rows_.size());
    size_t count = 0;
    for (uint32_t flow = 0; flow < rows_.size(); ++flow) {
      flows[count] = flow;
      count += rows_[flow].counts.sent() > 0 ? 1 : 0;
    }
    flows.resize(count);
    return flows;
  }

  void fill(Tally& tally, const RowSum& row, uint32_t flow) {
    const auto index = static_cast<uint32_t>(std::ranges::find(situations_, row.situation) - situations_.begin());
    if (index == situations_.size()) {
      situations_.push_back(row.situation);
      entry_.circumstances.push_back(circumstances_of(row.situation));
    }
    tally = {flow, index, row.counts, row.next_delay - row.timed, row.timed};
  }

  [[nodiscard]] Circumstances circumstances_of(const Situation& situation) const {
    const auto name_of = [&](Node node) { return window_.route.taps[node].probe->name; };
    Circumstances circumstances{.one_in = 1U << std::min<int>(situation.one_in_log2, batch::most_one_in_log2)};
    for_each_node(situation.to, [&](Node to) { circumstances.to.push_back(name_of(to)); });

    if (situation.timed_to != 0) circumstances.basis = batch::Basis::anchor;
    for_each_node(situation.timed_to, [&](Node to) {
      const clock::PairBound& bound = timing_.bound(from_, to);
      circumstances.delay_error = std::max(circumstances.delay_error, bound.delay_error);
      circumstances.variation_error = std::max(circumstances.variation_error, bound.variation_error);
      circumstances.basis = std::max(circumstances.basis, bound.basis);
    });
    // The fastest packet may have left by another probe, so the offset between two clocks no longer cancels.
    if (std::popcount(situation.timed_to) > 1) circumstances.variation_error = 2 * *circumstances.delay_error;

    std::vector<Cause>& causes = circumstances.unknown_because;
    for (size_t index = 0; index < causes_.size(); ++index) {
      if (((situation.causes | blind_causes_) >> index & 1) == 0) continue;
      for_each_node(causes_[index].second, [&](Node node) { causes.push_back({causes_[index].first, name_of(node)}); });
    }
    std::ranges::sort(causes);
    causes.erase(std::unique(causes.begin(), causes.end()), causes.end());
    return circumstances;
  }

  const Window& window_;
  Node from_;
  const Followed& followed_;
  const Timing& timing_;
  FlowIndex& flows_;
  int base_one_in_log2_;
  std::vector<std::pair<Reason, NodeSet>> causes_;
  uint32_t blind_causes_ = 0;
  std::array<const clock::Stopwatch*, node_count> stopwatches_{};
  RowSum path_;
  std::vector<RowSum> rows_;  // By flow number.
  std::vector<Timed> timed_;
  std::vector<Situation> situations_;
  Entry entry_;
};

}  // namespace

Entry tally_entry(const Window& window, Node from, const Followed& followed, const Timing& timing,
                  std::span<const Blindness> blind, FlowIndex& flows, std::string& clock_blame) {
  flows.begin();
  Entry entry = Tallier(window, from, followed, timing, flows).run(blind, clock_blame);
  flows.end();
  return entry;
}

}  // namespace sojourn::match
