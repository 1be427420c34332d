#include "reports/coverage/assessor.h"

#include <algorithm>

namespace sojourn::reports {
namespace {

using results::Coverage;
using results::Fullness;
using results::notable_loss;
using results::Row;

SlotRange interval_of(const Row& row) { return {row.time, row.time + row.seconds}; }

double fraction_of(auto part, auto whole) {
  return whole <= 0 ? 0 : std::min(1.0, static_cast<double>(part) / static_cast<double>(whole));
}

/// A long period does not make an absence of minutes negligible.
bool is_notable_part(const RangeSet& seconds, SlotRange period) {
  constexpr Second longest_scale = 3600;
  return fraction_of(seconds.size(), std::min(period.end - period.begin, longest_scale)) > notable_loss;
}

std::string in_words(Reason reason) {
  std::string words = name_of(reason);
  std::ranges::replace(words, '_', ' ');
  return words;
}

/// These say nothing of a path's other packets.
bool concerns_single_packets(const match::Cause& cause) {
  using enum Reason;
  constexpr std::array reasons{identical_packets, ttl_expired,   inconclusive,
                               packets_rewritten, address_moved, left_group};
  return std::ranges::count(reasons, cause.reason) > 0;
}

/// By the rule of results::Labels::is_blind().
bool blinds_the_entry(const Row& path, const match::Cause& cause) {
  return cause.probe == path.from && cause.reason != Reason::identical_packets;
}

/// A single second counts no time.
uint32_t blind_seconds_of(const Row& path) {
  if (path.active_seconds > 0 || path.seconds > 1) return path.blind_seconds;
  return std::ranges::any_of(path.unknown_because, std::bind_front(blinds_the_entry, std::cref(path))) ? 1 : 0;
}

/// Sets the share of the traffic. `unseen` is the share of the direction's packets that `sum` lacks.
void add_traffic_of(Coverage& coverage, const results::RowSum& sum, double unseen, std::span<const Row* const> rows) {
  const uint64_t open = sum.unknown + sum.pending + sum.repeats;
  const double undecided = fraction_of(open, sum.sent() + sum.repeats);
  const uint64_t undrawn_packets = sum.packets.extras.undrawn.value;
  const double undrawn = fraction_of(undrawn_packets, sum.packets.sent() + undrawn_packets);
  coverage.traffic = (1 - undecided) * (1 - unseen) * (1 - undrawn);
  // Losses are decided last, so until then even a few pending packets may be all of them.
  if (undecided + unseen + undrawn <= notable_loss && (sum.pending == 0 || sum.lost > 0)) return;
  if (unseen > 0) coverage.add_reason(Fullness::not_known, "some packets pass no hand-off, as in a tunnel");
  if (undrawn > 0) coverage.add_reason(Fullness::not_known, "a flow of identical packets needs a watch");
  for (const Row* row : rows) {
    if (row->unknown + row->pending + row->extras.repeats > 0)
      coverage.add_reason(row->pending > 0 ? Fullness::not_yet : Fullness::not_known, why_undecided(*row));
  }
  if (rows.empty() && open > 0)
    coverage.add_reason(sum.pending > 0 ? Fullness::not_yet : Fullness::not_known, "some packets are undecided");
}

void add_traffic_of(Coverage& coverage, const Row& row, double unseen = 0) {
  results::RowSum sum;
  sum.add(row);
  add_traffic_of(coverage, sum, unseen, std::array{&row});
}

void add_uncounted(Coverage& coverage, Fullness fullness, std::string why) {
  coverage.is_uncounted = true;
  coverage.add_reason(fullness, std::move(why));
}

}  // namespace

bool waits_for_its_entry(const Row& row) { return std::ranges::count(row.waiting_for, row.from) > 0; }

std::string why_blind(const Row& path) {
  if (blind_seconds_of(path) == 0) return "";
  std::vector<std::string> causes;
  for (const match::Cause& cause : path.unknown_because) {
    if (blinds_the_entry(path, cause)) causes.push_back(in_words(cause.reason));
  }
  if (causes.empty()) return path.from + " was blind";
  return fmt::format("{} at {}", fmt::join(causes, ", "), path.from);
}

std::string why_undecided(const Row& row) {
  if (row.pending > 0) return row.waiting_for.empty() ? "some packets are pending" : waiting_for(row.waiting_for);
  if (row.unknown_because.empty()) return "some packets may be copies";
  // Beside a faulty tap, a few odd packets would only distract from what is broken.
  const auto fault = std::ranges::find_if_not(row.unknown_because, concerns_single_packets);
  const match::Cause& cause = fault != row.unknown_because.end() ? *fault : row.unknown_because.front();
  return fmt::format("{} at {}", in_words(cause.reason), cause.probe);
}

Assessor::Assessor(const Overview& overview, const results::Query& query, const results::Answer& answer,
                   const results::Answer& paths)
    : query_(query),
      answer_(answer),
      paths_(paths),
      present_(overview.status.now / 1s + 1),
      unreported_(unreported_in(overview.status)),
      in_the_cluster_(gaps_in_the_cluster(overview, query)),
      omissions_(answer.unavailable) {
  using enum results::Omission::Kind;
  if (&paths != &answer) {
    add_omissions(omissions_, paths.unavailable);
    for (const Row& path : paths.rows) along_[{path.src_site, path.dst_site}].push_back(&path);
  }
  for (const results::Omission& one : omissions_) {
    if (results::has_any({&one, 1}, {lost, lacking, unreadable})) lost_.push_back(gap_of(one, {0, last_second}));
    if (results::has_any({&one, 1}, {provisional, unreachable, expired, unfinished, busy, cut_off, starting}))
      withheld_.push_back(gap_of(one, {0, last_second}));
  }
}

SlotRange Assessor::asked_of(const Row& row) const {
  const SlotRange asked = query_.step == 0 ? SlotRange{query_.start, query_.end} : interval_of(row);
  return {asked.begin, std::max(std::min(asked.end, present_), asked.begin + 1)};
}

std::vector<const Row*> Assessor::paths_along(const Row& row) const {
  const auto found = along_.find({row.src_site, row.dst_site});
  if (found == along_.end()) return {};
  const SlotRange asked = asked_of(row);
  const auto is_earlier = [&](const Row* path) { return interval_of(*path).end <= asked.begin; };
  const auto has_begun = [&](const Row* path) { return path->time < asked.end; };
  return {std::ranges::partition_point(found->second, is_earlier),
          std::ranges::partition_point(found->second, has_begun)};
}

std::string Assessor::why_held_up(const Row& row) const {
  const auto holds_it = [&](const Gap& gap) {
    return gap.fullness == Fullness::not_yet && gap.touches(row.src_site, row.dst_site);
  };
  const auto cause = std::ranges::find_if(in_the_cluster_, holds_it);
  return cause != in_the_cluster_.end() ? cause->why : "not final";
}

Coverage Assessor::time_of(const Row& row, const Row* path) const {
  const SlotRange asked = asked_of(row);
  Coverage coverage;
  RangeSet lacking;
  const auto lack = [&](const RangeSet& seconds, Fullness fullness, const std::string& why) {
    lacking |= seconds & asked;
    if (is_notable_part(seconds & asked, asked)) add_uncounted(coverage, fullness, why);
  };
  // A ranking gives a final part of the period in place of a sum that is held up.
  if (query_.order != results::Order::time && !RangeSet(interval_of(row)).contains(asked))
    lack(RangeSet(asked) - interval_of(row), Fullness::not_yet, why_held_up(row));

  const bool is_open = row.state == results::State::provisional;
  if (waits_for_its_entry(row) || (is_open && path != nullptr && waits_for_its_entry(*path))) {
    add_uncounted(coverage, Fullness::not_yet, waiting_for({&row.from, 1}));
    lacking |= unreported_by(unreported_, row.from, asked);
  }
  // A capture that has ended is awaited by nobody, but a sum that reaches past its end is not final either.
  for (const Gap& gap : in_the_cluster_) {
    if (is_open && gap.stopped_probe == row.from && gap.fullness == Fullness::not_yet)
      lack(gap.seconds, gap.fullness, gap.why);
  }
  for (const results::Answer* source : {&answer_, &paths_}) {
    const auto silence = source->silences.find({config::id_of(row.src_site), config::id_of(row.dst_site)});
    if (silence == source->silences.end()) continue;
    if (is_open) lack(silence->second.awaited, Fullness::not_yet, why_held_up(row));
    lack(silence->second.unwatched, Fullness::not_known, gap_of({.kind = results::Omission::Kind::unwatched}, {}).why);
  }
  for (const Gap& gap : lost_) {
    if (gap.touches(row.src_site, row.dst_site)) lack(gap.seconds, gap.fullness, "some of this time has no results");
  }
  coverage.time = 1 - fraction_of((lacking & asked).size(), asked.end - asked.begin);

  if (path == nullptr) {
    for (const Gap& gap : withheld_) {
      if (gap.touches(row.src_site, row.dst_site) && gap.seconds.overlaps(asked))
        add_uncounted(coverage, gap.fullness, gap.fullness == Fullness::not_yet ? why_held_up(row) : gap.why);
    }
    return coverage;
  }
  // Every blind second has a row, but a thin path's other seconds have one only if they had a sample.
  const uint64_t in_use =
      std::max<uint64_t>({path->active_seconds, path->availability.value_or(results::Availability()).seconds(), 1});
  // All those of a longer sum may lie in this row.
  const bool is_longer = query_.step != 0 && path->seconds > row.seconds;
  const double blind = fraction_of(blind_seconds_of(*path), is_longer ? row.seconds : in_use);
  coverage.time *= 1 - blind;
  if (blind > notable_loss) add_uncounted(coverage, Fullness::not_known, why_blind(*path));
  return coverage;
}

Coverage Assessor::time_of(const Row& row) const {
  if (&paths_ == &answer_) return time_of(row, &row);
  const std::vector<const Row*> paths = paths_along(row);
  const auto own = std::ranges::find_if(
      paths, [&](const Row* path) { return path->segment == row.segment && path->from == row.from; });
  return time_of(row, own != paths.end() ? *own : nullptr);
}

Coverage Assessor::of_row(const Row& row) const {
  Coverage coverage = time_of(row);
  // The share is that of the whole page's time, and a flow that has a row was seen.
  const auto unseen = query_.step == 0 && !row.flow && results::is_in_the_wan(row.segment)
                          ? answer_.unseen.find({row.src_site, row.dst_site})
                          : answer_.unseen.end();
  add_traffic_of(coverage, row, unseen != answer_.unseen.end() ? unseen->second : 0);
  return coverage;
}

/// A ranking has only some of a flow's rows, so for the others it goes by their paths'.
Coverage Assessor::of_whole_way(const Row& row, std::span<const Row* const> own) const {
  Coverage coverage = of_row(row);
  Coverage others;
  for (const Row* other : own) others.take_worst(of_row(*other));
  for (const Row* path : paths_along(row)) {
    const auto is_beside = [&](const Row* one) { return one->segment == path->segment; };
    const auto is_of_it = [&](const Row* one) { return is_beside(one) && one->from == path->from; };
    // The flow may have moved to a probe that has yet to report, whichever it took before.
    if (!path->waiting_for.empty()) {
      others.take_worst(time_of(*path, path));
      others.add_reason(Fullness::not_yet, waiting_for(path->waiting_for));
    }
    const bool takes_another = std::ranges::any_of(own, is_beside) && !match::is_part_of_wan(path->segment);
    if (std::ranges::any_of(own, is_of_it) || takes_another) continue;
    Coverage stand_in = time_of(*path, path);
    if (!std::ranges::all_of(path->unknown_because, concerns_single_packets)) add_traffic_of(stand_in, *path);
    others.take_worst(stand_in);
  }
  // A whole segment may be missing.
  others.take_worst(time_of(row, nullptr));
  coverage.take_worst(others);
  return coverage;
}

std::vector<Coverage> Assessor::of_whole_ways() const {
  const auto way_of = [this](const Row& row) {
    FlowKey flow = row.flow.value_or(FlowKey());
    flow.dscp = 0;  // A carrier may remark it.
    return results::Position{asked_of(row).begin, row.src_site, row.dst_site, flow};
  };
  std::map<results::Position, std::vector<const Row*>> ways;
  for (const Row& row : answer_.rows) ways[way_of(row)].push_back(&row);
  std::vector<Coverage> all;
  all.reserve(answer_.rows.size());
  for (const Row& row : answer_.rows) all.push_back(of_whole_way(row, ways.at(way_of(row))));
  return all;
}

Coverage Assessor::of_sum(std::span<const Row* const> rows, const results::RowSum& sum) const {
  Coverage coverage;
  // Nobody has counted what entered at a late or blind probe, so the others' rows do not speak for it.
  for (const Row* row : rows) coverage.take_worst(time_of(*row));
  add_traffic_of(coverage, sum, sum.unseen_share(), rows);
  return coverage;
}

Coverage Assessor::of_total(Coverage parts, const results::RowSum& sum) const {
  const SlotRange asked{query_.start, std::min(query_.end, present_)};
  for (const results::Omission& one : omissions_) {
    const Gap gap = gap_of(one, asked);
    if (!is_notable_part(gap.seconds, asked)) continue;
    parts.time = std::min(parts.time, 1 - fraction_of(gap.seconds.size(), asked.end - asked.begin));
    add_uncounted(parts, gap.fullness, gap.why);
  }
  // One path's undecided packets count only by their share of all.
  Coverage total = parts.is_uncounted ? std::move(parts) : Coverage{.time = parts.time};
  add_traffic_of(total, sum, sum.unseen_share(), {});
  return total;
}

std::vector<Gap> Assessor::gaps() const {
  constexpr size_t most_entrances = 1000;
  const SlotRange period{query_.start, query_.end};
  // A flow has no row where its entry probe was blind or late, but its path has.
  std::map<std::pair<results::Position, std::string>, Gap> entrances;
  for (const auto& [direction, paths] : along_) {
    for (const Row* path : paths) {
      const bool is_late = waits_for_its_entry(*path);
      if (!is_late && blind_seconds_of(*path) == 0) continue;
      Gap gap{is_late ? Fullness::not_yet : Fullness::not_known,
              is_late ? waiting_for({&path->from, 1}) : why_blind(*path)};
      if (entrances.size() < most_entrances)
        gap = {gap.fullness, gap.why, {}, {}, "", path->src_site, path->dst_site, path->segment, path->from};
      const results::Position place{0,       gap.src_site, gap.dst_site, {}, gap.segment.value_or(results::Segment()),
                                    gap.from};
      entrances.try_emplace({place, gap.why}, gap).first->second.seconds |= interval_of(*path);
    }
  }
  std::vector<Gap> gaps;
  gaps.reserve(entrances.size());
  for (auto& [place, gap] : entrances) gaps.push_back(std::move(gap));
  for (const auto& [direction, share] : &paths_ != &answer_ ? paths_.unseen : decltype(paths_.unseen)()) {
    if (query_.segment != results::Segment::wan) break;
    gaps.push_back({.why = "some packets pass no hand-off, as in a tunnel. End to end has them",
                    .seconds = period,
                    .src_site = direction.first,
                    .dst_site = direction.second});
  }
  gaps.insert(gaps.end(), in_the_cluster_.begin(), in_the_cluster_.end());
  for (const results::Omission& one : omissions_) gaps.push_back(gap_of(one, period));
  std::erase_if(gaps, [](const Gap& gap) { return gap.seconds.empty(); });
  return gaps;
}

}  // namespace sojourn::reports
