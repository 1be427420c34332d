#include "match/fate/loss/cover.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "match/circuits.h"
#include "match/fate/loss/answered.h"
#include "match/fate/loss/edited.h"
#include "match/fate/loss/expired.h"
#include "match/fate/loss/left_group.h"
#include "match/fate/loss/outside.h"
#include "match/fate/loss/proxied.h"
#include "match/fate/loss/whose_tunnel.h"
#include "match/notices/contradictions.h"

namespace sojourn::match {
namespace {

/// Where few packets have an alibi, the odds of ordinary loss start from one in so many.
constexpr size_t presumed_matches = 16;

/// Packets over time. Those that were only counted stand in the middle of their slot.
class Volume {
 public:
  Volume() = default;
  Volume(const Series& counts, SlotRange slots, double scale = 1) : blur(slot_time / 2) {
    for (Slot slot = slots.begin; slot < slots.end; ++slot)
      add(time_of(slot) + blur, scale * static_cast<double>(counts[slot]));
  }

  /// In order of time.
  void add(Time at, double packets) {
    times_.push_back(at);
    sums_.push_back(total() + packets);
  }
  [[nodiscard]] double total() const { return sums_.back(); }
  /// How many packets each one that was seen stands for.
  [[nodiscard]] double grain() const { return blur > 0 ? 1 : total() / static_cast<double>(times_.size()); }
  [[nodiscard]] double within(Time from, Time to) const { return std::max(before(to) - before(from), 0.0); }
  [[nodiscard]] double most_in_a_second_beside(Time at) const {
    return std::max(within(at - one_second, at + 1), within(at, at + one_second));
  }

  Time blur = 0;
  Series unsampled;         ///< Frames that show when it came, though they are in no sum.
  bool is_near = false;     ///< Its times are those of the near stage, so it is due as its packets leave.
  bool is_outside = false;  ///< Only its numbers say that it is the lane's tunnel.
  std::optional<boost::unordered_flat_set<const Trail*>> flows;  ///< The only ones that it could hold.

 private:
  [[nodiscard]] double before(Time time) const {
    return sums_[std::ranges::lower_bound(times_, time) - times_.begin()];
  }

  std::vector<Time> times_;
  std::vector<double> sums_{0};
};

/// A lane's tunnel has the sites' own addresses, or is shown to be the lane's (whose_tunnel.h).
enum class Kind : uint8_t { lane_tunnel, strangers, likely_tunnel, new_tunnel, old_tunnel, visitors };

/// Sets one kind of cover against the missing packets.
class Weighing {
 public:
  Weighing(const Window& window, const PacketBalance& balance, std::span<Suspect> suspects, Kind kind,
           const Volume& cover)
      : window_(window), balance_(balance), suspects_(suspects), kind_(kind), cover_(cover) {
    for (const Suspect& one : suspects_) missing_.add(one.at, balance_.weight_of(one));
    find_high_spell();
    find_taken_flows();
    give_alibis();
    find_outages();
  }

  /// Those that the cover may have held.
  [[nodiscard]] std::vector<Suspect*> covered() const {
    Sum open;
    Sum others;
    Sum open_in_outage;
    for (const Suspect& one : suspects_) {
      if (one.in_outage && is_open(one)) open_in_outage.add(balance_.weight_of(one));
      if (!one.in_outage) (is_open(one) ? open : others).add(balance_.weight_of(one));
    }
    const double spare = cover_.total() - open.packets;
    // What is left over shows that it takes packets of any flow, as a balancer over two ways does.
    const bool takes_any = kind_ <= Kind::strangers && cover_.blur == 0 &&
                           spare >= 2 * noise_in(cover_.total()) + more_than_strays * cover_.grain() &&
                           std::abs(spare - others.packets) <= 2 * noise_in(spare) + spare / like_numbers;
    // In an outage any few frames pass for the lane's tunnel, since it lacks a packet for each.
    const bool are_strays = (cover_.blur > 0 || balance_.matched() == 0) && cover_.total() < more_than_strays &&
                            open_in_outage.count > 0 && !could_hold(cover_.total(), open_in_outage);
    // Repeats are in no sum, and may be all that the lane's tunnel took.
    const bool is_enough =
        open.count == 0 ? kind_ == Kind::lane_tunnel && !are_strays : could_hold(cover_.total(), open);
    if (!takes_any && !is_enough) return held_apart();

    // Ordinary loss takes the packets that nothing speaks for no more often than the others.
    const size_t exposed = exposed_matches();
    const double odds = static_cast<double>(std::min(others.count - stopped_, others_in_short_runs()) + 1) /
                        static_cast<double>(balance_.matched() - exposed + presumed_matches);
    const bool is_at_work = takes_any || is_shown_by(open, odds * static_cast<double>(exposed + flow_ends_ + 1));
    const auto hosts = Trails(balance_, by_host);
    boost::unordered_flat_map<const Account*, size_t> open_by_flow;
    boost::unordered_flat_map<uint64_t, size_t> open_by_host;
    for (const Suspect& one : suspects_) {
      if (one.in_outage || one.is_unlisted || !is_open(one)) continue;
      ++open_by_flow[one.account];
      ++open_by_host[one.account->host()];
    }
    // A VPN gets no credit for the packets that strangers account for.
    const bool is_needed = cover_.blur == 0 || 2 * balance_.strangers().size() < open.count;
    const bool had_many = is_needed && open_by_flow.size() >= more_than_strays;
    // Of a flow that never crosses, or of its host if that does not either.
    const auto run_of = [&](const Account& flow) -> size_t {
      if (!flow.trail.matched.empty()) return 0;
      return hosts.of(flow).matched.empty() ? open_by_host[flow.host()] : open_by_flow[&flow];
    };
    const auto is_singled_out = [&](size_t run) {
      return is_beyond_chance(run, 2 * std::max(odds, least_odds),
                              1e-3 / static_cast<double>(balance_.accounts().size()));
    };
    const auto has_weak_alibi = [&](const Suspect& one) {
      return takes_any && !one.in_outage && !spares(one.account->trail) && came_in_time(one.at);
    };
    std::vector<Suspect*> covered;
    for (Suspect& one : suspects_) {
      const size_t run = run_of(*one.account);
      // Where nothing crosses, every flow may seem to be one that the lane's tunnel had.
      if (one.outnumbers_cover && are_strays && cover_.blur == 0 && balance_.matched() == 0) continue;
      // In an outage that it is too thin to hold, it keeps only the flows that it had, or short ones if it had many.
      if (one.outnumbers_cover && (run == 0 || !is_needed) && (!had_many || !one.account->trail.matched.empty()))
        continue;
      // A slower tunnel meets an outage at another time than the other flows do.
      const bool outlasts = one.alibi == Alibi::outage && run > 1 && came_in_time(one.at);
      if ((is_open(one) || has_weak_alibi(one) || outlasts) && (is_at_work || is_singled_out(run)))
        covered.push_back(&one);
    }
    return covered;
  }

