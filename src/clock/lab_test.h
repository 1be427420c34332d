// Probes with known clocks, and packets with known delays, for scoring the solver against the truth.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "clock/solver.h"

namespace sojourn::clock {

/// Times here are microseconds of true time from the start of the second that is solved.
class Lab {
 public:
  struct Tap {
    config::SiteId site = 0;
    config::Position position = config::Position::handoff;
    config::ClockSource source = config::ClockSource::none;
    double claimed_error = 5;
    double lie = 0;  ///< By how much its source is wrong.
    double axis_error = 150'000;
    bool software_stamps = false;  ///< Up to 20 us late, and twice a second stalled for up to 2 ms.
    double step_at = 0;
    double step = 0;
    double step_for = INFINITY;  ///< It then steps back.
    bool step_noticed = false;
    double slew = 0;  ///< A fraction, by which it runs fast for `slew_for` from `step_at` on.
    double slew_for = 0;
    double stamp_error = 0;  ///< Either way, as from a NIC's clock.
    Span sees{-unbounded, unbounded};
    batch::Concord concord = batch::Concord::unknown;
    bool is_beyond_nat = false;
  };

  struct Link {
    Node from = 0;
    Node to = 0;
    double delay = 0;
    double per_second = 1000;
    double mean_queue = 300;
    double queued_share = 1;
    bool as_hop_samples = false;
    double later_by = 0;  ///< Added to the delay from `changes_at` on.
    double changes_at = 5e5;
    double changes_over = 1e-3;  ///< It is added evenly over this time.
    double changed_for = INFINITY;
    bool keeps_arrivals = false;  ///< The change moves departures instead.
  };

  struct Score {
    PairBound bound;
    double error = INFINITY;
    int packets = 0;
    int timed = 0;
    int outside_bound = 0;
    bool variation_holds = true;
    double worst_miss = 0;
    bool has_second_truth = false;  ///< Steady clocks give the same stamps, and both bounds are right for them.
  };

  static constexpr Second second = 1767225604;

  explicit Lab(uint64_t seed) : random_(seed) {}

  Node add(const Tap& tap) {
    const bool declared = tap.source == config::ClockSource::declared;
    const double offset = declared ? tap.lie : uniform(-3.6e9, 3.6e9);
    clocks_.push_back({tap, offset, declared ? 0 : uniform(-100e-6, 100e-6), declared ? 0 : uniform(-0.1e-12, 0.1e-12),
                       std::round(offset + (declared ? -tap.lie : uniform(-1, 1) * tap.axis_error)), uniform(0, 5e5)});
    const auto node = static_cast<Node>(clocks_.size() - 1);
    network_.probes.push_back({"p" + std::to_string(node),
                               node,
                               tap.site,
                               tap.position,
                               {.source = tap.source, .max_error = nanos(tap.claimed_error)}});
    return node;
  }

  void link(const Link& link) { links_.push_back(link); }
  void both_ways(Link link) {
    links_.push_back(link);
    std::swap(link.from, link.to);
    links_.push_back(link);
  }
  void declare_min_delay(Node from, Node to, double delay) { network_.min_delays.push_back({from, to, nanos(delay)}); }

  /// The window holds `slots_before` slots ahead of the second, and `slots_after` behind it.
  void run(Slot slots_before = 8, Slot slots_after = 9) {
    slots_ = {first_slot_of(second) - slots_before, first_slot_of(second + 1) + slots_after};
    for (size_t node = 0; node < clocks_.size(); ++node) make_headers(node);
    for (const Link& link : links_) send(link);
    for (size_t node = 0; node < clocks_.size(); ++node) {
      for (batch::Header& header : headers_[node]) std::ranges::sort(header.hop_samples, {}, &batch::HopSample::digest);
      probes_.push_back({&network_.probes[node]});
      for (const batch::Header& header : headers_[node]) probes_.back().headers.push_back(&header);
    }
    solve();
  }

  void solve() {
    timelines_.clear();
    for (const ProbeClock& probe : probes_) timelines_.emplace_back(probe, second);
    solution_.emplace(network_, second, timelines_, crossings_);
  }
  /// Adds a copy of the first crossing of the second that seems to arrive `early` sooner.
  void mispair(Slot early) {
    Crossing wrong =
        *std::ranges::find(crossings_, first_slot_of(second), [](const Crossing& any) { return any.sent.slot; });
    wrong.received.slot -= early;
    crossings_.push_back(wrong);
  }
  void shuffle() { std::ranges::shuffle(crossings_, random_); }
  /// Each packet's two stamps, which is all that the solver is told of it.
  [[nodiscard]] std::vector<std::pair<Us, Us>> stamps() const {
    std::vector<std::pair<Us, Us>> all;
    all.reserve(crossings_.size());
    for (const Crossing& one : crossings_)
      all.emplace_back(timelines_[one.from].reading(one.sent), timelines_[one.to].reading(one.received));
    return all;
  }
  [[nodiscard]] const Solution& solution() const { return *solution_; }

