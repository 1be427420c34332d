#include "batch/slicer.h"

#include <algorithm>
#include <numeric>

#include "batch/auto_rates.h"
#include "batch/columns.h"
#include "batch/copy_habit.h"
#include "batch/destination_traces.h"
#include "batch/digest_widths.h"
#include "batch/flow_numbers.h"
#include "batch/headcounter.h"
#include "batch/hop_lists.h"
#include "batch/hub_traces.h"
#include "batch/list_coder.h"
#include "batch/multicast.h"
#include "batch/reassembly.h"
#include "batch/reminders.h"
#include "batch/service_traces.h"
#include "batch/shedding.h"
#include "batch/slice_layout.h"
#include "batch/traces.h"
#include "batch/tunnels.h"
#include "batch/wire.h"
#include "batch/witnesses.h"
#include "config/routes.h"
#include "packet/numbers.h"

namespace sojourn::batch {
namespace {

/// Each pair of hop samples needs this much budget, so that on a thin link they take under a tenth of it.
constexpr size_t budget_bytes_per_hop_pair = 384;
/// A slice that says only that its path is in use needs this much budget, and takes under a sixteenth of that.
constexpr size_t budget_bytes_per_empty_slice = 256;
/// Witnesses, places, columns and orphaned fragments each take no more than this share of the budget.
constexpr size_t evidence_share = 16;
/// Most of a spoke's samples leave a trace in transit, and those must not crowd out the other kinds.
constexpr size_t transit_share = 2 * evidence_share;
/// A byte for each record is too dear for a busier probe.
constexpr size_t most_records_with_sizes = 2048;
constexpr size_t copied_for_each_single = 4;
constexpr size_t orphan_bytes = 12;
constexpr size_t tunnel_bytes = 9;
constexpr size_t trace_length_bytes = 4;

void choose_hop_samples(std::span<const Kept> records, size_t budget_bytes, Header& header) {
  const size_t hop_samples_per_direction =
      std::clamp<size_t>(budget_bytes / budget_bytes_per_hop_pair, 1, most_hop_samples_per_direction);
  std::array<std::vector<HopSample>, 2> smallest;
  std::array<uint64_t, 2> bars{UINT64_MAX, UINT64_MAX};
  std::array<std::array<size_t, 2>, 2> counts{};  // By direction: the records with no copies, and with some.
  std::array<bool, 2> is_whole{true, true};
  std::vector<uint64_t> folded;
  std::vector<uint64_t> long_runs;
  const FlowKey* copied_flow = nullptr;
  bool copies_are_one_flows = true;
  for (const Kept& kept : records) {
    const packet::Sample& sample = *kept.sample;
    const auto direction = static_cast<size_t>(sample.direction);
    if (!is_own(sample.direction)) continue;
    ++counts[direction][kept.copies > 0 ? 1 : 0];
    if (kept.copies > 0 && copies_are_one_flows) {
      copies_are_one_flows = copied_flow == nullptr || *copied_flow == sample.flow;
      copied_flow = &sample.flow;
    }
    is_whole[direction] &= sample.digest <= bars[direction];
    if (sample.digest > bars[direction]) continue;
    if (kept.copies > 0) folded.push_back(sample.digest);
    if (kept.copies > 1) long_runs.push_back(sample.digest);
    std::vector<HopSample>& chosen = smallest[direction];
    const auto place = std::ranges::lower_bound(chosen, sample.digest, {}, &HopSample::digest);
    if (place != chosen.end() && place->digest == sample.digest) {
      place->repeated = true;
      continue;
    }
    chosen.insert(place, {sample.digest, offset_in(header.clock, sample.stamp), sample.direction,
                          source_tag(sample.flow), kept.repeated, flow_tag(sample.flow)});
    is_whole[direction] &= chosen.size() <= hop_samples_per_direction;
    if (chosen.size() > hop_samples_per_direction) chosen.pop_back();
    if (chosen.size() == hop_samples_per_direction) bars[direction] = chosen.back().digest;
  }
  smallest[0].insert(smallest[0].end(), smallest[1].begin(), smallest[1].end());
  // Unless the tap copies most frames, such a record is a run. Two taps that leak may stamp different packets of it.
  for (HopSample& sample : smallest[0]) {
    const auto [single, copied] = counts[static_cast<size_t>(sample.direction)];
    sample.repeated |= copied < copied_for_each_single * single && std::ranges::count(folded, sample.digest) > 0;
    // At a quiet tap, one flow's runs may be most frames.
    sample.repeated |= copies_are_one_flows && std::ranges::count(long_runs, sample.digest) > 0;
  }
  header.hop_samples = std::move(smallest[0]);
  if (header.additions.value != Additions()) header.additions.value.whole_hop_lists = is_whole;
}

/// Traces get the share of any other evidence, but never so much that records which would fit are shed.
size_t room_for_traces(size_t budget_bytes, size_t used_bytes) {
  const size_t share = std::min(budget_bytes / evidence_share, most_trace_bytes / 2);
  return used_bytes <= budget_bytes ? std::min(share, budget_bytes - used_bytes) : share / 4;
}

/// Automatic rates trace every frame that is on no lane. Records make way, since a loss may be unknown without them.
size_t room_for_all_traces(size_t budget_bytes) { return std::min(budget_bytes / 4, most_trace_bytes / 2); }

void note_hops(Evidence& evidence, uint8_t hop_limit) {
  evidence.most_hops = std::max(evidence.most_hops, packet::hops_taken(hop_limit));
}

}  // namespace

struct Slicer::State {
  /// Where a flow's next record goes.
  struct Cursor {
    uint32_t draft = 0;
    uint32_t index = 0;
    uint16_t check_mask = 0;
  };