  /// All but the runs of flows that were gone while no cover came too, or are too busy for it, while the rest of the
  /// lane crossed.
  [[nodiscard]] std::vector<Suspect> without_flows_gone_anyway() const {
    const auto run_of = [](const Suspect& one) {
      return std::pair(one.account, one.account->trail.matched_before(one.at));
    };
    const auto is_gone = [](const Suspect& one) {
      return !one.account->trail.matched_before(one.at) || !one.account->trail.matched_after(one.at);
    };
    boost::unordered_flat_map<std::pair<const Account*, bool>, size_t> uncovered;
    boost::unordered_flat_map<const Account*, double> absent;
    for (const Suspect& one : suspects_) {
      if (one.is_unlisted || !is_gone(one) || balance_.gap_around(one.at) >= slot_time) continue;
      if (one.account->trail.matched.empty()) absent[one.account] += balance_.weight_of(one);
      if (!came_in_time(one.at) || absent[one.account] > 2 * cover_.total()) ++uncovered[run_of(one)];
    }
    std::vector<Suspect> rest;
    std::ranges::copy_if(suspects_, std::back_inserter(rest), [&](const Suspect& one) {
      const auto run = uncovered.find(run_of(one));
      return run == uncovered.end() || run->second < long_run || !is_gone(one);
    });
    return rest;
  }

 private:
  /// Of some missing packets: how many the balance has, and how many they stand for.
  struct Sum {
    size_t count = 0;
    double packets = 0;

    void add(double weight) { *this = {count + (weight > 0 ? 1 : 0), packets + weight}; }
  };

  /// The standard deviation of the difference between two such amounts of cover.
  [[nodiscard]] double noise_in(double packets) const { return std::sqrt(2 * packets * cover_.grain()); }

  /// Beside it there is real loss too. And a few samples may stand for no more than themselves.
  [[nodiscard]] bool could_hold(double frames, Sum missing) const {
    const auto count = static_cast<double>(missing.count);
    return most_lost_for_each_ * frames >= std::max(count, missing.packets * (1 - more_than_strays / count));
  }

  /// The lane's own outside tunnel may be too thin for a burst of loss, and still hold what went missing apart from it.
  [[nodiscard]] std::vector<Suspect*> held_apart() const {
    std::vector<Suspect*> held;
    if (kind_ != Kind::lane_tunnel || cover_.blur == 0) return held;
    for (Suspect& one : suspects_) {
      const Time from = one.at - one_second / 2;
      const double frames = cover_.within(from + delay_, from + delay_ + one_second);
      if (!one.in_outage && is_open(one) && most_lost_for_each_ * frames >= missing_.within(from, from + one_second))
        held.push_back(&one);
    }
    return held;
  }

  /// Without those whose packets may have left while the near stage was blind.
  [[nodiscard]] double accountable_frames() const {
    double frames = 0;
    for (Slot slot = balance_.slots().begin; slot < balance_.slots().end; ++slot) {
      if (!balance_.was_blind(time_of(slot) - delay_, time_of(slot + 1) - delay_))
        frames += cover_.within(time_of(slot), time_of(slot + 1));
    }
    return frames;
  }

