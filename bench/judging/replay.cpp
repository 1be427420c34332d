#include "replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

namespace sojourn::replay {
namespace {

/// No scout looks further back than this.
constexpr Second scouts_patience = 15;
/// Far beyond the reach of any verdict.
constexpr Second judges_patience = 600;

using Awaited = std::vector<std::pair<config::ProbeId, Slot>>;

Nanos thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Holds the replay to the matcher's word, so that a build which awaits too late a slot is seen to settle later.
Slot first_of(const Awaited& awaited) {
  Slot first = latest_slot;
  for (const auto& [probe, slot] : awaited) first = std::min(first, slot);
  return first;
}

/// What is left to do for a lane's second, and from which slot it is worth another try.
struct OpenWork {
  config::Lane lane;
  Second second = 0;
  match::SegmentSet unsettled = 0;
  Slot scout_at = earliest_slot;
  Slot judge_at = earliest_slot;
};

class Pass {
 public:
  /// With no segments `wanted` it only scouts, and adds its notices to `reviews`.
  Pass(const SealedLoad& load, match::SegmentSet wanted, std::shared_ptr<match::Reviews> reviews, Outcome& outcome)
      : load_(load), wanted_(wanted), reviews_(std::move(reviews)), outcome_(outcome), matcher_(load.network) {
    matcher_.consult(reviews_, match::OpenReview::none);
    for (const auto& [slot, reports] : load.reports) {
      for (const batch::Report& report : reports) {
        if (const auto* batch = std::get_if<batch::Batch>(&report)) list_work(*batch);
      }
    }
  }

  void run() {
    for (const Second second : seconds_) {
      const Slot last = first_slot_of(second + 1) - 1;
      while (!open_.empty() && now_ + 1 < last) step(now_ + 1);
      for (const config::Lane lane : lanes_) open_.push_back({lane, second, wanted_});
      step(last);
    }
    while (!open_.empty()) step(now_ + 1);
  }

 private:
  void list_work(const batch::Batch& batch) {
    seconds_.insert(second_of(batch.header.slot));
    for (const batch::EncodedSlice& slice : batch.slices) lanes_.insert(batch::lane_of(batch.header.site, slice));
    for (const batch::Passing& passing : batch.header.passing)
      lanes_.insert(config::Lane::between(batch.header.site, passing.dst));
  }

  void step(Slot slot) {
    now_ = slot;
    const Second oldest = open_.front().second;
    if (second_of(now_) > oldest + judges_patience)
      throw std::runtime_error(fmt::format("second {} stayed open with all its input given", oldest));

    const Nanos start = thread_time();
    if (now_ == first_slot_of(second_of(now_))) {
      matcher_.keep_joins_from(oldest);
      matcher_.forget({earliest_slot, match::reach(*load_.network, oldest, 24h).begin});
    }
    for (; next_ != load_.reports.end() && next_->first <= now_; ++next_) {
      for (const batch::Report& report : next_->second) std::visit([&](const auto& one) { matcher_.add(one); }, report);
    }
    std::vector<match::Verdict> verdicts;
    for (OpenWork& work : open_) {
      if (work.scout_at <= now_) scout(work);
      if (work.unsettled != 0 && work.judge_at <= now_) judge(work, verdicts);
    }
    std::erase_if(open_, [](const OpenWork& work) { return work.unsettled == 0 && work.scout_at == latest_slot; });
    const Nanos judged = thread_time();
    if (wanted_ == 0) return;
    outcome_.judging += judged - start;
    std::ignore = results::encode_body(verdicts);
    outcome_.encoding += thread_time() - judged;
    for (match::Verdict& verdict : verdicts) note_settled(std::move(verdict));
  }

  void scout(OpenWork& work) {
    const match::Scouting found = matcher_.scout(work.lane, work.second);
    work.scout_at = second_of(now_) < work.second + scouts_patience ? first_of(found.awaited) : latest_slot;
    const config::Network& network = *load_.network;
    if (found.clocks_agree) {
      outcome_.notices.emplace(work.second,
                               fmt::format("the clocks of {} and {} agree", network.site(work.lane.low)->name,
                                           network.site(work.lane.high)->name));
    }
    for (const auto& [probe, notice, for_review] : found.notices) {
      if (wanted_ == 0) (*reviews_)[probe].add(notice);
      outcome_.notices.emplace(
          work.second, fmt::format("{}: kind {}, trait {}, 1 in 2^{}, slots {} to {}{}", network.probe(probe)->name,
                                   fmt::underlying(notice.kind), notice.trait, notice.one_in_log2, notice.slots.begin,
                                   notice.slots.end, for_review ? ", for review" : ""));
    }
  }

  void judge(OpenWork& work, std::vector<match::Verdict>& verdicts) {
    match::Judgement judgement = matcher_.judge(work.lane, work.second, work.unsettled, match::Unsettled::nothing);
    work.unsettled &= ~judgement.settled;
    work.judge_at = first_of(judgement.awaited);
    if (judgement.settled != 0) std::ranges::move(judgement.verdicts, std::back_inserter(verdicts));
  }

  void note_settled(match::Verdict verdict) {
    for (match::SegmentVerdict& segment : std::exchange(verdict.segments, {})) {
      if (!segment.settled) continue;
      SettledSegment settled{verdict.time, verdict.src_site, verdict.dst_site, segment.segment, now_};
      for (const match::Entry& entry : segment.entries) {
        settled.counts.delivered += entry.path.counts.delivered;
        settled.counts.lost += entry.path.counts.lost;
        settled.counts.unknown += entry.path.counts.unknown;
      }
      verdict.segments.clear();
      verdict.segments.push_back(std::move(segment));
      settled.body = results::hash_of_body(SharedBytes(results::encode_body(std::span(&verdict, 1))));
      outcome_.segments.push_back(std::move(settled));
    }
  }

  const SealedLoad& load_;
  const match::SegmentSet wanted_;
  std::shared_ptr<match::Reviews> reviews_;
  Outcome& outcome_;
  match::Matcher matcher_;
  std::set<config::Lane> lanes_;
  std::set<Second> seconds_;
  decltype(SealedLoad::reports)::const_iterator next_ = load_.reports.begin();
  Slot now_ = earliest_slot;
  std::vector<OpenWork> open_;  // In order of time.
};

}  // namespace

// A notice can put earlier seconds in doubt. If verdicts read notices as they came, a build that settles sooner would
// give other rows. So a first pass, which is not timed, finds them all.
Outcome replay(const SealedLoad& load) {
  Outcome outcome;
  const auto reviews = std::make_shared<match::Reviews>();
  Pass(load, 0, reviews, outcome).run();
  Pass(load, match::all_segments, reviews, outcome).run();
  return outcome;
}

}  // namespace sojourn::replay
