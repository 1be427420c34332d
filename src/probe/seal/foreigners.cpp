#include "probe/seal/foreigners.h"

#include <algorithm>
#include <set>

namespace sojourn::probe {
namespace {

constexpr Nanos memory = 30s;
constexpr size_t most_pairs = 256;
constexpr size_t most_described = 3;
/// Of each block of frames.
constexpr size_t most_samples = 16;
/// A switch floods the odd frame to the wrong port.
constexpr uint64_t least_frames = 5;

/// One end of the traffic.
struct End {
  Address address{};
  uint64_t frames = 0;
  std::optional<uint8_t> hops;  ///< That its packets had taken.
  std::set<Prefix> partners;
};

std::string name_of(const Prefix& subnet, const Listing& listing) {
  if (listing.prefix.length >= subnet.length)
    return fmt::format("{} (listed at {})", format_prefix(listing.prefix), listing.site->name);
  return fmt::format("{} (in {}, listed at {})", format_prefix(subnet), format_prefix(listing.prefix),
                     listing.site->name);
}

/// Positive if `a` is the end that is here: its packets are fresher, or failing that it has more partners.
int64_t nearness(const End& a, const End& b) {
  if (a.hops && b.hops && a.hops != b.hops) return *b.hops - *a.hops;
  return std::ssize(a.partners) - std::ssize(b.partners);
}

}  // namespace

void Foreigners::note(std::span<const packet::ForeignFrame> frames, std::span<const packet::Sample> samples) {
  for (const packet::ForeignFrame& frame : frames) {
    const auto is_older = [&](Nanos time, Nanos age) { return std::chrono::abs(frame.stamp - time) > age; };
    if (is_older(tidied_at_, 1s)) {
      std::erase_if(by_subnets_, [&](const auto& entry) { return is_older(entry.second.last.stamp, memory); });
      tidied_at_ = frame.stamp;
      if (by_subnets_.empty()) {
        fewest_hops_in_.clear();
        most_hops_out_.reset();
      }
    }
    const std::pair subnets(batch::subnet_around(frame.src), batch::subnet_around(frame.dst));
    if (!is_answered_from_afar(subnets, frame)) hosts_.note(frame);
    if (by_subnets_.size() == most_pairs && !by_subnets_.contains(subnets)) continue;
    Seen& seen = by_subnets_[subnets];
    seen = {frame, seen.frames + 1};
  }
  if (by_subnets_.empty() || samples.empty() || samples[0].stamp - tidied_at_ > memory) return;
  for (const packet::Sample& sample : samples.first(std::min(samples.size(), most_samples))) {
    const std::optional<uint8_t> hops = packet::hops_taken(sample.hop_limit);
    if (!hops || !is_own(sample.direction)) continue;
    if (sample.direction == packet::Direction::outbound) {
      most_hops_out_ = std::max(most_hops_out_, hops);
    } else {
      uint8_t& fewest = fewest_hops_in_.try_emplace(sample.peer, *hops).first->second;
      fewest = std::min(fewest, *hops);
    }
  }
}

bool Foreigners::is_answered_from_afar(const Subnets& subnets, const packet::ForeignFrame& frame) const {
  const auto back = by_subnets_.find({subnets.second, subnets.first});
  const std::optional<uint8_t> hops = packet::hops_taken(frame.hop_limit);
  return hops && back != by_subnets_.end() && packet::hops_taken(back->second.last.hop_limit) > hops;
}

bool Foreigners::has_crossed(config::SiteId from, std::optional<uint8_t> hops) const {
  const auto fewest = fewest_hops_in_.find(from);
  return most_hops_out_ && hops > most_hops_out_ && fewest != fewest_hops_in_.end() && hops >= fewest->second;
}

bool Foreigners::begins_here(std::optional<uint8_t> hops, std::optional<uint8_t> partners_hops) const {
  return hops && partners_hops > hops && hops <= most_hops_out_;
}

std::vector<std::string> Foreigners::describe(const packet::SamplerSettings& settings, Nanos now) const {
  std::map<Prefix, End> ends;
  for (const auto& [subnets, seen] : by_subnets_) {
    if (now - seen.last.stamp > memory) continue;
    End& source = ends[subnets.first];
    End& destination = ends[subnets.second];
    source.address = seen.last.src;
    destination.address = seen.last.dst;
    source.frames += seen.frames;
    destination.frames += seen.frames;
    if (const auto hops = packet::hops_taken(seen.last.hop_limit)) source.hops = hops;
    source.partners.insert(subnets.second);
    destination.partners.insert(subnets.first);
  }
  const config::Network& network = *settings.network;
  const auto is_elsewhere = [&](const End& end) {
    const config::Site* site = listing_of(network, end.address).site;
    return site != nullptr && has_crossed(site->id, end.hops);
  };
  std::vector<std::pair<uint64_t, Prefix>> candidates;
  for (const auto& [subnet, end] : ends) {
    const Prefix& partner = *end.partners.begin();
    const int64_t lead = nearness(end, ends.at(partner));
    if (end.frames >= least_frames && (lead > 0 || (lead == 0 && subnet <= partner)) &&
        !(is_elsewhere(end) && is_elsewhere(ends.at(partner))))
      candidates.emplace_back(end.frames, subnet);
  }
  std::ranges::sort(candidates, std::greater());
  candidates.resize(std::min(candidates.size(), most_described));

  std::vector<std::string> sentences;
  for (const auto& [frames, subnet] : candidates) {
    const End& end = ends.at(subnet);
    const Prefix& partner = *end.partners.begin();
    const Listing listing = listing_of(network, end.address);
    const Listing other = listing_of(network, ends.at(partner).address);
    const auto is_foreign = [&](const Listing& one) { return one.site != nullptr && one.site->id != settings.site; };
    if (!is_foreign(listing) || !is_foreign(other)) continue;  // The file has changed since.
    const std::string& here = network.site(settings.site)->name;
    if (partner == subnet || begins_here(end.hops, ends.at(partner).hops)) {
      sentences.push_back(
          fmt::format("{} now appears at {}, and that traffic is not measured; move the prefix in the network file",
                      name_of(subnet, listing), here));
    } else {
      sentences.push_back(
          fmt::format("traffic between {} and {} passes this tap; if {} forwards it, add that site to via for either "
                      "end, and otherwise {} or {} has moved",
                      listing.site->name, other.site->name, here, name_of(subnet, listing), name_of(partner, other)));
    }
  }
  return sentences;
}

}  // namespace sojourn::probe
