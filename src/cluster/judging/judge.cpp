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

/// Calls `visit` with each of the probe's batches among `slots`, until that returns false.
bool for_each_batch(const std::pair<config::ProbeId, Usable>& probe, const RangeSet& slots, auto visit) {
  for (const auto& [incarnation, held] : probe.second.runs) {
    const RangeSet wanted = held & slots;
    for (const SlotRange range : wanted) {
      for (Slot slot = range.begin; slot < range.end; ++slot) {
        if (!visit(store::BatchId{probe.first, slot, incarnation})) return false;
      }
    }
  }
  return true;
}

std::optional<store::Part> load_part(store::InputStore& store, Shard shard, const store::BatchId& id,
                                     Findings& findings) {
  auto part = store.load(id, only(shard));
  if (!part) spdlog::warn("cannot read saved input: {}", part.error().message);
  findings.damaged |= !part;
  if (!part || part->shards == 0) {
    findings.missing.push_back(store::holding_of(id, only(shard)));
    return std::nullopt;
  }
  findings.bytes_read += part->bytes();
  return std::move(*part);
}

/// Removes the slots that the docket has, and that the matcher thus lacks only because they could not be read. Returns
/// whether there were any.
bool remove_unreadable(AwaitedSlots& awaited, const Docket& docket) {
  const auto has_come = [&](const auto& one) {
    return std::ranges::any_of(docket.input, [&](const auto& site) {
      return std::ranges::any_of(site.second->probes, [&](const auto& probe) {
        return probe.first == one.first && probe.second.covered.contains(one.second);
      });
    });
  };
  return std::erase_if(awaited, has_come) > 0;
}

}  // namespace

Findings skim(store::InputStore& store, Shard shard, std::span<const Skim> skims, Shelf& shelf,
              const IsTimeUp& is_time_up) {
  Findings findings;
  for (const Skim& one : skims) {
    const auto read = [&](const store::BatchId& id) {
      if (const std::optional<store::Part> part = load_part(store, shard, id, findings)) {
        findings.contents.note(*one.input->timeline, one.site, one.position, *part);
        if (one.has_lanes_to_judge || !part->slices.empty()) shelf.put(id, *part);
      }
      return !is_time_up();
    };
    if (!for_each_batch(one.input->probes[one.position], one.slots, read)) break;
  }
  return findings;
}

void Judge::prepare(const Docket& docket) {
  const bool is_same_era = std::exchange(version_, docket.era.version) == docket.era.version;
  era_slots_ = {first_slot_of(docket.era.seconds.begin), first_slot_of(docket.era.seconds.end)};
  if (!docket.input.empty()) timeline_ = docket.input.begin()->second->timeline;
  if (!is_same_era || network_ != docket.era.network)
    return start_afresh(docket, std::bind_front(&Judge::reread, this));
  matcher_->consult(docket.reviews, match::OpenReview::await);
  for (const auto& [site, input] : docket.input) {
    for (const auto& [probe, usable] : input->probes) update_gaps(probe, usable);
  }
}

void Judge::start_afresh(const Docket& docket, match::Reread reread) {
  matcher_.emplace(network_ = docket.era.network, std::move(reread));
  loaded_.clear();
  gaps_.clear();
  superseded_.clear();
  forgotten_before_ = earliest_slot;
  prepare(docket);
}

SharedBytes Judge::reread(const batch::Header& header, batch::Peer peer, batch::Direction direction) {
  const auto [part, is_new] = reread_.try_emplace({header.probe, header.slot, header.incarnation});
  if (is_new) part->second = store_.load(part->first, only(shard_)).value_or(store::Part());
  for (const batch::EncodedSlice& slice : part->second.slices) {
    if (slice.peer == peer && slice.direction == direction) return slice.bytes;
  }
  misled_ = true;
  return {};
}

