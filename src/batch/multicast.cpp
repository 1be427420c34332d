#include "batch/multicast.h"

#include <map>
#include <numeric>

#include "batch/columns.h"
#include "batch/headcount.h"
#include "batch/shedding.h"

namespace sojourn::batch {
namespace {

constexpr uint64_t names_a_sender = uint64_t{1} << 32;

constexpr size_t most_dealt_bytes = size_t{256} << 20;

std::vector<Filing> paths_for(const config::Network& network, config::SiteId home, Peer peer) {
  std::vector<Filing> paths;
  const config::SiteId source = packet::source_in(peer) != 0 ? packet::source_in(peer) : home;
  // A blind tap goes on naming what it last saw, under any earlier network file.
  if (packet::destination_in(peer) >= network.multicast.size() || network.site(source) == nullptr) return paths;
  const auto lists_home = [&](config::SiteId id) { return std::ranges::count(network.site(id)->via, home) > 0; };
  for (const config::SiteId receiver : network.multicast[packet::destination_in(peer)].receivers) {
    if (receiver == source) continue;
    if (source == home) {
      paths.emplace_back(receiver, Direction::outbound);
    } else if (receiver == home) {
      paths.emplace_back(source, Direction::inbound);
    } else if (lists_home(source) || lists_home(receiver)) {
      paths.emplace_back(packet::peer_between(source, receiver), Direction::through);
    }
  }
  return paths;
}

/// For each record, its index in Evidence::sizes.
std::vector<size_t> columns_of(const Slice& slice) {
  std::vector<size_t> order(slice.records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) {
    const Record& record = slice.records[index];
    return column_order(record.offset_us, std::countl_zero(record.digest), record.digest);
  });
  std::vector<size_t> columns(order.size());
  for (size_t column = 0; column < order.size(); ++column) columns[order[column]] = column;
  return columns;
}

void append(auto& to, const auto& more) { to.insert(to.end(), more.begin(), more.end()); }

/// All but the sizes.
void merge(Evidence& to, const Evidence& more) {
  // A slice that counted no packet lacks no witness.
  if (!to.traffic) to.witness_zero_bits = more.witness_zero_bits;
  if (more.traffic) {
    const Traffic before = to.traffic.value_or(Traffic());
    to.traffic = {before.packets + more.traffic->packets, before.bytes + more.traffic->bytes};
    const bool have_all = to.witness_zero_bits && more.witness_zero_bits;
    to.witness_zero_bits = have_all ? std::max(to.witness_zero_bits, more.witness_zero_bits) : std::nullopt;
  }
  to.most_hops = std::max(to.most_hops, more.most_hops);
  append(to.witnesses, more.witnesses);
  std::ranges::stable_sort(to.witnesses, {}, [](const Witness& one) { return std::pair(one.id, one.flow); });
  append(to.incomplete, more.incomplete);
  append(to.pieces, more.pieces);
  to.omits_pieces |= more.omits_pieces;
  std::vector<PlaceCount> places = to.places.counts();
  append(places, more.places.counts());
  to.places = Places(places);
  drop_ordinals(to, more);
}

void merge(Slice& to, const Slice& multicast) {
  const auto before = static_cast<uint32_t>(to.records.size());
  const std::vector<size_t> old_columns = to.evidence.sizes.size() == before ? columns_of(to) : std::vector<size_t>();
  for (const FlowRun& run : multicast.runs) to.runs.emplace_back(run).first += before;
  for (const Flood& flood : multicast.floods) to.floods.emplace_back(flood).record += before;
  append(to.records, multicast.records);
  to.has_large_datagram |= multicast.has_large_datagram;
  merge(to.evidence, multicast.evidence);
  const Bytes old_sizes = std::exchange(to.evidence.sizes, {});
  if (!old_columns.empty()) {
    const std::vector<size_t> columns = columns_of(to);
    to.evidence.sizes.resize(columns.size());
    for (size_t index = 0; index < before; ++index) to.evidence.sizes[columns[index]] = old_sizes[old_columns[index]];
  }
  for (const size_t watched : {0, 1}) merge_thinned(to.thinned[watched], multicast.thinned[watched]);
  append(to.shared_cores, multicast.shared_cores);
  std::ranges::sort(to.shared_cores);
  if ((to.shed_bits | to.watch_shed_bits | multicast.shed_bits | multicast.watch_shed_bits) != 0) {
    shed_to(to, std::max(to.shed_bits, multicast.shed_bits), std::max(to.watch_shed_bits, multicast.watch_shed_bits));
  }
}

/// For a hub's own path. Hop limits stay, so that the matcher can tell what leaves by another hand-off.
void leave_out_transit(Slice& slice) {
  slice.evidence.traffic.reset();  // The lane's own slice has counted them.
  std::vector<Record> kept;
  std::vector<uint32_t> new_indices;
  for (FlowRun& run : slice.runs) {
    const auto first = static_cast<uint32_t>(kept.size());
    for (const Record& record : std::span(slice.records).subspan(run.first, run.count)) {
      // The others have passed this tap before, and are on their way out again.
      new_indices.push_back(record.fall.hops == 0 ? static_cast<uint32_t>(kept.size()) : UINT32_MAX);
      if (record.fall.hops == 0) kept.push_back(record);
    }
    run.first = first;
    run.count = kept.size() - first;
  }
  slice.records = std::move(kept);
  for (Flood& flood : slice.floods) flood.record = new_indices[flood.record];
  std::erase_if(slice.floods, [](const Flood& flood) { return flood.record == UINT32_MAX; });
}

/// `own` is the path's slice so far, and may be empty.
Result<SharedBytes> merged(const SharedBytes& own, const SharedBytes& multicast, Direction direction) {
  if (own.empty() && direction != Direction::inbound) return multicast;
  Slice added;
  SOJOURN_TRY(decode_slice(multicast.view(), added));
  if (direction == Direction::inbound) leave_out_transit(added);
  if (own.empty()) return SharedBytes(encode_slice(added));
  Slice whole;
  SOJOURN_TRY(decode_slice(own.view(), whole));
  merge(whole, added);
  return SharedBytes(encode_slice(whole));
}

bool is_multicast(const EncodedSlice& slice) { return slice.direction == Direction::multicast; }

}  // namespace