  [[nodiscard]] Score score(Node from, Node to) const {
    Score score = score_against(from, to, &Packet::delay);
    if (score.outside_bound == 0 && score.variation_holds) return score;
    // The steady clocks may read what the true ones did at any one moment.
    for (double moment = -3e6; moment <= 4e6 && !score.has_second_truth; moment += 25'000) {
      const auto delay_if_steady = [&](const Packet& packet) {
        const auto moved = [&](Node node, double time) {
          return clocks_[node].moved(time) - clocks_[node].moved(moment);
        };
        return packet.delay + moved(packet.crossing.to, packet.left + packet.delay) -
               moved(packet.crossing.from, packet.left);
      };
      const double shift = least_shift_of_a_free_site(delay_if_steady);
      const auto delay_if_shifted = [&](const Packet& packet) {
        return delay_if_steady(packet) + shift * leaves_first_site(packet);
      };
      if (std::ranges::any_of(packets_, [&](const Packet& packet) { return delay_if_shifted(packet) < 0; })) continue;
      const Score other = score_against(from, to, delay_if_shifted);
      score.has_second_truth = other.outside_bound == 0 && other.variation_holds;
    }
    return score;
  }

  double uniform(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }

 private:
  struct Clock {
    Tap tap;
    double offset, skew, bend;
    double axis_offset;  ///< Its batches begin at this reading, and at every 250 ms from there.
    double stall_phase;

    [[nodiscard]] double reading(double time) const {
      return time + offset + skew * time + bend * time * time + moved(time);
    }
    /// By its step and its slew.
    [[nodiscard]] double moved(double time) const {
      return (time >= tap.step_at && time < tap.step_at + tap.step_for ? tap.step : 0) +
             tap.slew * std::clamp(time - tap.step_at, 0.0, tap.slew_for);
    }
    [[nodiscard]] double time_of(double value) const {
      double time = value - offset;
      for (int i = 0; i < 4; ++i) time += value - reading(time);
      return time;
    }
  };

  struct Packet {
    Crossing crossing;
    double delay = 0;
    double left = 0;
  };

  struct Sighting {
    Stamp stamp;
    bool stalled = false;
  };

  static Nanos nanos(double time) { return Nanos(std::llround(time * 1e3)); }

  /// 1 if the packet leaves site 0, -1 if it comes to it, and otherwise 0.
  [[nodiscard]] int leaves_first_site(const Packet& packet) const {
    const auto is_there = [&](Node node) { return clocks_[node].tap.site == 0 ? 1 : 0; };
    return is_there(packet.crossing.from) - is_there(packet.crossing.to);
  }

  /// If site 0 has no source, setting all its clocks alike changes no stamp, and moves delay from one direction of its
  /// WAN to the other. This is the least that leaves no delay negative, if any does.
  [[nodiscard]] double least_shift_of_a_free_site(const std::function<double(const Packet&)>& delay) const {
    const auto has_source = [](const Clock& clock) {
      return clock.tap.site == 0 && clock.tap.source != config::ClockSource::none;
    };
    if (std::ranges::any_of(clocks_, has_source)) return 0;
    double outward = 0;
    double inward = 0;
    for (const Packet& packet : packets_) {
      if (leaves_first_site(packet) > 0) outward = std::max(outward, -delay(packet));
      if (leaves_first_site(packet) < 0) inward = std::max(inward, -delay(packet));
    }
    return outward - inward;
  }

  [[nodiscard]] Score score_against(Node from, Node to, const std::function<double(const Packet&)>& truth) const {
    Score score{.bound = solution_->bound(from, to)};
    if (score.bound.delay_error) score.error = static_cast<double>(score.bound.delay_error->count()) / 1e3;
    double least_miss = INFINITY;
    double most_miss = -INFINITY;
    for (const Packet& packet : packets_) {
      if (packet.crossing.from != from || packet.crossing.to != to || second_of(packet.crossing.sent.slot) != second)
        continue;
      ++score.packets;
      const std::optional<int32_t> delay = solution_->delay_us(packet.crossing);
      if (!delay) continue;
      ++score.timed;
      const double miss = *delay - truth(packet);
      score.outside_bound += std::abs(miss) > score.error ? 1 : 0;
      score.worst_miss = std::max(score.worst_miss, std::abs(miss));
      least_miss = std::min(least_miss, miss);
      most_miss = std::max(most_miss, miss);
    }
    score.variation_holds = (most_miss - least_miss) * 1e3 <= static_cast<double>(score.bound.variation_error.count());
    return score;
  }