  /// Null if it has none, and there are `most_drafts` already.
  Draft* find_draft(Peer peer, Direction direction, size_t most_drafts) {
    const auto place = [](const Draft& draft) { return std::pair(draft.peer, draft.direction); };
    const auto draft = std::ranges::lower_bound(drafts, std::pair(peer, direction), {}, place);
    if (draft != drafts.end() && place(*draft) == std::pair(peer, direction)) return &*draft;
    return drafts.size() < most_drafts ? &*drafts.insert(draft, {peer, direction}) : nullptr;
  }
  Draft& draft_for(Peer peer, Direction direction) { return *find_draft(peer, direction, SIZE_MAX); }

  void open_runs(std::span<const NumberedFlow> flows, uint8_t base_log2) {
    cursors.resize(flows.size());
    size_t opened = 0;
    for (std::span left = numbers.order(); !left.empty(); ++opened) {
      const packet::Sample& any = *flows[left.front()].first;
      const auto end = std::ranges::partition_point(left, [&](uint32_t index) {
        return flows[index].first->peer == any.peer && flows[index].first->direction == any.direction;
      });
      if (opened == drafts.size()) drafts.emplace_back();
      drafts[opened].start_over(any.peer, any.direction);
      open_draft(opened, flows, {left.begin(), end}, base_log2);
      left = {end, left.end()};
    }
    drafts.resize(opened);
  }

  void open_draft(uint32_t place, std::span<const NumberedFlow> flows, std::span<const uint32_t> chosen,
                  uint8_t base_log2) {
    Draft& draft = drafts[place];
    std::vector<FlowRun>& runs = draft.slice.runs;
    uint32_t records = 0;
    for (const uint32_t index : chosen) {
      const NumberedFlow& flow = flows[index];
      const packet::Sample& sample = *flow.first;
      const bool is_watched =
          choice != nullptr ? choice->is_watched[&sample - choice->kept.data()] : sample.one_in_log2 < base_log2;
      // A watched flow may be too slow to repeat itself before its first records are sent.
      const bool has_checks = is_watched || repeats.needs_checks(sample.flow);
      draft.numbers.push_back(flow.number);
      draft.key_bits.push_back(flow.is_new ? new_key_bits(sample.flow, runs.empty() ? nullptr : &runs.back().flow) : 0);
      runs.push_back({.flow = sample.flow,
                      .first = records,
                      .count = flow.records,
                      .one_in_log2 = sample.one_in_log2,
                      .has_checks = has_checks,
                      .is_watched = is_watched});
      cursors[index] = {place, records, static_cast<uint16_t>(has_checks ? UINT16_MAX : 0)};
      records += flow.records;
    }
    draft.slice.records.resize(records);
  }