  /// An outside tunnel passed for the lane's because packets are missing for its frames. But those with an alibi are
  /// not in it, so if the rest are far too few, it is as likely a third site's.
  [[nodiscard]] bool is_the_lanes_own(Sum open) const {
    if (kind_ != Kind::lane_tunnel && kind_ != Kind::likely_tunnel) return false;
    for (const Unmatched& one : balance_.missing_repeats()) open.add(balance_.weight_of(one));
    // Its first frames prove nothing either way, since their packets may have left before the balance's slots.
    const double later = cover_.within(time_of(balance_.slots().begin) + delay_ + one_second, window_.end());
    const auto lacks_alibi = [](const Suspect& one) { return one.alibi == Alibi::none; };
    const bool later_ones_fit =
        later > 0 && later <= balance_.frames_for_each() * open.packets && std::ranges::all_of(suspects_, lacks_alibi);
    return !cover_.is_outside || later_ones_fit ||
           accountable_frames() <= like_numbers * balance_.frames_for_each() * (open.packets + balance_.weight_of({}));
  }

  /// Most sites have a VPN or other lanes' tunnels, and any lane has strays. So those count only if ordinary loss would
  /// not do, which takes less if they are new and about as many as the missing packets.
  [[nodiscard]] bool is_shown_by(Sum open, double expected) const {
    if (balance_.matched() == 0 || is_the_lanes_own(open)) return true;
    const bool are_alike = open.packets <= 2 * cover_.total() && cover_.total() <= like_numbers * open.packets;
    if (are_alike && kind_ == Kind::strangers && open.count >= long_run) return true;
    if (kind_ >= Kind::new_tunnel) open.count -= open_in_bursts();
    if (cover_.blur > 0 && cover_.total() <= like_numbers * open.packets &&
        luck_of_timing() < (kind_ <= Kind::new_tunnel ? 0.1 : 1e-2))
      return true;
    // Twice the mean, since the odds are an estimate and loss comes in bursts.
    return is_beyond_chance(open.count, 2 * std::max(expected, least_odds),
                            are_alike && kind_ <= Kind::new_tunnel ? 0.2 : 1e-2);
  }

  /// A long run with no match in it is an outage, though cover that comes just after it keeps it from being marked so.
  /// Taken whole for ordinary loss, it would explain away all that the cover holds.
  [[nodiscard]] size_t others_in_short_runs() const {
    const std::vector<Time>& matches = balance_.all_matches();
    boost::unordered_flat_map<ptrdiff_t, size_t> runs;
    return std::ranges::count_if(suspects_, [&](const Suspect& one) {
      return !one.in_outage && !is_open(one) &&
             ++runs[std::ranges::upper_bound(matches, one.at) - matches.begin()] <= long_run;
    });
  }

  /// A burst takes packets of any flow. So those between two lost ones, with no match among them, are no sign of cover.
  [[nodiscard]] size_t open_in_bursts() const {
    const std::vector<Time>& matches = balance_.all_matches();
    boost::unordered_flat_map<ptrdiff_t, std::array<size_t, 2>> runs;
    for (const Suspect& one : suspects_) {
      if (one.in_outage || one.is_unlisted) continue;
      ++runs[std::ranges::upper_bound(matches, one.at) - matches.begin()][is_open(one) ? 1 : 0];
    }
    size_t count = 0;
    for (const auto& [place, run] : runs) count += run[0] >= std::max<size_t>(run[1], 2) && run[1] > 0 ? run[1] - 1 : 0;
    return count;
  }

  /// The chance that frames which have nothing to do with the open packets would come in the very slot of each. It is 1
  /// unless they do, and small only for a tunnel that is mostly idle.
  [[nodiscard]] double luck_of_timing() const {
    const auto has_frame = [&](Time sent) {
      const Time room = cover_.blur + copy_spacing + window_.slack;
      return cover_.within(sent + delay_ - room, sent + delay_ + room + copy_spacing) > 0;
    };
    const std::vector<Time>& others = balance_.all_matches();
    double luck = 1;
    const double share =
        static_cast<double>(std::ranges::count_if(others, has_frame) + 1) / static_cast<double>(others.size() + 1);
    for (const Suspect& one : suspects_) {
      if (one.in_outage || one.is_unlisted || one.alibi != Alibi::none) continue;
      if (!has_frame(one.at)) return 1;
      luck *= share;
    }
    return luck;
  }

  /// Sampling may pass over a long run of disguised packets, and all of a quiet flow's.
  [[nodiscard]] bool came_in_time(Time sent) const {
    const double unsampled = is_sampled_ ? 2 * long_run * cover_.grain() / peak_ : 0;
    const Time room = window_.slack + cover_.blur + batch::witness_step_us + static_cast<Time>(unsampled * one_second);
    const Time longest = cover_.is_near ? 0 : std::min(balance_.delays().most + one_second, window_.loss_wait);
    return cover_.within(sent - room, sent + longest + room) > 0 ||
           cover_.unsampled.sum(
               {slot_holding(sent - window_.slack), slot_holding(sent + longest + window_.slack) + 1}) > 0;
  }
  [[nodiscard]] bool spares(const Trail& flow) const { return cover_.flows && !cover_.flows->contains(&flow); }
  [[nodiscard]] bool is_open(const Suspect& one) const {
    return one.alibi == Alibi::none && (came_in_time(one.at) || (is_sampled_ && one.account->trail.matched.empty()));
  }

