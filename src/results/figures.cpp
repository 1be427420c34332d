#include "results/figures.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "results/availability/up_seconds.h"
#include "results/variation.h"

namespace sojourn::results {
namespace {

/// An earlier release may still read these results, and has no name for the reasons of level 3.
Reason stored_as(Reason reason, Level level) {
  return level < 3 && reason > Reason::left_group ? Reason::inconclusive : reason;
}

constexpr size_t most_buckets(RowKind kind) {
  return kind == RowKind::path ? most_sketch_buckets : most_sketch_buckets / 2;
}

/// The mean is printed to a tenth of a microsecond.
constexpr uint64_t mean_rounding_ns = 50;

double rounded_up_us(uint64_t nanoseconds) {
  const uint64_t tenths = (nanoseconds + 99) / 100;
  return static_cast<double>(tenths) / 10;
}

/// Most lost, then the highest share lost, then the earliest.
bool is_worse(const WorstSecond& a, const WorstSecond& b) {
  return std::tie(b.lost, a.sent, a.time) < std::tie(a.lost, b.sent, b.time);
}

void take_worst(Terms& terms, const Terms& more, Labels& labels) {
  terms.label = labels.join(terms.label, more.label);
  terms.one_in = std::max(terms.one_in, more.one_in);
  terms.loss_wait_ms = std::max(terms.loss_wait_ms, more.loss_wait_ms);
  terms.variation_error_ns = std::max(terms.variation_error_ns, more.variation_error_ns);
  terms.is_old &= more.is_old;
  if (more.unbounded) return;
  terms.basis = std::max(terms.basis, more.basis);
  terms.delay_error_ns = std::max(terms.delay_error_ns, more.delay_error_ns);
}

Mixture mixture_of(const Figures& figures) {
  if (figures.mixture) return *figures.mixture;
  const uint64_t bounded = figures.terms.unbounded ? 0 : figures.delay.count();
  const Estimates samples{figures.delivered, figures.lost, figures.unknown, figures.pending, bounded, 0,
                          figures.extras};
  return {samples.weighed(figures.terms.one_in), figures.timed_samples(), bounded};
}

bool has_other_rate(const Figures& total, const Terms& more) {
  return total.terms.one_in != more.one_in && total.terms.one_in != 0;
}

/// From counts of samples to counts of all packets.
void weigh(Figures& figures) {
  if (figures.mixture) return;
  figures.mixture = mixture_of(figures);
  figures.delay.scale(figures.terms.one_in);
  if (figures.rolled_up) figures.variation.scale(figures.terms.one_in);
}

/// Both are weighed, or neither.
void add_sketches(Figures& total, const Figures& part) {
  if (!part.terms.unbounded) total.delay.add(part.delay);
  part.rolled_up ? total.variation.add(part.variation) : total.variation.add_above_minimum(part.delay);
}

void add_weighed(Figures& total, const Figures& part) {
  thread_local Figures weighed;
  weigh(weighed = part);
  weigh(total);
  add_sketches(total, weighed);
  const Mixture more = mixture_of(weighed);
  Mixture sum = mixture_of(total);
  sum.packets += more.packets;
  total.mixture = {sum.packets, sum.timed_samples + more.timed_samples, sum.bounded_samples + more.bounded_samples};
}

/// Before their samples are added. A sum that lacked some seconds' packets would pass for a quiet time.
void add_traffic(Figures& total, const Figures& part) {
  const auto is_uncounted = [](const Figures& one) { return !one.traffic && one.sent() > 0; };
  if (is_uncounted(total) || is_uncounted(part)) {
    total.traffic.reset();
  } else if (part.traffic) {
    const batch::Traffic so_far = total.traffic.value_or(batch::Traffic());
    total.traffic = {so_far.packets + part.traffic->packets, so_far.bytes + part.traffic->bytes};
  }
}

/// How far unknown weights can move a packet's rank, as a share of all.
double rank_doubt(const Figures& figures) {
  if (figures.overweight.delivered == 0) return 0;
  return static_cast<double>(figures.overweight.delivered) / static_cast<double>(figures.estimates().delivered);
}

/// The histogram's, and that of unknown weights.
double percentile_error_of(const Figures& figures, const Sketch& sketch) {
  const double doubt = rank_doubt(figures);
  if (doubt == 0) return static_cast<double>(sketch.error());
  const auto value_at = [&](double share) {
    const auto count = static_cast<double>(sketch.count());
    return sketch.at_rank(static_cast<uint64_t>(std::clamp(share * count, 0.0, count - 1)));
  };
  const auto spread_at = [&](double share) { return value_at(share + doubt) - value_at(share - doubt); };
  return static_cast<double>(sketch.error() + std::max(spread_at(0.5), spread_at(0.99)));
}

/// Open packets may all have been the fastest or the slowest, and so may those with no finite bound.
std::optional<Bounds> p99_range_of(const Figures& figures, const Sketch& sketch, double error) {
  if (figures.active_seconds == 0 && !figures.pooled) return std::nullopt;
  const uint64_t weight = figures.mixture ? 1 : std::max<uint32_t>(figures.terms.one_in, 1);
  const uint64_t open = mixture_of(figures).packets.most_open() / weight + figures.variation.count() - sketch.count();
  const uint64_t all = sketch.count() + open;
  const Bounds shares = ranks_of(0.99, all * weight, figures.terms.one_in, mixture_of(figures).packets.bunching());
  // The product may come out a hair above a whole number.
  const auto rank_at = [&](double share) { return std::ceil(share * static_cast<double>(all) - 1e-6) - 1; };
  const auto value_at = [&](double rank) { return static_cast<double>(sketch.at_rank(static_cast<uint64_t>(rank))); };
  const double lowest = rank_at(shares.low) - static_cast<double>(open);
  const double highest = rank_at(shares.high);
  const double longest = std::max(figures.terms.loss_wait_ms * 1000.0, static_cast<double>(sketch.max()));
  return Bounds{lowest >= 0 ? value_at(lowest) - error : 0,
                (highest < static_cast<double>(sketch.count()) ? value_at(highest) : longest) + error};
}

struct Percentiles {
  int64_t p50 = 0;
  int64_t p99 = 0;
};

Percentiles percentiles_of(const Figures& figures) {
  if (figures.delay.count() <= 2) return {figures.delay.min(), figures.delay.max()};
  if (!figures.rolled_up && figures.delay.error() > 0) return {figures.p50, figures.p99};
  return {figures.delay.percentile(50), figures.delay.percentile(99)};
}

Delay delay_of(const Figures& figures, Percentiles percentiles) {
  const Sketch& sketch = figures.delay;
  Delay delay{.count = figures.mixture ? figures.mixture->bounded_samples : sketch.count(),
              .basis = figures.terms.basis};
  if (figures.terms.unbounded || sketch.count() == 0) {
    if (figures.rolled_up) delay.count = figures.timed_samples();
    return delay;
  }
  delay.min = static_cast<double>(sketch.min());
  delay.mean = static_cast<double>(sketch.mean_tenths()) / 10;
  delay.p50 = static_cast<double>(percentiles.p50);
  delay.p99 = static_cast<double>(percentiles.p99);
  delay.max = static_cast<double>(sketch.max());
  delay.error_bound = rounded_up_us(figures.terms.delay_error_ns + mean_rounding_ns);
  if (figures.rolled_up) {
    delay.percentile_error = percentile_error_of(figures, sketch);
    delay.unbounded = figures.timed_samples() - delay.count;
    delay.p99_range = p99_range_of(figures, sketch, std::ceil(*delay.error_bound + *delay.percentile_error));
  }
  return delay;
}

Variation variation_of(const Figures& figures, Percentiles of_delay) {
  Variation variation{.error_bound = rounded_up_us(figures.terms.variation_error_ns),
                      .max = static_cast<double>(figures.highest_variation())};
  if (figures.rolled_up) {
    variation.p50 = static_cast<double>(figures.variation.percentile(50));
    variation.p99 = static_cast<double>(figures.variation.percentile(99));
    variation.percentile_error =
        percentile_error_of(figures, figures.variation) + static_cast<double>(figures.variation_blur);
    variation.p99_range =
        p99_range_of(figures, figures.variation, std::ceil(variation.error_bound + *variation.percentile_error));
  } else {
    variation.p50 = static_cast<double>(of_delay.p50 - figures.delay.min());
    variation.p99 = static_cast<double>(of_delay.p99 - figures.delay.min());
  }
  return variation;
}

void fill_all_but_time(Row& row, const Figures& figures) {
  row.one_in = figures.terms.one_in;
  row.loss_wait_ms = figures.terms.loss_wait_ms;
  row.delivered = figures.delivered;
  row.lost = figures.lost;
  row.unknown = figures.unknown;
  row.pending = figures.pending;
  row.duplicates = figures.duplicates;
  row.extras = figures.extras;
  row.traffic = figures.traffic;
  row.is_old = figures.terms.is_old;
  row.active_seconds = figures.rolled_up ? figures.active_seconds : 0;
  row.blind_seconds = figures.rolled_up ? figures.blind_seconds : 0;
  row.availability.reset();
  row.overweight = figures.overweight;
  row.estimated = figures.mixture ? std::optional(figures.mixture->packets) : std::nullopt;

  const bool timed = figures.timed_samples() > 0;
  const Percentiles percentiles = percentiles_of(figures);
  row.delay = timed ? std::optional(delay_of(figures, percentiles)) : std::nullopt;
  row.variation = timed ? std::optional(variation_of(figures, percentiles)) : std::nullopt;
  row.worst_second = figures.rolled_up && figures.lost > 0 ? std::optional(figures.worst_second) : std::nullopt;
}

bool has_time(const Figures& figures) {
  // 0.6.0 gave a single second in which watches lost their packets an availability of zeros, and final rows never
  // change.
  if (figures.terms.is_old && figures.vanished > 0) return true;
  return figures.rolled_up && (figures.active_seconds > 0 || !figures.timeline.empty());
}

std::vector<double> highest_in(const Figures& figures, const Sketch& sketch, int64_t blur) {
  constexpr size_t wanted = 3;
  const uint64_t weight = figures.mixture ? std::max<uint32_t>(figures.terms.one_in, 1) : 1;
  std::vector<double> highest;
  for (uint64_t above = 0; highest.size() < wanted && above < sketch.count(); above += weight)
    highest.push_back(static_cast<double>(sketch.at_rank(sketch.count() - 1 - above) - sketch.error() - blur));
  return highest;
}

std::vector<Episode> stretches_in(const Reckoning& reckoning) {
  std::vector<Episode> stretches;
  for (const RangeSet* seconds : {&reckoning.unavailable, &reckoning.suspect}) {
    for (const auto& [begin, end] : *seconds)
      stretches.push_back(
          {.trouble = Trouble::outage, .start = begin, .end = end, .suspected = seconds == &reckoning.suspect});
  }
  return stretches;
}

}  // namespace

void Figures::start_roll_up(LabelId label) {
  terms = {.label = label, .is_old = true};
  extras = {};
  unsampled.clear();
  traffic.reset();
  classes.clear();
  delivered = lost = unknown = pending = duplicates = vanished = 0;
  delay.clear();
  rolled_up = true;
  variation.clear();
  variation_blur = variation_max = 0;
  worst_second = {};
  active_seconds = blind_seconds = 0;
  timeline.clear();
  trace.clear();
  pooled = allows_for_sampling = false;
  mixture.reset();
  overweight = {};
}

Estimates Figures::estimates() const { return mixture_of(*this).packets; }

void Figures::doubt_weights(const Figures& part, uint32_t finest) {
  const auto [packets, timed, bounded] = mixture_of(part);
  const auto excess = [finest](uint64_t all, uint64_t samples) { return all - std::min(all, samples * finest); };
  overweight += {excess(packets.delivered, part.delivered), excess(packets.lost, part.lost),
                 excess(packets.unknown, part.unknown), 0, excess(packets.timed, bounded)};
}

void Figures::add_plain(const Terms& more, std::span<const int64_t> delays, uint32_t copies, Labels& labels) {
  if (mixture || has_other_rate(*this, more)) [[unlikely]] {
    Figures part{.terms = more, .delivered = delays.size(), .duplicates = delays.size() * copies};
    part.delay.assign_list(delays);
    return add(part, 0, labels);
  }
  take_worst(terms, more, labels);
  int64_t least = delays.front();
  int64_t most = least;
  for (const int64_t value : delays) {
    least = std::min(least, value);
    most = std::max(most, value);
  }
  if (!more.unbounded) delay.add_list(delays, least, most, 0);
  variation.add_list(delays, least, most, least);
  variation_max = std::max(variation_max, most - least);
  delivered += delays.size();
  duplicates += delays.size() * copies;
}

void Figures::add(const Figures& part, Second time, Labels& labels) {
  add_traffic(*this, part);
  mixture || part.mixture || has_other_rate(*this, part.terms) ? add_weighed(*this, part) : add_sketches(*this, part);
  take_worst(terms, part.terms, labels);
  variation_blur = std::max(variation_blur, part.rolled_up ? part.variation_blur : part.delay.error());
  variation_max = std::max(variation_max, part.highest_variation());

  if (part.lost > 0) {
    const WorstSecond candidate = part.rolled_up ? part.worst_second : WorstSecond{time, part.sent(), part.lost};
    if (is_worse(candidate, worst_second)) worst_second = candidate;
  }
  delivered += part.delivered;
  lost += part.lost;
  unknown += part.unknown;
  pending += part.pending;
  duplicates += part.duplicates;
  extras += part.extras;
}

void Figures::add_time(const Figures& part, Second time, const Labels& labels) {
  if (part.is_rowless()) add_traffic(*this, part);
  allows_for_sampling |= part.allows_for_sampling;
  if (part.rolled_up) {
    vanished += part.vanished;
    active_seconds += part.active_seconds;
    blind_seconds += part.blind_seconds;
    return timeline.add(part.timeline);
  }
  const Unsampled& more = part.unsampled;
  const Fates fates{.sent = part.sent(),
                    .delivered = part.delivered,
                    .lost = part.lost,
                    .blind = !more.rowless && labels.is_blind(part.terms.label),
                    .vanished = part.vanished,
                    .passed = more.passed,
                    .untold = more.untold,
                    .deserted = more.deserted,
                    .relieves = more.relieves,
                    .is_inside_a_site = is_inside_a_site(labels[part.terms.label].segment),
                    .is_old = part.terms.is_old};
  vanished += health_of(fates) == Health::hidden ? 0 : part.vanished;
  active_seconds += more.rowless ? 0 : 1;
  blind_seconds += fates.blind ? 1 : 0;
  timeline.add(time, fates);
  for (const match::WatchTally& watch : more.watches) timeline.add_watch(time, watch);
}

void Figures::add_trace(const Figures& part, Second time, const Labels& labels) {
  using enum Trace::Way;
  const Trace::Way way = !labels[part.terms.label].other_carriers.empty() ? other_carriers
                         : part.delivered > 0                             ? own_carrier
                                                                          : nothing_arrived;
  if (part.rolled_up)
    return trace.add_stored(part.stored_trace, time, part.mixture ? 0 : part.terms.one_in, part.lost, way);
  trace.add_counts(time, part.sent(), part.lost, part.terms.one_in, way);
  // The median of several carriers' packets flips between their delays, which costs room and shows nothing new.
  if (part.delay.count() > 0 && labels[part.terms.label].segment != Segment::end_to_end) {
    const Nanos error(part.terms.delay_error_ns + mean_rounding_ns);
    trace.add_delay(time, percentiles_of(part).p50, part.terms.unbounded ? std::nullopt : std::optional(error));
    const Label& label = labels[part.terms.label];
    if (part.terms.suspects != ClockSuspects::unrecorded && !label.to.empty())
      trace.add_suspects(time, part.terms.suspects, labels.probe(label.from), labels.probe(label.to.front()));
  }
  for (const auto& [reason, probe] : labels[part.terms.label].unknown_because)
    trace.add_fault(time, reason, labels.probe(probe));
}

void Figures::settle(RowKind kind) {
  delay.settle(most_buckets(kind));
  variation.settle(most_buckets(kind));
  terms.unbounded = delay.count() == 0 && variation.count() > 0;
  if (terms.unbounded) terms.basis = batch::Basis::traffic;
  timeline.settle();
  trace.settle();
}

int32_t delay_peak(const Figures& figures) {
  return figures.delay.count() == 0 || figures.terms.unbounded ? no_peak : as_peak(figures.delay.max());
}

int32_t variation_peak(const Figures& figures) {
  return (figures.rolled_up ? figures.variation : figures.delay).count() == 0 ? no_peak
                                                                              : as_peak(figures.highest_variation());
}

std::vector<Terms> Summariser::terms_of(const match::Verdict& verdict, Segment segment, const match::Entry& entry) {
  std::vector<Terms> terms;
  terms.reserve(entry.circumstances.size());
  Label label{.segment = segment, .from = labels_.number_of(entry.from)};
  if (!entry.carrier.empty()) label.carrier = labels_.number_of(entry.carrier);
  for (const std::string& carrier : entry.other_carriers) label.other_carriers.push_back(labels_.number_of(carrier));
  for (const match::Circumstances& given : entry.circumstances) {
    label.to.clear();
    label.unknown_because.clear();
    for (const std::string& probe : given.to) label.to.push_back(labels_.number_of(probe));
    for (const auto& [reason, probe] : given.unknown_because)
      label.unknown_because.emplace_back(stored_as(reason, level_), labels_.number_of(probe));
    terms.push_back({.label = labels_.intern(label),
                     .one_in = given.one_in,
                     .loss_wait_ms = verdict.loss_wait_ms,
                     .basis = given.delay_error ? given.basis : batch::Basis::traffic,
                     .unbounded = !given.delay_error,
                     .delay_error_ns = static_cast<uint64_t>(given.delay_error.value_or(0ns).count()),
                     .variation_error_ns = static_cast<uint64_t>(given.variation_error.count()),
                     .suspects = level_ >= 2 ? given.suspects : ClockSuspects::unrecorded});
  }
  return terms;
}

Figures& Summariser::summarise(const match::Counts& counts, std::span<const int32_t> delays, const Terms& terms,
                               RowKind kind, const match::Entry* path) {
  figures_.vanished = path != nullptr ? path->vanished : 0;
  figures_.unsampled.clear();
  if (path != nullptr)
    figures_.unsampled = {path->passed, path->untold, path->deserted, path->relieves, path->rowless, path->watches};
  figures_.traffic = path != nullptr ? path->traffic : std::nullopt;
  figures_.classes.clear();
  figures_.extras = extras_of(counts);
  figures_.delivered = counts.delivered;
  figures_.lost = counts.lost;
  figures_.unknown = counts.unknown;
  figures_.pending = counts.pending;
  figures_.duplicates = counts.duplicates;
  if (delays.empty()) {
    // A bound on no packets must not widen the bound of a roll-up.
    figures_.terms = {.label = terms.label, .one_in = terms.one_in, .loss_wait_ms = terms.loss_wait_ms};
    figures_.delay.clear();
    return figures_;
  }
  figures_.terms = terms;
  if (delays.size() == 1) {
    figures_.delay.assign_one(delays.front());
    return figures_;
  }
  figures_.delay.assign(delays, most_buckets(kind));
  if (figures_.delay.error() == 0) return figures_;
  figures_.p50 = figures_.delay.exact_percentile(50, delays, scratch_);
  figures_.p99 = figures_.delay.exact_percentile(99, delays, scratch_);
  return figures_;
}

void fill_row(Row& row, const Figures& figures, const Labels& labels) {
  fill_names(row, figures.terms.label, labels);
  fill_numbers(row, figures);
}

void fill_names(Row& row, LabelId id, const Labels& labels) {
  const Label& label = labels[id];
  row.segment = label.segment;
  row.from = labels.probe(label.from);
  row.to.clear();
  row.to.reserve(label.to.size());
  for (const ProbeNumber probe : label.to) row.to.push_back(labels.probe(probe));
  row.unknown_because.clear();
  for (const auto& [reason, probe] : label.unknown_because)
    row.unknown_because.push_back({reason, labels.probe(probe)});
  row.carrier = labels.carrier_of(id);
  row.other_carriers.clear();
  for (const ProbeNumber carrier : label.other_carriers) row.other_carriers.push_back(labels.probe(carrier));
}

void fill_numbers(Row& row, const Figures& figures) {
  fill_all_but_time(row, figures);
  if (has_time(figures))
    row.availability = figures.timeline.reckon(row.time + row.seconds, {row.one_in, figures.allows_for_sampling}).sum;
  if (figures.allows_for_sampling) widen_variation(row);
}

void fill_report_numbers(Row& row, const Figures& figures, const RangeSet& left_out, const Timeline& there) {
  fill_all_but_time(row, figures);
  row.highest_delays = highest_in(figures, figures.delay, 0);
  if (figures.rolled_up) row.highest_variations = highest_in(figures, figures.variation, figures.variation_blur);
  row.watches.clear();
  if (has_time(figures)) {
    const Second end = row.time + row.seconds;
    RangeSet ending_inside;
    for (const SlotRange& range : left_out)
      ending_inside |= range.end > row.time && range.end < end ? range : SlotRange();
    const auto marked =
        ending_inside.empty() ? std::nullopt : std::optional(figures.timeline.after(ending_inside, there));
    const Timeline& timeline = marked ? *marked : figures.timeline;
    const Reckoning path = timeline.reckon(end, {row.one_in, true}, left_out);
    row.availability = path.sum;
    // A row with a trace is for finding incidents.
    if (row.episodes.empty() && figures.trace.volumes.empty()) row.episodes = stretches_in(path);
    for (const WatchedSeconds& watch : timeline.watches()) {
      const Reckoning own = timeline.of(watch).reckon(end, {row.one_in, true}, left_out);
      row.watches.push_back({watch.id, own.sum, stretches_in(own)});
    }
    add_up_seconds(row, figures.timeline);
  }
  widen_variation(row);
}

}  // namespace sojourn::results