  void fill_runs(std::span<const Kept> records, const ClockEvidence& clock) {
    for (const Kept& kept : records) {
      Cursor& cursor = cursors[kept.flow];
      Slice& slice = drafts[cursor.draft].slice;
      const uint8_t hop_limit = kept.sample->hop_limit;
      // Clocks cannot tell in which order a hub's taps saw a packet.
      const bool tells_hop_limit = hop_limit <= packet::low_hop_limit || packet::source_in(kept.sample->peer) != 0;
      if (kept.unrecorded > 0) slice.floods.push_back({cursor.index, kept.unrecorded});
      slice.records[cursor.index++] = {.digest = kept.sample->digest,
                                       .offset_us = offset_in(clock, kept.sample->stamp),
                                       .check = static_cast<uint16_t>(kept.sample->check & cursor.check_mask),
                                       .copies = kept.copies,
                                       .watch_only = kept.sample->watch_only,
                                       .hop_limit = tells_hop_limit ? std::max<uint8_t>(hop_limit, 1) : uint8_t{0},
                                       .fall = kept.fall,
                                       .is_late_repeat = kept.is_late_repeat};
      note_hops(slice.evidence, hop_limit);
    }
    for (Draft& draft : drafts) std::ranges::sort(draft.slice.floods, {}, &Flood::record);
  }

  /// False if the budget has no room for every direction.
  bool count(std::span<const packet::LaneFrame> frames, size_t budget_bytes) {
    const size_t most_drafts = drafts.size() + budget_bytes / budget_bytes_per_empty_slice;
    bool counts_all = true;
    // A large frame opens a slice whatever the room, and that must then count the frames before it too.
    for (const packet::LaneFrame& frame : frames) {
      if (frame.data_bytes > 0 || frame.is_datagram) draft_for(frame.peer, frame.direction);
    }
    // A hub's own paths come first, since there may be no room for all that pass through.
    for (const bool own_turn : {true, false}) {
      for (const packet::LaneFrame& frame : frames) {
        if (own_turn == (frame.direction == Direction::through)) continue;
        Draft* draft = find_draft(frame.peer, frame.direction, most_drafts);
        counts_all &= draft != nullptr;
        if (draft == nullptr) continue;
        Slice& slice = draft->slice;
        slice.largest_segment = std::max(slice.largest_segment, frame.data_bytes);
        slice.has_large_datagram |= frame.is_datagram;
        slice.evidence.most_hops = std::max(slice.evidence.most_hops, frame.most_hops);
        const Traffic so_far = slice.evidence.traffic.value_or(Traffic());
        if (frame.bytes > 0) slice.evidence.traffic = {so_far.packets + frame.packets, so_far.bytes + frame.bytes};
      }
    }
    return counts_all;
  }

  void add_witnesses(std::span<const packet::Sample> unsampled, const ClockEvidence& clock, size_t budget_bytes) {
    for (const packet::Sample& sample : unsampled) {
      Draft* draft = find_draft(sample.peer, sample.direction, 0);
      if (draft == nullptr) continue;
      note_hops(draft->slice.evidence, sample.hop_limit);
      draft->slice.evidence.witnesses.push_back({static_cast<uint32_t>(sample.digest >> 32),
                                                 offset_in(clock, sample.stamp) / witness_step_us * witness_step_us,
                                                 flow_tag(sample.flow), server_tag(sample.flow),
                                                 sample.flow.proto == packet::protocol::tcp,
                                                 packet::is_icmp(sample.flow), packet::is_tunnel(sample.flow)});
    }
    choose_witnesses(drafts, budget_bytes / evidence_share / witness_bytes);
  }