  /// Cover a second, just before a match or after it. A tunnel may be the slower way, and outlast its packets' leaving.
  [[nodiscard]] double level_beside(Time match, bool is_before) const {
    const Time edge = match + delay_ + (is_before ? -cover_.blur : cover_.blur + one_second / 2);
    const Time left = is_before ? edge - time_of(balance_.slots().begin) : window_.end() - edge;
    const Time room = time_of(std::max<Slot>(slot_holding(left + slot_time / 2), 1));
    const auto over = [&](Time span) {
      const double packets = is_before ? cover_.within(edge - span, edge) : cover_.within(edge, edge + span);
      // A frame or two in the window's last slot must not pass for a busy second.
      const double chance = span < one_second ? std::sqrt(packets * cover_.grain()) : 0;
      return (packets - chance) * one_second / static_cast<double>(span);
    };
    return std::max(over(room), over(std::min(room, one_second)));
  }

  /// A flow may move into a tunnel, or out of it. So only its matches from while the cover was near its peak count.
  [[nodiscard]] bool crosses_beside_cover(const Trail& flow, Time sent) const {
    if (flukes_.contains(&flow)) return false;
    const auto [before, after] =
        flow.matches_around(std::clamp(sent, high_from_ - 1, std::max(high_from_, high_until_ + 1)));
    return (before && *before >= high_from_ && *before <= high_until_) ||
           (after && *after >= high_from_ && *after <= high_until_);
  }
  [[nodiscard]] bool crosses(const Trail& flow, Time sent) const {
    // A match may seem to have left before a failover that it followed: it may be that of a twin which passed for its
    // copy, and a witness's time is rounded down.
    const Time doubt = copy_spacing + (balance_.has_witnesses() ? 2 * batch::witness_step_us : 0);
    const auto before = flow.matches_around(sent - doubt).first;
    const auto after = flow.matches_around(sent).second;
    return (before && after && *after - *before < slot_time && !taken_.contains(&flow)) ||
           crosses_beside_cover(flow, sent);
  }

  /// The lane's matches on either side of a time. The first and last missing packets stand in for those.
  [[nodiscard]] std::pair<Time, Time> gap_at(Time sent) const {
    const std::vector<Time>& matches = balance_.all_matches();
    const auto next = std::ranges::upper_bound(matches, sent);
    return {next != matches.begin() ? next[-1] : suspects_.front().at,
            next != matches.end() ? *next : suspects_.back().at};
  }

  /// Whether the cover had stopped when a packet of an outage was due. A slower tunnel goes on bringing what left
  /// before the outage, and a brief pause may be no more than a rise in its delay.
  [[nodiscard]] bool has_run_dry(Time sent) const {
    const Time room = cover_.blur + copy_spacing;
    const auto [from, to] = gap_at(sent);
    const Time until =
        std::clamp(std::max(to - slot_time, from + usual_longest_delay - room), sent + room, sent + one_second);
    return cover_.within(sent + delay_ - room, until + delay_) == 0;
  }

  /// Whether nothing crossed in the clear for a long while, and the lane's tunnel brought about all that was missing.
  /// It then had every flow, however busy it was with only some of them before or after.
  [[nodiscard]] bool has_whole_lane(Time sent) const {
    if (kind_ != Kind::lane_tunnel) return false;
    const auto [from, to] = gap_at(sent);
    return to - from >= 2 * slot_time && between(suspects_, from, to).size() >= long_run &&
           cover_.within(from + delay_, to + delay_) >= 2 * missing_.within(from, to) / 3;
  }

  /// For a flow that stops or starts: whether the cover is seen not to differ by the `gone` packets a second.
  [[nodiscard]] bool stays_level(const Trail& flow, Time sent, double gone) const {
    const auto [before, after] = flow.matches_around(sent);
    const double then = before ? level_beside(*before, true) : level_beside(after.value_or(sent), false);
    const Time from = std::min(sent + delay_ + (before ? one_second / 2 : -one_second / 2), window_.end() - one_second);
    const double rise = cover_.within(from, from + one_second) - then;
    return std::max(most_lost_for_each_ * (rise - noise_in(then)), 2 * noise_in(then)) < gone;
  }

  void find_high_spell() {
    constexpr Time step = slot_time / 4;
    const Time begin = time_of(balance_.slots().begin);
    for (Time at = begin; at < window_.end(); at += step) peak_ = std::max(peak_, cover_.within(at, at + one_second));
    const double high = std::max({(peak_ - noise_in(peak_)) / 2, 0.75 * peak_ - 2 * noise_in(peak_), 0.0});
    for (Time at = begin; at < window_.end(); at += step) {
      if (level_beside(at, true) > high) high_from_ = std::min(high_from_, at);
      if (level_beside(at, false) > high) high_until_ = at;
    }
  }

  /// The odd match is false: a trace has a packet's hash by chance, or a twin that the first tap missed arrives later.
  /// Such a match has a run of its flow's missing packets on either side.
  void find_flukes() {
    boost::unordered_flat_map<std::pair<const Trail*, Time>, std::array<size_t, 2>> beside;
    for (const Suspect& one : suspects_) {
      if (one.in_outage || one.is_unlisted || one.account->trail.missing < long_run) continue;
      const auto [before, after] = one.account->trail.matches_around(one.at);
      if (before) ++beside[{&one.account->trail, *before}][0];
      if (after) ++beside[{&one.account->trail, *after}][1];
    }
    boost::unordered_flat_map<const Trail*, size_t> lone;
    for (const auto& [match, runs] : beside) {
      const auto [flow, at] = match;
      if (at >= high_from_ && at <= high_until_ && 2 * std::ranges::min(runs) >= long_run &&
          ++lone[flow] == flow->matched_within(high_from_, high_until_))
        flukes_.insert(flow);
    }
  }

