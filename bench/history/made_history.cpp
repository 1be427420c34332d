#include "made_history.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "base/range_set.h"
#include "emulator/chance.h"

namespace sojourn::bench {
namespace {

using emulator::Chance;
using emulator::key_of;
using match::Segment;

constexpr uint32_t one_in = 16;
constexpr uint16_t telecommand_port = 7001;
constexpr uint8_t voice_dscp = 46;
constexpr Second outage_length = 8;
/// It has traffic in every second, and this many times the flows.
constexpr SlotRange last_minute{period_end - 60, period_end};
constexpr int last_minutes_share = 4;

double weight_of(int src, int dst) { return 1.0 / ((src + 1) * (dst + 1)); }

Address address_of(int site, uint64_t host, bool is_ipv6) {
  Address address = is_ipv6 ? Address{0x20, 0x01, 0x0d, 0xb8} : Address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10};
  address[is_ipv6 ? 5 : 13] = static_cast<uint8_t>(site);
  address[14] = static_cast<uint8_t>(host >> 8);
  address[15] = static_cast<uint8_t>(host);
  return address;
}

/// One flow in three lasts for ever. The others last an hour.
FlowKey flow_at(Second time, int src, int dst, uint32_t rank) {
  constexpr std::array<uint16_t, 8> ports{443, 443, 443, 80, 53, 22, 5004, telecommand_port};
  const uint64_t key = key_of(src, dst, rank, rank % 3 == 0 ? 0 : time / hour);
  const uint16_t port = ports.at(key % ports.size());
  return {.src = address_of(src, key >> 8, rank % 5 == 4),
          .dst = address_of(dst, key >> 24, rank % 5 == 4),
          .src_port = static_cast<uint16_t>(key >> 40 | 0x8000),
          .dst_port = port,
          .proto = static_cast<uint8_t>(port > 443 || port == 53 ? 17 : 6),
          .dscp = port == 5004 ? voice_dscp : uint8_t{0}};
}

match::Entry empty_entry(const match::Verdict& verdict, Segment segment, size_t carrier) {
  const auto probe = [&](int stage) {
    return fmt::format("{}-{}{}", stage < 2 ? verdict.src_site : verdict.dst_site, stage % 3 == 0 ? 'e' : 'h',
                       carrier + 1);
  };
  const int from = segment == Segment::end_to_end ? 0 : static_cast<int>(segment);
  const int to = segment == Segment::end_to_end ? 3 : from + 1;
  return {.from = probe(from),
          .circumstances = {{{probe(to)}, one_in, 50us, 4us, batch::Basis::anchor}},
          .carrier = segment == Segment::wan ? carriers.at(carrier) : ""};
}

void count_for_watch(match::Entry& entry, std::string_view watch, const match::Counts& counts) {
  const uint32_t id = config::id_of(watch);
  auto tally = std::ranges::lower_bound(entry.watches, id, {}, &match::WatchTally::id);
  if (tally == entry.watches.end() || tally->id != id) tally = entry.watches.insert(tally, {id, one_in});
  tally->sent += counts.sent();
  tally->delivered += counts.delivered;
  tally->lost += counts.lost;
}

/// For the verdict's last flow. Each site takes a fixed time.
void add_rows(match::Verdict& verdict, size_t carrier, std::span<const int32_t> wan_delays, uint32_t lost) {
  constexpr int32_t site_us = 120;
  const FlowKey& flow = verdict.flows.back();
  const auto delivered = static_cast<uint32_t>(wan_delays.size());
  for (auto& [segment, settled, waiting_for, entries] : verdict.segments) {
    match::Entry& entry = entries[carrier];
    const bool has_wan = segment == Segment::wan || segment == Segment::end_to_end;
    const match::Counts counts{delivered + (segment == Segment::egress ? lost : 0), has_wan ? lost : 0};
    if (counts.sent() == 0) continue;
    entry.flows.push_back(
        {static_cast<uint32_t>(verdict.flows.size() - 1), 0, counts, entry.path.timed, counts.delivered});
    for (uint32_t index = 0; index < counts.delivered; ++index)
      entry.delays_us.push_back(has_wan ? wan_delays[index] + (segment == Segment::wan ? 0 : 2 * site_us) : site_us);
    entry.path.timed = entry.path.counts.delivered += counts.delivered;
    entry.path.counts.lost += counts.lost;
    if (flow.dst_port == telecommand_port) count_for_watch(entry, "telecommand", counts);
    if (flow.dscp == voice_dscp) count_for_watch(entry, "voice", counts);
  }
}

}  // namespace

MadeHistory::MadeHistory(Shape shape) : shape_(shape) {
  for (int src = 0; src < shape.sites; ++src) {
    for (int dst = 0; dst < shape.sites; ++dst) all_weights_ += src == dst ? 0 : weight_of(src, dst);
  }
  for (const Second start : hours()) {
    if (start < month_start() ? start % (7 * day) != 0 : start % day != 9 * hour) continue;
    const uint64_t key = key_of(shape.seed, start);
    const Second begin = start + 600 + static_cast<Second>(key % 2400);
    outages_.push_back(
        {{begin, begin + outage_length}, static_cast<int>((key >> 16) % shape.sites), outages_.size() % 2});
  }
}