  /// Of the witnesses that were chosen.
  void name_witnesses_groups(std::span<const packet::Sample> unsampled, Header& header, size_t budget_bytes) const {
    constexpr size_t name_bytes = 24;
    std::map<uint32_t, FlowKey> unnamed;
    for (const packet::Sample& sample : unsampled) {
      if (config::is_multicast({sample.flow.dst, 128}))
        unnamed.emplace(tags_of({.flow = flow_tag(sample.flow), .server = server_tag(sample.flow)}), sample.flow);
    }
    std::vector<FlowKey> flows;
    for (const Draft& draft : drafts) {
      if (unnamed.empty()) break;
      for (const Witness& witness : draft.slice.evidence.witnesses) {
        if (const auto found = unnamed.extract(tags_of(witness))) flows.push_back(found.mapped());
      }
    }
    name_groups(header, flows, budget_bytes / evidence_share / name_bytes);
  }

  /// The directions with the fewest places come first, so that a scan does not crowd out the rest.
  void add_places(std::span<const packet::PlaceFrames> frames, size_t allowance) {
    tallies.resize(drafts.size());
    for (std::vector<PlaceCount>& tally : tallies) tally.clear();
    for (const packet::PlaceFrames& some : frames) {
      if (packet::is_server_place(some.place)) continue;
      if (const Draft* draft = find_draft(some.peer, some.direction, 0))
        tallies[draft - drafts.data()].push_back({some.place, some.packets});
    }
    std::vector<size_t> order(drafts.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) { return tallies[index].size(); });
    for (const size_t index : order) {
      Places places(tallies[index]);
      if (places.bytes().size() > allowance) return;
      allowance -= places.bytes().size();
      drafts[index].slice.evidence.places = std::move(places);
    }
  }

  /// Cursors number only the drafts that have records, since the others came later.
  void add_sizes(std::span<const Kept> records, const ClockEvidence& clock, size_t allowance) {
    if (records.size() > most_records_with_sizes) return;
    std::vector<std::vector<const packet::Sample*>> samples(drafts.size());
    for (const Kept& kept : records) samples[cursors[kept.flow].draft].push_back(kept.sample);
    for (size_t opened = 0; Draft & draft : drafts) {
      if (draft.slice.records.empty()) continue;
      Bytes sizes = sizes_of(std::move(samples[opened++]), clock);
      if (sizes.size() > allowance || !is_own(draft.direction)) continue;
      allowance -= sizes.size();
      draft.slice.evidence.sizes = std::move(sizes);
    }
  }

  /// With no `allowance`, slices get only their steady cores and ties. Returns whether they list their servers.
  bool add_headcounts(std::span<const Kept> records, size_t allowance) {
    if (allowance > 0) {
      // As in add_sizes().
      std::vector<size_t> opened;
      for (size_t index = 0; index < drafts.size(); ++index) {
        if (!drafts[index].slice.records.empty()) opened.push_back(index);
      }
      for (const Kept& kept : records) headcounter.note_record(opened[cursors[kept.flow].draft], *kept.sample);
    }
    return headcounter.write(allowance);
  }

  void note_spare_bytes(size_t budget_bytes, size_t used_bytes) {
    for (const Draft& draft : drafts) used_bytes -= std::min(used_bytes, draft.slice.evidence.headcount.size());
    spare_bytes = budget_bytes - std::min(budget_bytes, used_bytes);
  }

  /// A rate in the header would apply to every direction.
  void open_drafts_for_rates() {
    for (const auto& [way, rates] : choice->rates) {
      if (rates != choice->common) draft_for(way.first, way.second);
    }
  }