  /// Twins and copies blur just when such a flow changed its way, so close matches say nothing of it.
  void find_taken_flows() {
    for (Suspect& one : suspects_) one.alibi = Alibi::none;
    find_outages();
    find_flukes();
    boost::unordered_flat_map<std::pair<const Trail*, Time>, size_t> runs;
    std::vector<const Trail*> taken;
    for (const Suspect& one : suspects_) {
      const Trail& flow = one.account->trail;
      if (one.in_outage || one.is_unlisted || crosses(flow, one.at) || !came_in_time(one.at)) continue;
      if (++runs[{&flow, flow.matches_around(one.at).first.value_or(0)}] == more_than_strays) taken.push_back(&flow);
    }
    taken_.insert(taken.begin(), taken.end());
  }

  void give_alibis() {
    // A flow's missing packets before its first match, between its matches, and after its last.
    const auto run_of = [](const Suspect& one) {
      return std::tuple(one.account, one.account->trail.matched_before(one.at),
                        one.account->trail.matched_after(one.at));
    };
    boost::unordered_flat_map<std::tuple<const Account*, bool, bool>, size_t> runs;
    for (const Suspect& one : suspects_) runs[run_of(one)] += one.is_unlisted ? 0 : 1;
    const auto has_stopped = [&](const Suspect& one) {
      const auto run = run_of(one);
      return get<1>(run) != get<2>(run) && runs[run] >= more_than_strays;
    };
    std::array<Volume, 2> gone;  // Those in outages apart.
    for (const Suspect& one : suspects_) {
      if (has_stopped(one)) gone[one.in_outage ? 1 : 0].add(one.at, balance_.weight_of(one));
    }
    boost::unordered_flat_set<std::tuple<const Account*, bool, bool>> cut_short;
    for (const Suspect& one : suspects_) {
      if (one.in_outage && has_stopped(one)) cut_short.insert(run_of(one));
    }
    flow_ends_ = kind_ >= Kind::old_tunnel ? cut_short.size() : 0;
    for (Suspect& one : suspects_) {
      const double packets = gone[one.in_outage ? 1 : 0].most_in_a_second_beside(one.at);
      const bool is_gone = has_stopped(one) && packets >= like_numbers * balance_.weight_of(one);
      const Trail& flow = one.account->trail;
      // After a long outage, the window has too little left to show that the cover stays high.
      const bool resumes = one.in_outage && !one.outnumbers_cover && flow.matched_after(one.at) && has_run_dry(one.at);
      if (spares(flow) || resumes ||
          (crosses(flow, one.at) && !has_whole_lane(one.at) && (!is_gone || stays_level(flow, one.at, packets))))
        one.alibi = Alibi::flow;
      stopped_ += one.alibi == Alibi::flow && !one.in_outage && !one.is_unlisted && has_stopped(one) ? 1 : 0;
    }
  }

  /// Frames that begin to come before anything crosses again hold packets that left during the outage.
  [[nodiscard]] bool may_outlast_the_outage(Time sent) const {
    const Time resumed = sent < balance_.last_match() ? gap_at(sent).second : window_.end();
    const Time until = std::min(sent + one_second, resumed - cover_.blur - copy_spacing - window_.slack);
    const double frames = cover_.within(sent + delay_, until + delay_);
    return frames >= more_than_strays * cover_.grain() && like_numbers * frames >= missing_.within(sent, until) &&
           like_numbers * cover_.within(sent + delay_ - one_second, sent + delay_) < frames;
  }

  /// An outage may run on from a spell in a tunnel, or into one. So it ends where the cover is ample.
  void find_outages() const {
    mark_outages(balance_, suspects_, [&](Time from, Time to) { return outage_in(from, to); });
    for (Suspect& one : suspects_) {
      if (!one.in_outage) continue;
      // The lane's own tunnel may be the slower way, and so meet an outage at another time.
      const double frames = cover_.within(one.at + delay_ - cover_.blur, one.at + delay_ + one_second + cover_.blur);
      // One between the sites' addresses may always be there, and would hide the end of every outage unless it is
      // ample.
      const double lost_for_each = cover_.blur > 0 ? most_lost_for_each_ : 2;
      // On a thin lane, the tunnel may take the first few packets after an outage, or the last few before it.
      const Time room = cover_.blur + copy_spacing + window_.slack;
      const bool has_its_frame =
          !is_sampled_ && like_numbers * cover_.within(one.at + delay_ - room, one.at + delay_ + room) >
                              missing_.within(one.at - room, one.at + room);
      const bool is_ample = lost_for_each * frames >= missing_.most_in_a_second_beside(one.at);
      // What a tunnel still brings once an outage has begun may be the packets that seem to begin it.
      const bool leads = kind_ == Kind::likely_tunnel && frames >= missing_.within(gap_at(one.at).first, one.at + 1);
      if (leads || (kind_ == Kind::lane_tunnel ? has_its_frame || is_ample || may_outlast_the_outage(one.at)
                                               : has_its_frame && kind_ == Kind::new_tunnel)) {
        one.in_outage = one.outnumbers_cover = false;
        if (one.alibi == Alibi::outage) one.alibi = Alibi::none;
      }
      // A second of thin cover would pass for ample beside a brief outage.
      if (!one.outnumbers_cover || balance_.gap_around(one.at) < one_second) continue;
      const double packets = missing_.most_in_a_second_beside(one.at);
      if (packets >= long_run && 2 * cover_.most_in_a_second_beside(one.at + delay_) >= packets)
        one.in_outage = one.outnumbers_cover = false;
    }
  }

