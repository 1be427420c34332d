#include "cluster/judging/judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "cluster/judging/followed_file.h"

namespace sojourn::cluster {

namespace {

/// `slots`, grown to take in an awaited one.
SlotRange reaching(SlotRange slots, Slot awaited, SlotRange widest) {
  return {std::clamp(awaited, widest.begin, slots.begin), awaited >= slots.end ? widest.end : slots.end};
}

/// Whether the site is owed the same multicast groups under both files. The longest prefix decides, so they can differ
/// only at a prefix that one of them lists.
bool receives_the_same(const config::Network& before, const config::Network& now, config::SiteId site) {
  const auto receives = [&](const config::Network& network, const Prefix& groups) {
    std::pair longest(-1, false);
    for (const config::Multicast& table : network.multicast) {
      for (const Prefix& listed : table.groups) {
        if (listed.length <= groups.length && listed.contains(groups.address))
          longest = std::max(longest, {listed.length, std::ranges::count(table.receivers, site) > 0});
      }
    }
    return longest.second;
  };
  const auto agree_on = [&](const config::Multicast& table) {
    return std::ranges::all_of(table.groups,
                               [&](const Prefix& one) { return receives(before, one) == receives(now, one); });
  };
  return std::ranges::all_of(before.multicast, agree_on) && std::ranges::all_of(now.multicast, agree_on);
}

/// The sites of `now` whose addresses, hubs or groups may have been others under `before`. The longest prefix counts,
/// so one that comes or goes also changes any site with a prefix around it.
std::vector<config::SiteId> readdressed_sites(const config::Network& before, const config::Network& now) {
  const auto prefixes_of = [](const config::Network& network) {
    std::set<std::pair<Prefix, config::SiteId>> prefixes;
    for (const config::Site& site : network.sites) {
      for (const Prefix& prefix : site.prefixes) prefixes.emplace(prefix, site.id);
    }
    return prefixes;
  };
  std::vector<std::pair<Prefix, config::SiteId>> changes;
  std::ranges::set_symmetric_difference(prefixes_of(before), prefixes_of(now), std::back_inserter(changes));
  std::vector<config::SiteId> sites;
  for (const config::Site& site : now.sites) {
    const auto touches_site = [&](const auto& change) {
      return change.second == site.id || std::ranges::any_of(site.prefixes, [&](const Prefix& own) {
               return own.length <= change.first.length && own.contains(change.first.address);
             });
    };
    const config::Site* earlier = before.site(site.id);
    if (std::ranges::any_of(changes, touches_site) || (earlier != nullptr && earlier->via != site.via) ||
        !receives_the_same(before, now, site.id))
      sites.push_back(site.id);
  }
  return sites;
}

bool has_gaps_in_reach(const Docket& docket, const Question& question) {
  const auto is_in_reach = [reach = docket.era.reach(question.second, Reach::widest)](const batch::Gap& gap) {
    return gap.slots.begin < reach.end && reach.begin < gap.slots.end;
  };
  return std::ranges::any_of(match::sites_of(*docket.era.network, question.lane), [&](config::SiteId site) {
    return std::ranges::any_of(docket.input.at(site)->probes,
                               [&](const auto& probe) { return std::ranges::any_of(probe.second.gaps, is_in_reach); });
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

void Judge::prepare(const Docket& docket) {
  const bool is_same_era = std::exchange(version_, docket.era.version) == docket.era.version;
  most_read_bytes_ = docket.most_read_bytes;
  era_slots_ = {first_slot_of(docket.era.seconds.begin), first_slot_of(docket.era.seconds.end)};
  if (!docket.input.empty()) timeline_ = docket.input.begin()->second->timeline;
  if (!is_same_era || network_ != docket.era.network)
    return start_afresh(docket, std::bind_front(&Judge::reread, this));
  matcher_->consult(docket.reviews, docket.open_review);
  for (const auto& [site, input] : docket.input) {
    for (const auto& [probe, usable] : input->probes) update_gaps(probe, usable);
  }
}

void Judge::start_afresh(const Docket& docket, match::Reread reread) {
  matcher_.emplace(network_ = docket.era.network, std::move(reread));
  loaded_.clear();
  gaps_.clear();
  superseded_.clear();
  prepare(docket);
}

SharedBytes Judge::reread(const batch::Header& header, config::SiteId peer, batch::Direction direction) {
  const auto [part, is_new] = reread_.try_emplace({header.probe, header.slot, header.incarnation});
  if (is_new) part->second = store_.load(part->first, only(shard_)).value_or(store::Part());
  for (const batch::EncodedSlice& slice : part->second.slices) {
    if (slice.peer == peer && slice.direction == direction) return slice.bytes;
  }
  misled_ = true;
  return {};
}

void Judge::read(const std::pair<config::ProbeId, Usable>& probe, const RangeSet& slots, Findings& findings,
                 auto take) {
  for (const auto& [incarnation, held] : probe.second.runs) {
    const RangeSet wanted = held & slots;
    for (const SlotRange range : wanted) {
      for (Slot slot = range.begin; slot < range.end && findings.bytes_read <= most_read_bytes_; ++slot) {
        const store::BatchId id{probe.first, slot, incarnation};
        const auto part = store_.load(id, only(shard_));
        if (!part) spdlog::warn("cannot read saved input: {}", part.error().message);
        findings.damaged |= !part;
        if (!part || part->shards == 0) {
          findings.missing.push_back(store::holding_of(id, only(shard_)));
          continue;
        }
        findings.bytes_read += part->bytes();
        take(*part);
      }
    }
  }
}

void Judge::add(const store::Part& part) {
  const std::shared_ptr<const batch::Header> header =
      timeline_ ? with_followed_file(part.header, *timeline_, version_) : part.header;
  note_version(*header);
  if (header->out_of_touch) out_of_touch_[header->probe].add(header->slot);
  matcher_->add(header, part.slices);
  loaded_[header->probe].add(header->slot);
}

void Judge::skim(const Docket& docket, Slot kept_from, Findings& findings) {
  for (const Skim& skim : docket.skims) {
    if (timeline_ != skim.input->timeline) timeline_ = skim.input->timeline;
    read(skim.input->probes[skim.position], skim.slots, findings, [&](const store::Part& part) {
      findings.contents.note(*timeline_, skim.site, skim.position, part);
      const batch::Header& header = *part.header;
      if ((skim.has_lanes_to_judge || !part.slices.empty()) && header.slot >= kept_from &&
          !loaded_[header.probe].contains(header.slot))
        add(part);
    });
  }
}

Findings Judge::skim(const Docket& docket) {
  most_read_bytes_ = docket.most_read_bytes;
  Findings findings;
  skim(docket, latest_slot, findings);
  return findings;
}

Findings Judge::hear_live(const Docket& docket) {
  // Skims go with any era, and must not cost the matcher what it holds.
  if (!matcher_ || !docket.questions.empty()) prepare(docket);
  Findings findings;
  skim(docket, forgotten_before_, findings);
  for (const Question& question : docket.questions) findings.findings.push_back(answer(docket, question, findings));
  return findings;
}

Findings Judge::hear(const Docket& docket, size_t budget_bytes, size_t most_seconds) {
  // Going back would leave the later input in memory.
  if (docket.era.reach(docket.questions.front().second, Reach::usual).begin < forgotten_before_) network_ = nullptr;
  prepare(docket);
  Findings findings;
  size_t found_bytes = 0;
  size_t reading_budget = budget_bytes;
  const Second first = docket.questions.front().second;
  Second second = first;
  for (const Question& question : docket.questions) {
    if (question.second != second) {
      if (second == first) reading_budget = std::max(budget_bytes, 2 * findings.bytes_read);
      if (findings.bytes_read > reading_budget || found_bytes > budget_bytes || --most_seconds == 0) break;
      second = question.second;
    }
    forget_before(docket.era.reach(second, Reach::usual).begin);
    Finding finding = answer(docket, question, findings);
    if (findings.bytes_read > most_read_bytes_) break;
    found_bytes += findings.findings.emplace_back(std::move(finding)).bytes;
  }
  return findings;
}

void Judge::forget_before(Slot slot) {
  if (std::exchange(forgotten_before_, slot) == slot || !matcher_) return;
  matcher_->forget({earliest_slot, slot});
  for (auto& [probe, slots] : loaded_) slots -= SlotRange{earliest_slot, slot};
  for (auto& [probe, slots] : out_of_touch_) slots -= SlotRange{earliest_slot, slot};
}

void Judge::update_gaps(config::ProbeId probe, const Usable& usable) {
  matcher_->expect(probe, usable.term);
  std::vector<batch::Gap>& given = gaps_[probe];
  if (given == usable.gaps) return;
  for (batch::Gap& gap : given) {
    gap.slots.end = gap.slots.begin;
    matcher_->add(gap);
  }
  given = usable.gaps;
  for (const batch::Gap& gap : given) matcher_->add(gap);
}

bool Judge::feed(const Docket& docket, config::Lane lane, auto slots_of, Findings& findings) {
  bool fed = false;
  for (const config::SiteId site : match::sites_of(*network_, lane)) {
    const auto& probes = docket.input.at(site)->probes;
    for (uint32_t position = 0; position < probes.size(); ++position) {
      const config::ProbeId probe = probes[position].first;
      const RangeSet slots = RangeSet(slots_of(probe)) - loaded_[probe];
      if (slots.empty() || std::ranges::count(network_->site(site)->probes, probe) == 0) continue;
      read(probes[position], slots, findings, [&](const store::Part& part) {
        if (docket.scouts) findings.contents.note(*timeline_, site, position, part);
        add(part);
        fed = true;
      });
    }
  }
  return fed;
}

/// Probes that follow the wrong version agree with each other, so only the verdict's own file shows that they are
/// wrong.
void Judge::note_version(const batch::Header& header) {
  const uint64_t version = header.network_version;
  const SlotRange wrong_in =
      version < version_ ? SlotRange{era_slots_.begin, latest_slot} : SlotRange{earliest_slot, era_slots_.end};
  if (version == 0 || version == version_ || !wrong_in.contains(header.slot) || !superseded_.insert(version).second)
    return;
  if (const config::NetworkPtr followed = timeline_->network(version))
    return matcher_->supersede(version, wrong_in, readdressed_sites(*followed, *network_));
  // One that is forgotten may have had any addresses. A newer one was lost in a restore, and was right at the time.
  if (version < version_) matcher_->supersede(version, wrong_in, readdressed_sites({}, *network_));
}

auto Judge::with_input(const Docket& docket, const Question& question, auto ask, bool& reads_wide, Findings& findings) {
  const Era& era = docket.era;
  auto outcome = ask();
  // The rest stays on the disk, but for the probes that are asked for: most verdicts that read far back need one stage.
  const auto awaited_of = [&](config::ProbeId probe) {
    const auto awaited = std::ranges::find(outcome.awaited, probe, [](const auto& one) { return one.first; });
    if (awaited == outcome.awaited.end()) return SlotRange{};
    const SlotRange slots =
        reaching(era.likely_reach(question.second), awaited->second, era.reach(question.second, Reach::widest));
    const SlotRange usual = era.reach(question.second, Reach::usual);
    reads_wide |= slots.begin < usual.begin || slots.end > usual.end;
    return slots;
  };
  while (!outcome.awaited.empty() && feed(docket, question.lane, awaited_of, findings)) outcome = ask();
  return outcome;
}

std::vector<config::ProbeId> Judge::out_of_touch(config::Lane lane, SlotRange slots) const {
  std::vector<config::ProbeId> probes;
  for (const config::SiteId id : match::sites_of(*network_, lane)) {
    const config::Site* site = network_->site(id);
    if (site == nullptr) continue;
    std::ranges::copy_if(site->probes, std::back_inserter(probes), [&](config::ProbeId probe) {
      return out_of_touch_.contains(probe) && out_of_touch_.at(probe).overlaps(slots);
    });
  }
  return probes;
}

std::vector<config::ProbeId> Judge::deferred_to(const Docket& docket, const Question& question) const {
  if (!docket.defers_to_reviews || question.wanted == 0 || !matcher_->has_traffic(question.lane)) return {};
  std::vector<config::ProbeId> probes =
      out_of_touch(question.lane, {first_slot_of(question.second), first_slot_of(question.second + 1)});
  std::erase_if(probes, [&](config::ProbeId probe) {
    return docket.reviews->contains(probe) && docket.reviews->at(probe).closed.contains(question.second);
  });
  return probes;
}

Finding Judge::answer(const Docket& docket, const Question& question, Findings& findings) {
  if (question.wanted == 0 && !(docket.scouts && matcher_->has_traffic(question.lane))) return {question};
  feed(
      docket, question.lane, [&](config::ProbeId) { return docket.era.likely_reach(question.second); }, findings);
  if (findings.bytes_read > most_read_bytes_) return {question};
  std::vector<match::TapNotice> notices;
  const auto scout = [&] {
    match::Scouting scouting = matcher_->scout(question.lane, question.second);
    std::ranges::copy(scouting.notices, std::back_inserter(notices));
    return scouting;
  };
  const auto judge = [&] {
    return matcher_->judge(question.lane, question.second, question.wanted,
                           question.needs_rows ? match::Unsettled::rows : match::Unsettled::nothing);
  };
  if (bool scouts_wide = false; docket.scouts) with_input(docket, question, scout, scouts_wide, findings);
  bool reads_wide = false;
  match::Judgement judgement;
  judgement.unreviewed = deferred_to(docket, question);
  const bool is_deferred = !judgement.unreviewed.empty();
  if (is_deferred) judgement.review_seconds = {question.second, question.second + 1};
  if (question.wanted != 0 && !is_deferred) judgement = with_input(docket, question, judge, reads_wide, findings);
  reread_.clear();
  if (std::exchange(misled_, false)) {
    // A matcher that keeps its slices cannot be misled again, and feeding it finds what is missing.
    start_afresh(docket, nullptr);
    Finding finding = answer(docket, question, findings);
    start_afresh(docket, std::bind_front(&Judge::reread, this));
    return finding;
  }
  Finding finding{question,
                  static_cast<match::SegmentSet>(judgement.settled & question.wanted),
                  {},
                  reads_wide,
                  std::move(judgement.clock_blame)};
  const match::SegmentSet lost = timeline_ ? timeline_->lost_segments(question.lane, question.second) : 0;
  for (int direction = 0; direction < 2; ++direction) {
    match::Verdict& verdict = judgement.verdicts[direction];
    for (match::SegmentVerdict& segment : verdict.segments) {
      if ((lost & match::segment_bit(direction, segment.segment)) != 0) segment.entries.clear();
    }
    if (std::ranges::all_of(verdict.segments, [](const auto& segment) { return segment.entries.empty(); })) continue;
    finding.verdicts[direction] =
        VerdictPtr(new match::Verdict(std::move(verdict)), [weak = bin_](const match::Verdict* dead) {
          const std::shared_ptr<Bin> bin = weak.lock();
          bin ? bin->add(dead) : delete dead;
        });
  }
  finding.bytes = memory_of(finding);
  finding.is_deferred = is_deferred;
  finding.reads_gaps = finding.settled != 0 && has_gaps_in_reach(docket, question);
  finding.unreviewed = std::move(judgement.unreviewed);
  const SlotRange reviewed = finding.review_seconds = judgement.review_seconds;
  const SlotRange read{first_slot_of(reviewed.begin), docket.era.reach(reviewed.end - 1, Reach::widest).end};
  finding.is_in_touch = !finding.unreviewed.empty() && out_of_touch(question.lane, read).empty();
  std::ranges::copy(notices, std::back_inserter(findings.notices));
  return finding;
}

}  // namespace sojourn::cluster