  void state_rates(Header& header) {
    for (const auto& [way, rates] : choice->rates) {
      Draft* draft = find_draft(way.first, way.second, 0);
      if (draft == nullptr) {
        header.shed_bits = {rates.shed_bits, rates.watch_shed_bits};
        continue;
      }
      Slice& slice = draft->slice;
      slice.shed_bits = rates.shed_bits;
      slice.watch_shed_bits = rates.watch_shed_bits;
      slice.thinned = rates.thinned;
      slice.shared_cores = rates.shared_cores;
      slice.evidence.witness_zero_bits.reset();
    }
  }

  /// Hop samples must leave out no smaller digest, so they are chosen among the thinned samples too. Nothing is known
  /// of their repeats, so those time nothing. Nor does one that may be the copy of such a sample.
  std::span<const Kept> with_left_out(std::span<const Kept> records) {
    if (choice == nullptr) return records;
    hop_candidates.assign(records.begin(), records.end());
    for (Kept& kept : hop_candidates)
      kept.repeated = kept.repeated || choice->may_repeat[kept.sample - choice->kept.data()];
    for (const packet::Sample* sample : choice->smallest_left_out)
      hop_candidates.push_back({.sample = sample, .repeated = true});
    return hop_candidates;
  }

  void name_active_paths(std::span<const Unhealthy> unhealthy) {
    const std::vector<ActivePaths::Path> earlier = active_paths.advance(unhealthy);
    for (const Draft& draft : drafts) active_paths.note({draft.peer, draft.direction});
    for (const auto& [peer, direction] : earlier) draft_for(peer, direction);
  }

  /// Returns about how many bytes the slices take to send.
  size_t encode(Batch& batch) {
    batch.slices.clear();
    batch.header.records = batch.header.doubled_records = 0;
    size_t bits = 0;
    for (Draft& draft : drafts) {
      Slice& slice = draft.slice;
      for (FlowRun& run : slice.runs)
        run.digest_bits = digest_capacity(run.count, shed_zeros(slice, run), draft.spill_bytes);
      batch.header.records += slice.records.size();
      batch.header.doubled_records +=
          std::ranges::count_if(slice.records, [](const Record& record) { return record.copies > 0; });
      batch.slices.push_back({draft.peer, draft.direction, encode_slice(slice, draft.numbers)});
      bits += std::reduce(draft.key_bits.begin(), draft.key_bits.end(),
                          8 * front_wire_bytes(batch.slices.back().bytes.view()));
    }
    return bits / 8;
  }

  /// By a connection that has carried the earlier batches. Call it once for each batch.
  size_t bytes_saved_on_lists(const Batch& batch) {
    ptrdiff_t saved = 0;
    for (const EncodedSlice& slice : batch.slices) {
      if (const auto shape = ListCoder::shape_with_lists(SliceFront::read(slice.bytes.view().subspan(1))->rest))
        saved += std::ssize(*shape) - std::ssize(*lists.pack({slice.peer, slice.direction}, *shape));
    }
    return std::max<ptrdiff_t>(saved, 0);
  }

  /// The far end learns a key only with a record.
  void forget_unsent_keys(bool sends_any) {
    for (Draft& draft : drafts) {
      for (size_t i = 0; i < draft.key_bits.size(); ++i) {
        if ((!sends_any || draft.slice.runs[i].count == 0) && std::exchange(draft.key_bits[i], 0) > 0)
          numbers.forget(draft.slice.runs[i].flow);
      }
    }
  }

  /// Under a fixed rate, only a batch that is thinned needs them. Automatic rates keep their own lists.
  void list_shared_cores(std::span<const Kept> records) {
    std::vector<SharedCores::Streak> streaks(cursors.size());
    for (const Kept& kept : records) {
      if (has_id_outside_core(kept.sample->flow)) shared_cores.note(*kept.sample, streaks[kept.flow]);
    }
    for (auto& [way, cores] : shared_cores.lists()) {
      if (Draft* draft = find_draft(way.first, way.second, 0)) draft->slice.shared_cores = std::move(cores);
    }
  }