  void make_headers(size_t node) {
    const Clock& clock = clocks_[node];
    std::vector<batch::Header>& headers = headers_.emplace_back();
    for (Slot slot = slots_.begin; slot < slots_.end; ++slot) {
      const double start = clock.axis_offset + 250'000.0 * static_cast<double>(slot - first_slot_of(second));
      batch::ClockEvidence evidence{.start = start_of(first_slot_of(second)) + nanos(start),
                                    .axis_error = nanos(clock.tap.axis_error)};
      const double lateness = clock.tap.software_stamps ? 20 : 0;
      evidence.stamp_lateness = nanos(lateness);
      evidence.concord = clock.tap.concord;
      evidence.stamp_error = nanos(clock.tap.stamp_error);
      if (clock.tap.step_noticed) {
        const double before = clock.reading(clock.tap.step_at - 1);
        const double after = clock.reading(clock.tap.step_at);
        evidence.epoch = start > std::max(before, after) ? 1 : 0;
        evidence.timed = evidence.epoch == 1 || start + 250'000 < std::min(before, after);
      }
      const auto offset_at = [&](double value) {
        return nanos(clock.time_of(value) - value + clock.tap.lie - lateness / 2);
      };
      if (clock.tap.source == config::ClockSource::declared) {
        evidence.anchor = {.error = nanos(clock.tap.claimed_error)};
      } else if (clock.tap.source != config::ClockSource::none) {
        evidence.anchor = {offset_at(start), offset_at(start + 250'000), nanos(clock.tap.claimed_error + lateness / 2)};
      }
      if (evidence.anchor) evidence.anchor->error += evidence.stamp_error;
      headers.push_back({.slot = slot, .clock = evidence});
    }
  }

  std::optional<Sighting> see(Node node, double time) {
    const Clock& clock = clocks_[node];
    if (time < clock.tap.sees.low || time > clock.tap.sees.high) return std::nullopt;
    double stall = 0;
    if (clock.tap.software_stamps) {
      const double into_stall = std::fmod(time + 1e8 - clock.stall_phase, 500'000);
      stall = std::max(0.0, 2000 - into_stall);
      time += stall + uniform(0, 20);
    }
    if (clock.tap.source == config::ClockSource::declared) time += uniform(-1, 1) * clock.tap.claimed_error;
    if (clock.tap.stamp_error > 0) time += uniform(-1, 1) * clock.tap.stamp_error;
    const auto since = static_cast<int64_t>(std::floor(clock.reading(time) - clock.axis_offset));
    const Slot slot = slot_at(Micros(since));
    if (!slots_.contains(first_slot_of(second) + slot)) return std::nullopt;
    return Sighting{{first_slot_of(second) + slot, static_cast<uint32_t>(since - slot * 250'000)}, stall > 0};
  }

  void send(const Link& link) {
    const auto exponential = [&](double mean) { return -mean * std::log(uniform(1e-12, 1)); };
    const double end = 250'000.0 * static_cast<double>(slots_.end - first_slot_of(second)) + 5e5;
    double time = 250'000.0 * static_cast<double>(slots_.begin - first_slot_of(second)) - 5e5;
    while ((time += exponential(1e6 / link.per_second)) < end) {
      const double changed = time - link.changes_at < link.changed_for ? time - link.changes_at : 0;
      const double added = link.later_by * std::clamp(changed / link.changes_over, 0.0, 1.0);
      const double left = link.keeps_arrivals ? time - added : time;
      const double delay = link.delay + added + (uniform(0, 1) < link.queued_share ? exponential(link.mean_queue) : 0);
      const auto sent = see(link.from, left);
      const auto received = see(link.to, left + delay);
      if (!sent || !received) continue;
      const Crossing crossing{link.from, link.to, sent->stamp, received->stamp};
      if (link.as_hop_samples) {
        add_hop_sample(crossing);
        continue;
      }
      crossings_.push_back(crossing);
      // No bound claims to cover a packet that was itself stamped during a stall.
      if (!sent->stalled && !received->stalled) packets_.push_back({crossing, delay, left});
    }
  }

  void add_hop_sample(const Crossing& crossing) {
    const uint64_t digest = random_();
    const auto direction = clocks_[crossing.from].tap.position == config::Position::edge ? batch::Direction::outbound
                                                                                         : batch::Direction::inbound;
    for (const auto& [node, stamp] :
         {std::pair(crossing.from, crossing.sent), std::pair(crossing.to, crossing.received)}) {
      const uint64_t seen_as = clocks_[node].tap.is_beyond_nat ? digest ^ 0x2abcd : digest;
      headers_[node][stamp.slot - slots_.begin].hop_samples.push_back({seen_as, stamp.offset_us, direction});
    }
  }

  std::mt19937_64 random_;
  config::Network network_;
  std::vector<Clock> clocks_;
  std::vector<Link> links_;
  SlotRange slots_;
  std::vector<std::vector<batch::Header>> headers_;
  std::vector<ProbeClock> probes_;
  std::vector<Crossing> crossings_;
  std::vector<Packet> packets_;
  std::vector<Timeline> timelines_;
  std::optional<Solution> solution_;
};

}  // namespace sojourn::clock