uint32_t group_tag(const Address& group) {
  return std::max(config::id_of({reinterpret_cast<const char*>(group.data()), group.size()}), 1U);
}

uint32_t channel_tag(const Address& group, config::SiteId source) {
  std::string bytes;
  for (size_t byte = 0; byte < sizeof source; ++byte) bytes.push_back(static_cast<char>(source >> 8 * byte));
  bytes.append(group.begin(), group.end());
  return std::max(config::id_of(bytes) & ~hop_limit_bits, hop_limit_bits + 1);
}

uint32_t sender_tag(const Address& group, const Address& host) {
  std::string bytes(group.begin(), group.end());
  bytes.append(host.begin(), host.end());
  return std::max(config::id_of(bytes), naming_tag + 1);
}

void name_groups(Header& header, std::span<const FlowKey> flows, size_t most) {
  std::vector<Membership>& listed = header.memberships;
  const size_t room = std::min(most, most_memberships - listed.size());
  const size_t groups = std::min(flows.size(), room);
  std::vector<Membership> names;
  const auto name = [&](const FlowKey& flow, const Address& address, uint64_t kind) {
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(address);
    names.push_back(
        {naming_tag, {halves[0], halves[1], kind | tags_of({.flow = flow_tag(flow), .server = server_tag(flow)})}});
  };
  for (const FlowKey& flow : flows.first(std::min(groups, room - groups))) name(flow, flow.src, names_a_sender);
  for (const FlowKey& flow : flows.first(groups)) name(flow, flow.dst, 0);
  listed.insert(listed.begin(), names.begin(), names.end());
}

std::map<uint32_t, FlowKey> groups_named_in(const Header& header) {
  std::map<uint32_t, FlowKey> flows;
  for (const auto& [tag, words] : header.memberships) {
    if (tag != naming_tag) continue;
    FlowKey& flow = flows[static_cast<uint32_t>(words[2])];
    ((words[2] & names_a_sender) != 0 ? flow.src : flow.dst) = std::bit_cast<Address>(std::array{words[0], words[1]});
  }
  return flows;
}

void name_audiences(Batch& batch, const config::Network& network) {
  for (const EncodedSlice& slice : batch.slices) {
    if (is_multicast(slice))
      batch.header.audiences.push_back({slice.peer, paths_for(network, batch.header.site, slice.peer)});
  }
  // On the wire, an empty list means the same paths as before.
  std::erase_if(batch.header.audiences, [](const Audience& one) { return one.paths.empty(); });
}

Result<> deal_multicast(Batch& batch) {
  const std::vector<Audience> audiences = std::exchange(batch.header.audiences, {});
  if (std::ranges::none_of(batch.slices, is_multicast)) return {};
  std::map<Filing, SharedBytes> slices;
  for (const EncodedSlice& slice : batch.slices) slices[{slice.peer, slice.direction}] = slice.bytes;
  size_t dealt_bytes = 0;
  for (const Audience& audience : audiences) {
    const SharedBytes multicast = slices[{audience.peer, Direction::multicast}];
    if (multicast.empty()) return fail("a batch names receivers of multicast that it does not hold");
    for (const Filing& path : audience.paths) {
      auto whole = merged(slices[path], multicast, path.second);
      SOJOURN_TRY(whole);
      dealt_bytes += whole->size();
      if (dealt_bytes > most_dealt_bytes)
        return fail("a batch's multicast comes to over {} MiB for all its receivers", most_dealt_bytes >> 20);
      slices[path] = std::move(*whole);
    }
  }
  batch.slices.clear();
  for (auto& [filing, bytes] : slices) batch.slices.push_back({filing.first, filing.second, std::move(bytes)});
  std::erase_if(batch.slices, is_multicast);
  return {};
}

}  // namespace sojourn::batch