  void shed(Batch& batch, Nanos loss_wait, size_t budget_bytes) {
    widths.choose(drafts, loss_wait, 0);
    const bool fits = shed_to_fit(drafts, budget_bytes);
    forget_unsent_keys(fits);
    if (!fits) {
      Header& header = batch.header;
      drafts.clear();
      header.counts_every_direction = false;
      header.hop_samples.clear();
      header.unhealthy.push_back(
          {0, static_cast<uint32_t>(std::chrono::ceil<Micros>(header.clock.length).count()), Reason::over_budget});
    }
    encode(batch);
  }

  RepeatFinder repeats;
  Headcounter headcounter;
  CopyHabit copy_habit;
  FlowNumbers numbers;
  DigestWidths widths;
  ListCoder lists;
  Reassembly reassembly;
  OutsideEnds outside_ends;
  TunnelCounter tunnels;
  ActivePaths active_paths;
  Thinning thinning;
  config::NetworkPtr network;
  AutoRates auto_rates;
  SharedCores shared_cores;
  const AutoRates::Choice* choice = nullptr;  ///< This slot's, if rates are automatic.
  size_t overdrawn_bytes = 0;
  size_t spare_bytes = SIZE_MAX;  ///< Of the last batch's budget, had it had no headcounts.
  std::vector<Kept> hop_candidates;
  std::vector<packet::Trace> traces;
  std::vector<Draft> drafts;                     ///< In order of peer, then direction.
  std::vector<Cursor> cursors;                   ///< For each flow.
  std::vector<std::vector<PlaceCount>> tallies;  ///< For each draft.
};

Slicer::Slicer() : state_(std::make_unique<State>()) {}
Slicer::Slicer(Slicer&&) noexcept = default;
Slicer& Slicer::operator=(Slicer&&) noexcept = default;
Slicer::~Slicer() = default;

void Slicer::note(std::span<const packet::OutsideFrame> frames) { state_->outside_ends.note(frames); }

void Slicer::follow(config::NetworkPtr network) { state_->network = std::move(network); }

void Slicer::thin(Thinning thinning) { state_->thinning = thinning; }