  /// For a long gap between matches.
  [[nodiscard]] Outage outage_in(Time from, Time to) const {
    Sum missing;
    for (const Suspect& one : between(suspects_, from, to)) missing.add(balance_.weight_of(one));
    const Time span = to - from - 2 * cover_.blur;
    const Time rest = window_.end() - time_of(balance_.slots().begin) - span;
    const double during = like_numbers * cover_.within(from + delay_ + cover_.blur, to + delay_ - cover_.blur);
    const bool stops =
        during < missing.packets &&
        during * static_cast<double>(rest) <= (cover_.total() - during / like_numbers) * static_cast<double>(span);
    // A brief failover onto a slower way brings its cover after the gap.
    const double rise = cover_.within(from + delay_, to + delay_ + one_second) -
                        level_beside(from, true) * static_cast<double>(to - from + one_second) / one_second;
    if (span >= 2 * cover_.blur && stops && 2 * rise < missing.packets) return Outage::total;
    const double frames = cover_.within(from + delay_ - cover_.blur, to + delay_ + cover_.blur + 1);
    return could_hold(std::max(frames, rise), missing) ? Outage::none : Outage::spares_the_cover;
  }

  /// How many matched packets would have had no alibi, had they been lost.
  [[nodiscard]] size_t exposed_matches() const {
    size_t exposed = 0;
    for (const Account& flow : balance_.accounts()) {
      if (spares(flow.trail)) continue;
      exposed += std::ranges::count_if(flow.trail.matched,
                                       [&](Time sent) { return !crosses(flow.trail, sent) && came_in_time(sent); });
    }
    return exposed;
  }