std::string MadeHistory::network_file() const {
  std::string text;
  for (int site = 0; site < shape_.sites; ++site) {
    text += fmt::format(
        "[[site]]\nname = \"{0}\"\nprefixes = [\"10.{1}.0.0/16\", \"2001:db8:{1:x}::/48\"]\nlink_mbps = 2000\n",
        site_name(site), site);
    for (size_t carrier = 0; carrier < carriers.size(); ++carrier) {
      text += fmt::format(
          "[[probe]]\nname = \"{0}-e{1}\"\nsite = \"{0}\"\nposition = \"edge\"\nclock = {3}\n"
          "[[probe]]\nname = \"{0}-h{1}\"\nsite = \"{0}\"\nposition = \"handoff\"\ncarrier = \"{2}\"\nclock = {3}\n",
          site_name(site), carrier + 1, carriers.at(carrier), R"({source = "declared", max_error_us = 25})");
    }
  }
  return text + fmt::format(R"([sampling]
one_in = {0}
[[watch]]
name = "telecommand"
dst_port = {1}
one_in = {0}
[[watch]]
name = "voice"
dscp = {2}
[[sla]]
max_loss_percent = 0.5
max_p99_delay_ms = 320
min_availability_percent = 99
[[sla]]
watch = "telecommand"
max_loss_percent = 0.2
[[sla]]
watch = "voice"
max_p99_variation_ms = 30
[[maintenance]]
carrier = "{3}"
start = {4:%FT%TZ}
end = {5:%FT%TZ}
)",
                            one_in, telecommand_port, voice_dscp, carriers[0], fmt::gmtime(maintenance().begin),
                            fmt::gmtime(maintenance().end));
}

std::vector<Second> MadeHistory::hours() const {
  std::vector<Second> starts;
  // Incidents are sought in the hours after a period too.
  for (Second start = year_start(); start < period_end + 3 * hour; start += start < month_start() ? day : hour)
    starts.push_back(start);
  return starts;
}

void MadeHistory::add_verdicts(Second start, int src, int dst, std::vector<match::Verdict>& verdicts) const {
  RangeSet seconds =
      (RangeSet(last_minute) & SlotRange{start, start + hour}) | SlotRange{start, start + shape_.seconds_an_hour};
  const auto outage =
      std::ranges::lower_bound(outages_, start, {}, [](const Outage& one) { return one.seconds.begin; });
  const bool is_hit =
      outage != outages_.end() && outage->seconds.begin < start + hour && (outage->site == src || outage->site == dst);
  const SlotRange around = is_hit ? SlotRange{outage->seconds.begin - 1, outage->seconds.end + 1} : SlotRange{};
  seconds |= around;
  for (const SlotRange& range : seconds) {
    for (Second time = range.begin; time < range.end; ++time) {
      verdicts.push_back(verdict_at(time, src, dst, around.contains(time) ? &*outage : nullptr));
    }
  }
}

/// Every carrier of every path has one, and the rest are shared out very unevenly.
uint32_t MadeHistory::flows_at(Second time, int src, int dst) const {
  const int all = shape_.flows * (last_minute.contains(time) ? last_minutes_share : 1);
  const int spare = std::max(all - 2 * shape_.sites * (shape_.sites - 1), 0);
  return 2 + static_cast<uint32_t>(std::lround(spare * weight_of(src, dst) / all_weights_));
}

match::Verdict MadeHistory::verdict_at(Second time, int src, int dst, const Outage* outage) const {
  match::Verdict verdict{time, site_name(src), site_name(dst), 2000};
  for (const Segment segment : {Segment::egress, Segment::wan, Segment::ingress, Segment::end_to_end})
    verdict.segments.push_back(
        {segment, true, {}, {empty_entry(verdict, segment, 0), empty_entry(verdict, segment, 1)}});
  Chance chance(key_of(shape_.seed, time, src, dst));
  const auto least_us =
      static_cast<double>(5000 + key_of(shape_.seed, std::min(src, dst), std::max(src, dst)) % 295'000);
  for (uint32_t rank = 0, flows = flows_at(time, src, dst); rank < flows; ++rank) {
    const size_t carrier = rank % carriers.size();
    const bool is_down = outage != nullptr && outage->carrier == carrier && outage->seconds.contains(time);
    // Loss and queues come in bursts, which make 0.1% of loss in all.
    const bool is_troubled = outage == nullptr && chance.unit() < 0.004;
    std::vector<int32_t> delays;
    uint32_t lost = 0;
    for (uint32_t packet = 0; packet < 2 + 16 / (rank + 1); ++packet) {
      if (is_down || (is_troubled && packet > 0 && chance.unit() < 0.3)) {
        ++lost;
      } else {
        delays.push_back(static_cast<int32_t>(least_us - (is_troubled ? 8000 : 300) * std::log(1 - chance.unit())));
      }
    }
    verdict.flows.push_back(flow_at(time, src, dst, rank));
    add_rows(verdict, carrier, delays, lost);
  }
  for (match::SegmentVerdict& one : verdict.segments)
    std::erase_if(one.entries, [](const match::Entry& entry) { return entry.flows.empty(); });
  return verdict;
}

}  // namespace sojourn::bench