void Slicer::fill(Batch& batch, std::span<const packet::Sample> samples, size_t wire_budget_bytes, Nanos loss_wait,
                  const Sidelights& sidelights) {
  State& state = *state_;
  Header& header = batch.header;
  const bool is_auto = state.network && state.network->is_auto;
  state.choice = is_auto ? &state.auto_rates.choose(samples, sidelights.fragments, state.network, wire_budget_bytes,
                                                    state.thinning)
                         : nullptr;
  const std::span<Kept> records = state.repeats.fold(is_auto ? state.choice->kept : samples, loss_wait);
  header.copy_lag_us = state.copy_habit.learn(samples, sidelights.unsampled, header.clock.start + header.clock.length);
  choose_hop_samples(state.with_left_out(records), wire_budget_bytes, header);
  state.open_runs(state.numbers.number(records), header.one_in_log2);
  state.fill_runs(records, header.clock);
  if (is_auto) state.open_drafts_for_rates();
  header.counts_every_direction = state.count(sidelights.lane_frames, wire_budget_bytes);
  state.add_witnesses(sidelights.unsampled, header.clock, wire_budget_bytes);
  if (sidelights.level >= level_with_channels && state.network && !state.network->multicast.empty())
    state.name_witnesses_groups(sidelights.unsampled, header, wire_budget_bytes);
  state.add_places(sidelights.places, wire_budget_bytes / evidence_share);
  if (!is_auto || state.choice->rates.empty())
    state.add_sizes(records, header.clock, wire_budget_bytes / evidence_share);
  state.reassembly.follow(
      is_auto ? state.choice->fragments : sidelights.fragments, header.clock, loss_wait,
      wire_budget_bytes / evidence_share / orphan_bytes,
      [&](Peer peer, Direction direction) -> Evidence& { return state.draft_for(peer, direction).slice.evidence; });
  for (Draft& draft : state.drafts) state.reassembly.count_fragments(draft.slice.records);
  state.name_active_paths(header.unhealthy);
  state.outside_ends.fill(header, wire_budget_bytes / evidence_share);
  if (header.frames > 0)
    header.tunnels = state.tunnels.count(sidelights.tunnel_frames, wire_budget_bytes / evidence_share / tunnel_bytes);

  // At a fixed rate, records and traces come first. Automatic rates make room.
  const size_t share = wire_budget_bytes / evidence_share;
  const bool skips_packets = is_auto ? !state.choice->rates.empty() : header.one_in_log2 > 0;
  const bool has_room = is_auto || state.spare_bytes >= 2 * share;
  if (sidelights.level >= packet::level_with_headcounts) {
    state.headcounter.begin(state.drafts, sidelights);
    if (has_room) state.headcounter.note_ties(ties_among(records, header.clock), share);
    header.later_additions.value.lists_servers = state.add_headcounts(records, skips_packets && has_room ? share : 0);
    // Specimens also leave room for catching up.
    if (!is_auto && skips_packets && state.spare_bytes >= 4 * share)
      state.headcounter.add_specimens(sidelights.specimens, share);
  }

  if (!is_auto) state.shared_cores.begin_slot(wire_budget_bytes, loss_wait);
  if (is_auto) {
    state.state_rates(header);
  } else if (state.thinning.steps > 0) {
    state.list_shared_cores(records);
    for (Draft& draft : state.drafts) thin_slice(draft.slice, state.thinning);
    state.forget_unsent_keys(true);
  }

  state.widths.choose(state.drafts, loss_wait, wire_budget_bytes);
  size_t slice_bytes = state.encode(batch);
  if (is_auto) slice_bytes -= state.bytes_saved_on_lists(batch);
  header.traces.clear();
  size_t header_bytes = encode_report(Batch{.header = header}).size();
  const size_t used_bytes = header_bytes + slice_bytes;
  state.note_spare_bytes(wire_budget_bytes, used_bytes);
  state.traces.assign(sidelights.traces.begin(), sidelights.traces.end());
  if (state.network)
    add_hub_traces(*state.network, header.site, samples, wire_budget_bytes / transit_share, state.traces);
  if (state.network) add_destination_traces(*state.network, header.site, samples, state.traces);
  const size_t room = is_auto ? room_for_all_traces(wire_budget_bytes) : room_for_traces(wire_budget_bytes, used_bytes);
  const bool lists_services = header.one_in_log2 > 0 && !state.drafts.empty() && used_bytes <= wire_budget_bytes;
  seal_service_traces(state.traces, lists_services ? room : 0, sidelights.level);
  header.traces = encode_traces(state.traces, room, wire_budget_bytes / transit_share);
  header_bytes += header.traces.empty() ? 0 : header.traces.size() + trace_length_bytes;
  if (is_auto) state.auto_rates.note_size(header_bytes + slice_bytes);
  const size_t owed = state.overdrawn_bytes + header_bytes + slice_bytes;
  const size_t overdrawn = owed - std::min(owed, wire_budget_bytes);
  if (overdrawn <= wire_budget_bytes || state.drafts.empty()) {
    state.overdrawn_bytes = std::min(overdrawn, wire_budget_bytes);
  } else {
    if (!is_auto && state.thinning.steps == 0) state.list_shared_cores(records);
    state.shed(batch, loss_wait, wire_budget_bytes - std::min(header_bytes, wire_budget_bytes));
  }
  state.widths.note(state.drafts);
}

}  // namespace sojourn::batch
