#include "samples/verdicts.h"

#include <algorithm>
#include <set>

namespace sojourn::samples {
namespace {

FlowKey flow_number(uint32_t number) {
  FlowKey flow{.src_port = static_cast<uint16_t>(number * 7919), .dst_port = 443, .proto = 6};
  const bool is_v6 = number % 3 == 0;
  flow.src = *parse_address(is_v6 ? fmt::format("2001:db8:{:x}::1", number % 4096)
                                  : fmt::format("10.1.{}.{}", number / 256 % 256, number % 256));
  flow.dst = *parse_address(is_v6 ? "2001:db8:ffff::9" : fmt::format("10.{}.0.9", 2 + number % 2));
  flow.dscp = number % 5 == 0 ? 46 : 0;
  return flow;
}

match::Circumstances random_circumstances(std::mt19937_64& random, const std::string& from) {
  match::Circumstances given{.to = {random() % 4 == 0 ? "far-2" : "far-1"}, .one_in = random() % 8 == 0 ? 1U : 16U};
  if (random() % 16 != 0) given.delay_error = Nanos(random() % 300'000);
  given.variation_error = Nanos(random() % 5000);
  given.basis = static_cast<batch::Basis>(random() % 4);
  if (random() % 8 == 0) given.unknown_because = {{Reason::capture_drops, random() % 2 == 0 ? from : "far-1"}};
  return given;
}

void add_flow(std::mt19937_64& random, match::Entry& entry, uint32_t flow, int32_t base_us) {
  match::Tally tally{.flow = flow, .circumstances = static_cast<uint32_t>(random() % entry.circumstances.size())};
  tally.first_delay = static_cast<uint32_t>(entry.delays_us.size());
  tally.timed = static_cast<uint32_t>(random() % 8 == 0 ? random() % 150 : random() % 3);
  tally.counts.delivered = tally.timed;
  if (tally.timed == 0 || random() % 6 == 0) {
    const auto few = [&] { return static_cast<uint32_t>(random() % 4); };
    tally.counts = {tally.timed + few(), few(), few(), 0, few()};
  }
  for (uint32_t i = 0; i < tally.timed; ++i) {
    entry.delays_us.push_back(base_us + static_cast<int32_t>(random() % (random() % 100 == 0 ? 900'000 : 2000)));
  }
  match::Counts& path = entry.path.counts;
  path = {path.delivered + tally.counts.delivered, path.lost + tally.counts.lost, path.unknown + tally.counts.unknown,
          0, path.duplicates + tally.counts.duplicates};
  entry.path.timed += tally.timed;
  entry.flows.push_back(tally);
}

}  // namespace

match::Verdict random_verdict(std::mt19937_64& random, Second time, const std::string& src_site,
                              const std::string& dst_site, uint32_t flows) {
  match::Verdict verdict{.time = time, .src_site = src_site, .dst_site = dst_site, .loss_wait_ms = 2000};
  for (uint32_t flow = 0; flow < flows; ++flow) verdict.flows.push_back(flow_number(2 * flow + random() % 2));
  for (const match::Segment segment : {match::Segment::egress, match::Segment::wan, match::Segment::end_to_end}) {
    match::SegmentVerdict& one =
        verdict.segments.emplace_back(match::SegmentVerdict{.segment = segment, .settled = true});
    for (const char* probe : {"-1", "-2"}) {
      if (random() % 3 == 0) continue;
      match::Entry& entry = one.entries.emplace_back(match::Entry{.from = src_site + probe});
      for (int kind = 0; kind < 2; ++kind) entry.circumstances.push_back(random_circumstances(random, entry.from));
      for (uint32_t flow = 0; flow < flows; ++flow) {
        if (random() % 4 != 0) add_flow(random, entry, flow, segment == match::Segment::egress ? -300 : 19'000);
      }
    }
  }
  return verdict;
}

void add_carriers(match::Verdict& verdict) {
  if (verdict.time % 5 == 0) return;
  for (match::Entry& entry :
       std::ranges::find(verdict.segments, match::Segment::wan, &match::SegmentVerdict::segment)->entries) {
    entry.carrier = verdict.time % 7 == 0 ? "Green" : "Blue";
    if (verdict.time % 11 == 0) entry.other_carriers = {"Red"};
  }
}

match::Verdict plain_verdict(std::mt19937_64& random, Second time, const std::string& src_site,
                             const std::string& dst_site, uint32_t flows) {
  const auto draw = [&](uint64_t count) { return static_cast<uint32_t>(random() % count); };
  match::Verdict verdict{.time = time, .src_site = src_site, .dst_site = dst_site};
  std::set<FlowKey> keys;
  for (FlowKey key; keys.size() < flows; keys.insert(key)) {
    for (Address* address : {&key.src, &key.dst}) (*address)[draw(4) == 0 ? draw(16) : 14 + draw(2)] = draw(3) * 127;
    key = {key.src,
           key.dst,
           static_cast<uint16_t>(draw(3) == 0 ? draw(20) : random()),
           static_cast<uint16_t>(draw(3) == 0 ? random() : draw(20)),
           static_cast<uint8_t>(draw(2) * 255),
           static_cast<uint8_t>(draw(9) == 0 ? 63 : 0)};
  }
  verdict.flows.assign(keys.begin(), keys.end());
  std::ranges::shuffle(verdict.flows, random);
  for (uint32_t segment = draw(4); segment < match::segment_count; ++segment) {
    const match::Entry entry{.from = "p", .circumstances = {{.delay_error = 5us}, {.to = {"q"}}}};
    verdict.segments.push_back({static_cast<match::Segment>(segment), true, {}, {entry}});
  }
  const uint64_t spread = uint64_t{1} << draw(33);
  for (uint32_t flow = 0; flow < flows; ++flow) {
    const uint32_t packets = 1 + draw(draw(3) == 0 ? 34 : 2);
    std::vector<uint32_t> sums(packets, 1000 + draw(draw(9) == 0 ? 90 : 3));
    for (match::SegmentVerdict& segment : verdict.segments) {
      match::Entry& entry = segment.entries.front();
      const match::Counts counts{.delivered = packets, .duplicates = draw(5) == 0 ? packets * draw(5) : 0};
      entry.flows.push_back({flow, draw(2), counts, static_cast<uint32_t>(entry.delays_us.size()), packets});
      for (uint32_t& sum : sums) {
        const uint32_t delay = segment.segment == match::Segment::end_to_end ? sum : draw(spread);
        entry.delays_us.push_back(static_cast<int32_t>(delay));
        sum += delay;
      }
    }
  }
  return verdict;
}

results::Block ChainMaker::next(std::span<const match::Verdict> verdicts) {
  return next(verdicts, results::encode_body(verdicts));
}

results::Block ChainMaker::next(std::span<const match::Verdict> verdicts, SharedBytes body) {
  for (const match::Verdict& verdict : verdicts) {
    const config::SiteId src = config::id_of(verdict.src_site);
    const auto lane = config::Lane::between(src, config::id_of(verdict.dst_site));
    for (const match::SegmentVerdict& one : verdict.segments) {
      if (one.settled) final_ranges_.add(lane, verdict.time, match::segment_bit(src == lane.low ? 0 : 1, one.segment));
    }
  }
  last_ = {.shard = last_.shard,
           .height = last_.height + 1,
           .parent = last_.height == 0 ? results::Hash{} : results::hash_of(last_),
           .body = results::hash_of_body(body),
           .final_ranges = final_ranges_.encode()};
  return {last_, std::move(body)};
}

}  // namespace sojourn::samples