  const Window& window_;
  const PacketBalance& balance_;
  const std::span<Suspect> suspects_;
  const Kind kind_;
  const Volume& cover_;
  Volume missing_;
  boost::unordered_flat_set<const Trail*> taken_;   // They lost a run of packets while cover came.
  boost::unordered_flat_set<const Trail*> flukes_;  // All their matches beside the cover may be false.
  // Flows that an outage stopped. Ordinary loss may take the last packets of each, which then have no alibi.
  size_t flow_ends_ = 0;
  size_t stopped_ = 0;  // Packets with an alibi whose flow has stopped, which is no ordinary loss.
  double peak_ = 1;     // A second.
  Time high_from_ = window_.end();
  Time high_until_ = 0;
  const Time delay_ = cover_.is_near ? 0 : balance_.median_delay();
  const bool is_sampled_ = cover_.blur == 0 && !balance_.lists_all();
  const double most_lost_for_each_ = kind_ == Kind::lane_tunnel ? like_numbers * like_numbers : like_numbers;
};

/// Those that the cover may have held. A busy subnet that has moved, or is down, must not make a tunnel seem too thin.
std::vector<Suspect> covered_by(const Window& window, const PacketBalance& balance, std::span<Suspect> suspects,
                                Kind kind, const Volume& cover) {
  std::vector<Suspect> covered;
  const Weighing weighing(window, balance, suspects, kind, cover);
  for (const Suspect* one : weighing.covered()) covered.push_back(*one);
  if (kind != Kind::lane_tunnel && kind != Kind::new_tunnel) return covered;
  std::vector<Suspect> rest = weighing.without_flows_gone_anyway();
  if (rest.size() == suspects.size()) return covered;
  for (const Suspect* one : Weighing(window, balance, rest, kind, cover).covered()) covered.push_back(*one);
  return covered;
}

void excuse_by_strangers(const Window& window, PacketBalance& balance, const PacketBalance& back, bool clocks_may_lie,
                         std::span<Packet> packets) {
  const MovedSources moved(back);
  const Trails servers(balance, by_server);
  std::vector<const Unmatched*> strangers;
  // What arrives by one circuit is no packet that left by another.
  NodeSet exits = 0;
  for (const Packet& packet : packets) exits |= may_be_disguised(window, packet) ? only(packet.sent->node) : 0;
  NodeSet reach = 0;
  for_each_node(exits, [&](Node exit) { reach |= reach_of(window.route, exit); });
  for (const Unmatched& one : balance.strangers()) {
    if (!reach.contains(one.node)) continue;
    const bool is_explained = !one.account->trail.matched.empty() && (one.hidden_by != nullptr || one.may_be_late);
    // A proxy's outer subnet looks as if it had moved, but its servers' own packets go missing.
    const Trail& server = servers.of(*one.account);
    const bool has_moved = moved.sent(one) && (server.missing == 0 || !server.matched.empty());
    if (!one.is_traced && !is_explained && !has_moved) strangers.push_back(&one);
  }
  if (strangers.empty()) return;
  std::vector<Suspect> suspects = suspects_of(window, balance, packets);
  const Excuse excuse = [&](const Suspect& one, const Unmatched& stranger, bool is_proved) {
    if (stranger.hidden_by != nullptr && !is_proved)
      return one.mark_unknown(stranger.hidden_by->reason, stranger.hidden_by->nodes);
    const Reason reason = is_proved ? Reason::packets_rewritten : Reason::inconclusive;
    one.mark_unknown(clocks_may_lie ? Reason::clock_uncertain : reason, only(stranger.node));
  };
  // If nothing crosses between two files, their clocks may be far apart, and the strangers of another time.
  const bool may_be_apart = balance.matched() == 0 && back.matched() == 0 &&
                            at_source(window.from) != at_source(window.to) && has_unchecked_sources(window);
  excuse_edited(window, balance, strangers, suspects,
                [&](const Suspect& one, const Unmatched& stranger, bool is_proved) {
                  excuse(one, stranger, is_proved && !may_be_apart);
                });
  for (const Kind kind : {Kind::lane_tunnel, Kind::strangers}) {
    std::vector<const Unmatched*> some;
    Volume cover;
    for (const Unmatched* one : strangers) {
      const Account& flow = *one->account;
      if (kind == Kind::lane_tunnel ? !flow.is_tunnel : flow.is_tunnel || flow.is_icmp() || !flow.trail.matched.empty())
        continue;
      some.push_back(one);
      cover.add(one->at, balance.weight_of(*one));
    }
    if (some.empty()) continue;
    if (kind == Kind::lane_tunnel && esp_frames(*window.route.track, window.from, window.slots).peak() == 0)
      cover.unsampled = esp_frames(*window.route.track, window.to, window.slots);
    // What edits TCP in place carries no other protocol.
    const auto is_no_tcp = [](const Unmatched* one) { return !one->account->is_tcp(); };
    if (some.size() >= long_run && std::ranges::none_of(some, is_no_tcp) && shows_tcp_edited(balance)) {
      auto& flows = cover.flows.emplace();
      for (const Account& flow : balance.accounts()) {
        if (flow.is_tcp()) flows.insert(&flow.trail);
      }
    }
    const std::vector<Suspect> covered = covered_by(window, balance, suspects, kind, cover);
    // The strangers of a tunnel that the near stage sees may be its misses.
    const auto begins_between = [](const Unmatched* one) { return one->account->trail.matched.empty(); };
    const bool is_proved = kind == Kind::lane_tunnel &&
                           std::cmp_greater_equal(std::ranges::count_if(some, begins_between), more_than_strays);
    for (const Suspect& one : covered) excuse(one, *some.front(), is_proved);
    if (covered.empty()) pair_off(balance, some, suspects, excuse);
  }
}

/// Without those that a tunnel did not take, or that say nothing of one. `back` is given for old tunnels.
std::vector<Suspect> suspects_for_a_tunnel(const Window& window, PacketBalance& balance, const PacketBalance* back,
                                           bool may_be_one_way, std::span<Packet> packets) {
  // A traceroute loses packets for a reason of its own, and pings that never arrive may be a router's.
  boost::unordered_flat_set<const Account*> expiring;
  for (const FlowId flow : flows_that_may_expire(window)) expiring.insert(&balance.account_of(flow));
  // An old tunnel would take a flow's answers too, unless its frames show otherwise.
  boost::unordered_flat_set<uint64_t> answered;
  const Time second = time_of(window.own_slots.begin);
  if (back != nullptr && !may_be_one_way) {
    for (const Account& answer : back->accounts()) {
      if (answer.trail.matched_within(second - one_second, second + 2 * one_second) > 0)
        answered.insert(tags_of(reversed(answer.flow)));
    }
  }
  std::vector<Suspect> suspects = suspects_of(window, balance, packets);
  std::erase_if(suspects, [&](const Suspect& one) {
    const Account& flow = *one.account;
    return flow.trail.matched.empty() && (answered.contains(flow.has_addresses ? tags_of(flow.flow) : flow.name) ||
                                          (one.packet == nullptr && (expiring.contains(&flow) || flow.is_icmp())));
  });
  if (back != nullptr) leave_out_plain_groups(window, balance, suspects);
  return suspects;
}

/// What came from outside to the ends of the flows that lose packets, as a proxy's or a scrubbing NAT's frames do.
Volume visitors_of(const Window& window, const PacketBalance& balance) {
  constexpr int untagged_bits = 16;
  const std::map<uint32_t, Series> ends = frames_by_end(window, window.to, balance.slots());
  boost::unordered_flat_set<const Trail*> flows;
  boost::unordered_flat_set<uint32_t> counted;
  Series frames(balance.slots());
  for (const Account& flow : balance.accounts()) {
    // A witness has only the leading bits of its server's end.
    auto end = flow.has_addresses ? ends.find(end_of(flow.flow, packet::Side::destination))
                                  : ends.lower_bound(flow.server << untagged_bits);
    if (end == ends.end() && flow.has_addresses) end = ends.find(end_of(flow.flow, packet::Side::source));
    if (end == ends.end() || (!flow.has_addresses && end->first >> untagged_bits != flow.server)) continue;
    flows.insert(&flow.trail);
    if (flow.trail.missing == 0 || !counted.insert(end->first).second) continue;
    for (Slot slot = balance.slots().begin; slot < balance.slots().end; ++slot) frames.add(slot, end->second[slot]);
  }
  Volume visitors(frames, balance.slots());
  visitors.flows = std::move(flows);
  return visitors;
}

}  // namespace

void excuse_covered(Window& window, bool may_have_strangers, bool clocks_may_lie,
                    const std::function<PacketBalance&()>& forth, const std::function<PacketBalance&()>& back,
                    std::span<Packet> packets) {
  const Track& track = *window.route.track;
  const auto is_done = [&] {
    return std::ranges::none_of(packets, [&](const Packet& one) { return may_be_disguised(window, one); });
  };
  if (may_have_strangers && !is_done() && !forth().strangers().empty())
    excuse_by_strangers(window, forth(), back(), clocks_may_lie, packets);
  excuse_renumbered(window, packets);

  const bool has_tunnels = !is_done() && !tunnels_at(window, track, window.to, window.slots).empty();
  const SortedTunnels outside = has_tunnels ? sort_tunnels(window, forth()) : SortedTunnels{};
  const auto is_of_an_absent_flow = [&](const Packet& one) {
    return may_be_disguised(window, one) && forth().account_of(one.group->flow).trail.matched.empty();
  };
  // `cover_in` gives the cover over a balance's slots.
  const auto weigh = [&](Kind kind, const std::function<Volume(const PacketBalance&)>& cover_in,
                         Reason reason = Reason::unlisted_tunnel) {
    std::vector<Packet*> covered;
    bool only_absent_flows = false;
    const auto ask = [&](PacketBalance& balance, bool may_be_one_way) {
      std::vector<Suspect> suspects =
          suspects_for_a_tunnel(window, balance, kind == Kind::old_tunnel ? &back() : nullptr, may_be_one_way, packets);
      const Volume cover = cover_in(balance);
      for (const Suspect& one : covered_by(window, balance, suspects, kind, cover)) {
        const Trail& flow = one.account->trail;
        const bool is_absent = flow.matched.empty() && flow.missing > 1;
        if (one.packet != nullptr && (is_absent || !only_absent_flows)) covered.push_back(one.packet);
      }
    };
    if (!is_done()) ask(forth(), outside.one_fits_absent_flows);
    // A flow that is always in the tunnel may have too few samples in the usual window to show that.
    only_absent_flows = covered.empty() && kind == Kind::old_tunnel && outside.one_fits_absent_flows &&
                        std::ranges::any_of(packets, is_of_an_absent_flow);
    if (only_absent_flows || (kind >= Kind::old_tunnel && !covered.empty())) {
      // The flows may have crossed beside it earlier, or it may have run before they began.
      covered.clear();
      if (const std::unique_ptr<PacketBalance> deep = forth().far_back(false))
        ask(*deep, outside.one_fits_absent_flows && an_old_tunnel_fits(window, *deep));
    }
    for (Packet* packet : covered) packet->mark_unknown(reason, window.route.stages[window.to]);
  };
  const auto weigh_as_own = [&](Kind kind, const Series& frames) {
    Volume cover(frames, window.slots);
    cover.is_outside = true;
    weigh(kind, [&](const PacketBalance&) { return cover; });
  };
  for (const Series& own : outside.own) weigh_as_own(Kind::lane_tunnel, own);
  if (outside.likely.peak() > 0) weigh_as_own(Kind::likely_tunnel, outside.likely);
  if (outside.leaving.peak() > 0) {
    weigh(Kind::new_tunnel, [&](const PacketBalance&) {
      Volume cover(outside.leaving, window.slots);
      cover.is_near = true;
      return cover;
    });
  }
  if (outside.fresh.peak() > 0)
    weigh(Kind::new_tunnel, [&](const PacketBalance&) { return Volume(outside.fresh, window.slots); });
  if (outside.old.peak() > 0) {
    weigh(Kind::old_tunnel, [&](const PacketBalance& balance) {
      return Volume(tunnel_frames(window, track, window.to, balance.slots()).old, balance.slots());
    });
  }
  const auto has_visitors = [&](const Packet& one) {
    return may_be_disguised(window, one) && heard_from_outside(window, window.to, track.flow(one.group->flow),
                                                               {one.sent->slot, one.sent->slot + slots_per_second})
                                                    .frames > 0;
  };
  if (std::ranges::any_of(packets, has_visitors))
    weigh(Kind::visitors, std::bind_front(visitors_of, std::cref(window)), Reason::inconclusive);

  // Sampling may pass over all of a thin tunnel on the lane, but ESP is counted. Counts are rounded down by about half.
  const auto esp_at = [&](Stage stage) { return Volume(esp_frames(track, stage, window.slots), window.slots, 2); };
  const auto is_tunnel = [](const Unmatched& one) { return one.account->is_tunnel; };
  if (is_done()) return;
  if (esp_at(window.to).total() > 0 && esp_at(window.from).total() == 0 &&
      Volumes::are_reported(track, window.from, window.slots) && !forth().lists_all() &&
      std::ranges::none_of(forth().strangers(), is_tunnel))
    weigh(
        Kind::lane_tunnel, [&](const PacketBalance&) { return esp_at(window.to); }, Reason::inconclusive);
}

}  // namespace sojourn::match