std::optional<store::Part> Judge::fetch(const store::BatchId& id, config::SiteId site, uint32_t position,
                                        Findings& findings) {
  if (!seat_) return load_part(store_, shard_, id, findings);
  const auto from_the_shelf = [&] { return seat_->shelf->take(id, seat_->lane, seat_->leaves_slices); };
  if (std::optional<store::Part> share = from_the_shelf()) return share;
  const std::optional<store::Part> part = load_part(store_, shard_, id, findings);
  if (!part) return std::nullopt;
  findings.contents.note(*timeline_, site, position, *part);
  seat_->shelf->put(id, *part);
  std::optional<store::Part> share = from_the_shelf();
  return share ? share : share_of(*part, seat_->lane);
}

void Judge::add(const store::Part& part) {
  const std::shared_ptr<const batch::Header> header =
      timeline_ ? with_followed_file(part.header, *timeline_, version_) : part.header;
  note_version(*header);
  if (header->out_of_touch) out_of_touch_[header->probe].add(header->slot);
  matcher_->add(header, part.slices);
  loaded_[header->probe].add(header->slot);
}

Findings Judge::work(const Docket& docket, const IsTimeUp& is_time_up) {
  prepare(docket);
  must_stop_reading_ = [&](const Findings& so_far) {
    return !docket.kept_from && so_far.bytes_read > 0 && is_time_up();
  };
  Findings findings;
  Second kept = docket.kept_from.value_or(latest_slot);
  Second next = docket.questions.front().second;
  for (const Question& question : docket.questions) {
    next = question.second;
    if (!findings.findings.empty() && is_time_up()) break;
    keep_from(docket.era, std::min(kept, next));
    if (!answer(docket, question, findings)) break;
    if (docket.kept_from && findings.findings.back().settled != question.wanted) kept = std::min(kept, next);
    // A second that was only scouted may be scouted further.
    next += question.wanted != 0 ? 1 : 0;
  }
  keep_from(docket.era, std::min(kept, next));
  must_stop_reading_ = nullptr;
  return findings;
}

Findings Judge::hear(const Docket& docket, size_t budget_bytes) {
  prepare(docket);
  must_stop_reading_ = [most = docket.most_read_bytes](const Findings& so_far) { return so_far.bytes_read > most; };
  Findings findings;
  size_t found_bytes = 0;
  size_t reading_budget = budget_bytes;
  const Second first = docket.questions.front().second;
  Second second = first;
  for (const Question& question : docket.questions) {
    if (question.second != second) {
      if (second == first) reading_budget = std::max(budget_bytes, 2 * findings.bytes_read);
      if (findings.bytes_read > reading_budget || found_bytes > budget_bytes) break;
      second = question.second;
    }
    keep_from(docket.era, second);
    if (!answer(docket, question, findings)) break;
    found_bytes += findings.findings.back().bytes;
  }
  return findings;
}

