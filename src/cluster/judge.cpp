#include "cluster/judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {

namespace {

/// Only a guess, which can cost time and nothing else: packets are still missing though the slowest should be in.
bool looks_lost(const match::SegmentVerdict& segment, Nanos reported_past_second) {
  constexpr Nanos margin = 30ms;
  int32_t slowest_us = 0;
  uint32_t pending = 0;
  for (const match::Entry& entry : segment.entries) {
    pending += entry.path.counts.pending;
    if (!entry.delays_us.empty()) slowest_us = std::max(slowest_us, std::ranges::max(entry.delays_us));
  }
  return pending > 0 && Micros(slowest_us) + margin <= reported_past_second;
}

bool waits_in_full(const match::Judgement& judgement, Second second) {
  Slot reported = latest_slot;
  for (const auto& [probe, slot] : judgement.awaited) reported = std::min(reported, slot);
  return std::ranges::all_of(judgement.verdicts, [&](const match::Verdict& verdict) {
    return std::ranges::all_of(verdict.segments, [&](const match::SegmentVerdict& segment) {
      return segment.settled || looks_lost(segment, start_of(reported - first_slot_of(second + 1)));
    });
  });
}

}  // namespace

void Bin::add(const match::Verdict* verdict) {
  const std::scoped_lock lock(mutex_);
  verdicts_.emplace_back(verdict);
}

void Bin::empty_out() {
  decltype(verdicts_) taken;
  const std::scoped_lock lock(mutex_);
  taken.swap(verdicts_);
}

Findings Judge::hear(const Docket& docket, size_t budget_bytes) {
  if (network_ != docket.era.network) {
    matcher_.emplace(network_ = docket.era.network);
    loaded_.clear();
    gaps_.clear();
  }
  update_gaps(docket);
  Findings findings;
  Second second = docket.questions.front().second;
  for (const Question& question : docket.questions) {
    if (question.second != second) {
      if (second == docket.questions.front().second) budget_bytes = std::max(budget_bytes, 2 * findings.bytes_read);
      if (findings.bytes_read > budget_bytes) break;
      second = question.second;
    }
    findings.findings.push_back(answer(docket, question, findings));
  }
  return findings;
}

void Judge::forget_before(Slot slot) {
  if (!matcher_ || std::exchange(forgotten_before_, slot) == slot) return;
  matcher_->forget({earliest_slot, slot});
  for (auto& [probe, slots] : loaded_) slots -= SlotRange{earliest_slot, slot};
}

void Judge::update_gaps(const Docket& docket) {
  for (const auto& [probe, usable] : docket.input) {
    std::vector<batch::Gap>& given = gaps_[probe];
    if (given == usable.gaps) continue;
    for (batch::Gap& gap : given) {
      gap.slots.end = gap.slots.begin;
      matcher_->add(gap);
    }
    given = usable.gaps;
    for (const batch::Gap& gap : given) matcher_->add(gap);
  }
}

bool Judge::feed(const Docket& docket, config::Lane lane, SlotRange slots, Findings& findings) {
  bool fed = false;
  for (const config::SiteId site : {lane.low, lane.high}) {
    for (const config::ProbeId probe : network_->site(site)->probes)
      fed |= feed(probe, docket.input.at(probe), slots, findings);
  }
  return fed;
}

bool Judge::feed(config::ProbeId probe, const Usable& usable, SlotRange slots, Findings& findings) {
  RangeSet& loaded = loaded_[probe];
  bool fed = false;
  for (const auto& [incarnation, held] : usable.runs) {
    const RangeSet wanted = (held & slots) - loaded;
    for (const SlotRange range : wanted) {
      for (Slot slot = range.begin; slot < range.end; ++slot) {
        const store::BatchId id{probe, slot, incarnation};
        const auto part = store_.load(id, only(shard_));
        if (!part) spdlog::warn("saved input is damaged: {}", part.error().message);
        findings.damaged |= !part;
        if (!part || part->shards == 0) {
          findings.missing.push_back(store::holding_of(id, only(shard_)));
          continue;
        }
        findings.bytes_read += part->bytes();
        matcher_->add(part->batch);
        loaded.add(slot);
        fed = true;
      }
    }
  }
  return fed;
}

Finding Judge::answer(const Docket& docket, const Question& question, Findings& findings) {
  const SlotRange usual = docket.era.reach(question.second, Reach::usual);
  feed(docket, question.lane, usual, findings);
  match::Judgement judgement = matcher_->judge(question.lane, question.second, question.wanted);
  const bool reads_wide =
      std::ranges::any_of(judgement.awaited, [&](const auto& awaited) { return !usual.contains(awaited.second); });
  if (reads_wide && feed(docket, question.lane, docket.era.reach(question.second, Reach::widest), findings)) {
    judgement = matcher_->judge(question.lane, question.second, question.wanted);
  }
  Finding finding{question,
                  static_cast<match::SegmentSet>(judgement.settled & question.wanted),
                  {},
                  reads_wide,
                  waits_in_full(judgement, question.second),
                  std::move(judgement.clock_blame)};
  for (size_t direction = 0; direction < 2; ++direction) {
    match::Verdict& verdict = judgement.verdicts[direction];
    if (std::ranges::all_of(verdict.segments, [](const auto& segment) { return segment.entries.empty(); })) continue;
    finding.verdicts[direction] =
        VerdictPtr(new match::Verdict(std::move(verdict)), [weak = bin_](const match::Verdict* dead) {
          const std::shared_ptr<Bin> bin = weak.lock();
          bin ? bin->add(dead) : delete dead;
        });
  }
  return finding;
}

}  // namespace sojourn::cluster