void Judge::keep_from(const Era& era, Second second) {
  const Slot slot = era.reach(second, Reach::usual).begin;
  if (std::exchange(forgotten_before_, slot) == slot) return;
  matcher_->keep_joins_from(second);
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
      for_each_batch(probes[position], slots, [&](const store::BatchId& id) {
        has_stopped_reading_ |= must_stop_reading_(findings);
        if (has_stopped_reading_) return false;
        if (const std::optional<store::Part> part = fetch(id, site, position, findings)) {
          add(*part);
          fed = true;
        }
        return true;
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

auto Judge::with_input(const Docket& docket, const Question& question, auto ask, Findings& findings) {
  const Era& era = docket.era;
  auto outcome = ask();
  // The rest stays on the disk, but for the probes that are asked for: most verdicts that read far back need one stage.
  const auto awaited_of = [&](config::ProbeId probe) {
    const auto awaited = std::ranges::find(outcome.awaited, probe, [](const auto& one) { return one.first; });
    if (awaited == outcome.awaited.end()) return SlotRange{};
    return reaching(era.likely_reach(question.second), awaited->second, era.reach(question.second, Reach::widest));
  };
  while (!outcome.awaited.empty() && feed(docket, question.lane, awaited_of, findings) && !has_stopped_reading_)
    outcome = ask();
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
  if (!docket.deferrable.contains(question.second) || question.wanted == 0 || !matcher_->has_traffic(question.lane))
    return {};
  std::vector<config::ProbeId> probes =
      out_of_touch(question.lane, {first_slot_of(question.second), first_slot_of(question.second + 1)});
  std::erase_if(probes, [&](config::ProbeId probe) {
    return docket.reviews->contains(probe) && docket.reviews->at(probe).closed.contains(question.second);
  });
  return probes;
}

bool Judge::answer(const Docket& docket, const Question& question, Findings& findings) {
  const size_t missing_before = findings.missing.size();
  has_stopped_reading_ = false;
  SlotRange slots = docket.era.likely_reach(question.second);
  const Slot likely_end = std::exchange(slots.end, docket.era.reach(question.second, Reach::quiet).end);
  const auto feed_slots = [&] {
    feed(
        docket, question.lane, [&](config::ProbeId) { return slots; }, findings);
  };
  feed_slots();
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
  Waits waits;
  if (docket.scouted.contains(question.second) && !has_stopped_reading_)
    waits.scouts = with_input(docket, question, scout, findings).awaited;
  match::Judgement judgement{.unreviewed = deferred_to(docket, question)};
  const bool is_deferred = !judgement.unreviewed.empty();
  if (is_deferred) judgement.review_seconds = {question.second, question.second + 1};
  if (question.wanted != 0 && !is_deferred) {
    slots.end = likely_end;
    feed_slots();
    if (!has_stopped_reading_) judgement = with_input(docket, question, judge, findings);
  }
  reread_.clear();
  if (std::exchange(misled_, false)) {
    // A matcher that keeps its slices cannot be misled again, and feeding it finds what is missing. It is then thrown
    // away, so it must not stop halfway.
    start_afresh(docket, nullptr);
    auto must_stop_reading = std::exchange(must_stop_reading_, [](const Findings&) { return false; });
    answer(docket, question, findings);
    must_stop_reading_ = std::move(must_stop_reading);
    start_afresh(docket, std::bind_front(&Judge::reread, this));
    return true;
  }
  std::ranges::copy(notices, std::back_inserter(findings.notices));
  if (has_stopped_reading_) return false;
  waits.verdict = std::exchange(judgement.awaited, {});
  waits.is_unreadable = findings.missing.size() > missing_before;
  for (AwaitedSlots* awaited : {&waits.verdict, &waits.scouts})
    waits.is_unreadable |= remove_unreadable(*awaited, docket);
  findings.waits.push_back(std::move(waits));
  findings.findings.emplace_back(finding_of(docket, question, std::move(judgement))).is_deferred = is_deferred;
  return true;
}

Finding Judge::finding_of(const Docket& docket, const Question& question, match::Judgement judgement) const {
  Finding finding{.question = question};
  if (question.wanted == 0) return finding;
  finding.settled = judgement.settled & question.wanted;
  finding.clock_blame = std::move(judgement.clock_blame);
  const match::SegmentSet lost = timeline_ ? timeline_->lost_segments(question.lane, question.second) : 0;
  for (int direction = 0; direction < 2; ++direction) {
    match::Verdict& verdict = judgement.verdicts[direction];
    for (match::SegmentVerdict& segment : verdict.segments) {
      if ((lost & match::segment_bit(direction, segment.segment)) != 0) segment.entries.clear();
    }
    if (std::ranges::any_of(verdict.segments, [](const auto& segment) { return !segment.entries.empty(); }))
      finding.verdicts[direction] = std::make_shared<const match::Verdict>(std::move(verdict));
  }
  finding.bytes = memory_of(finding);
  finding.reads_gaps = has_gaps_in_reach(docket, question);
  finding.unreviewed = std::move(judgement.unreviewed);
  const SlotRange reviewed = finding.review_seconds = judgement.review_seconds;
  const SlotRange read{first_slot_of(reviewed.begin), docket.era.reach(reviewed.end - 1, Reach::widest).end};
  finding.is_in_touch = !finding.unreviewed.empty() && out_of_touch(question.lane, read).empty();
  return finding;
}

}  // namespace sojourn::cluster
