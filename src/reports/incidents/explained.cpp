// Another segment explains loss in `end_to_end` if its trouble covers most of that time and is heavy enough, or lost
// about half as many of the path's packets, beyond what other edge probes lost there. Packets lost in `wan` do not
// count so if the edge sent enough through a tunnel to make up half of its loss. Nothing explains loss that is clearly
// more than the path's parts had, or an outage that clearly outlasts theirs.
#include "reports/incidents/explained.h"

#include <cmath>

#include "reports/incidents/likeness.h"
#include "results/episodes/find.h"

namespace sojourn::reports {
namespace {

using results::Episode;
using results::Row;
using results::Segment;

/// Whether `cause` is heavy enough to account for the episode, where their times are the same.
bool could_account_for(const Episode& cause, const Episode& episode, size_t paths) {
  if (cause.trouble == Trouble::outage) return true;
  return (episode.trouble == Trouble::loss && share_lost(episode) <= widest_ratio * share_lost(cause)) ||
         results::could_explain(cause, episode, paths);
}

/// Whether the loss that `cause` had in the item's time could be half of the item's, or more by chance. What its path's
/// other `edges` lost is not the item's, unless they lost it in its other `parts`.
bool has_its_packets(const Item& part, const Item& item, const Items& parts, const Items& edges) {
  const Episode& cause = *part.episode;
  const auto lost_meanwhile = [&](const Items& all, const Item& except) {
    double sum = 0;
    for (const Item* one : all) {
      if (one->row->from != except.row->from)
        sum += static_cast<double>(one->episode->lost) * share_of_time_in(*one->episode, cause);
    }
    return sum;
  };
  const double lost =
      static_cast<double>(cause.lost) - std::max(lost_meanwhile(edges, item) - lost_meanwhile(parts, part), 0.0);
  const double due = lost * share_of_time_in(cause, *item.episode);
  return due > 0 && 2 * std::min(due + 2 * std::sqrt(due) + 1, lost) >= static_cast<double>(item.episode->lost);
}

bool may_be_part_of(const Incident& incident, const Item& item) {
  if (!overlap(incident, *item.episode) || incident.kind == Trouble::delay) return false;
  const bool is_everywhere = incident.site.empty() && incident.paths.size() > least_paths_elsewhere;
  if (!is_everywhere && !item.touches(incident.site) && !lists_its_sites(incident.paths, *item.row)) return false;
  return item.is_faint() || could_account_for(incident.as_an_episode(), *item.episode, incident.paths.size());
}

double packets_per_sample(const Row& row) {
  const results::Estimates all = row.estimates();
  const auto packets = static_cast<double>(all.delivered + all.lost + all.unknown + all.pending);
  return row.sent() == 0 ? row.one_in : packets / static_cast<double>(row.sent());
}

/// Whether it lost clearly more than all its path's `parts` did meanwhile, as where packets are dropped before they
/// enter a tunnel. A tunnel may split or pack its packets, so the parts are allowed both as many and the same share.
bool exceeds_its_parts(const Item& item, const Items& parts, bool allows_for_sampling) {
  const Episode& own = *item.episode;
  if (own.trouble != Trouble::loss) return false;
  double as_many = 0;
  double same_share = 0;
  double squared_error = 0;  // Relative, from the parts' sampling.
  for (const Item* part : parts) {
    const Episode& cause = *part->episode;
    if (!overlap(cause, own)) continue;
    const double weight = packets_per_sample(part->path());
    as_many += static_cast<double>(cause.lost) * weight / packets_per_sample(*item.row);
    same_share += std::max(share_lost(cause), cause.loss_share.value_or(0)) * static_cast<double>(own.sent);
    if (allows_for_sampling)
      squared_error = std::max(squared_error, (1 - 1 / weight) / std::max(static_cast<double>(cause.lost), 1.0));
  }
  const double due = std::max(as_many, same_share);
  const double excess = static_cast<double>(own.lost) - due;
  return due > 0 && excess * results::most_samples_for_a_loss >= static_cast<double>(own.sent) &&
         excess * excess >= 2 * results::least_evidence * (due + due * due * squared_error);
}

/// Such an outage's ends are not stray losses.
bool is_sharply_timed(const Episode& episode) {
  return episode.trouble == Trouble::outage && episode.lost > most_vague_losses;
}

}  // namespace

bool lists_its_sites(std::span<const PathHit> paths, const Row& row) {
  return std::ranges::any_of(
      paths, [&](const PathHit& path) { return path.src_site == row.src_site && path.dst_site == row.dst_site; });
}

bool may_exceed_its_parts(const Item& item, const Items& parts) {
  return !item.is_faint() && exceeds_its_parts(item, parts, false);
}

void note_its_path(const Item& item, std::span<Incident> incidents) {
  Incident* host = nullptr;
  for (Incident& incident : incidents) {
    if (!overlap(incident, *item.episode) || incident.kind == Trouble::delay) continue;
    if (lists_its_sites(incident.paths, *item.row) || lists_its_sites(incident.end_to_end_paths, *item.row)) return;
    if (host == nullptr && may_be_part_of(incident, item)) host = &incident;
  }
  if (host != nullptr) host->end_to_end_paths.push_back({item.row->src_site, item.row->dst_site, item.row->from});
}

bool is_explained(const Item& item, std::span<const Incident> incidents, const Items& parts, const Items& edges,
                  uint64_t tunnelled) {
  const Episode& own = *item.episode;
  if (exceeds_its_parts(item, parts, true)) return false;
  RangeSet seconds;
  for (const Incident& incident : incidents) {
    if (may_be_part_of(incident, item)) seconds |= time_of(incident);
  }
  uint64_t lost_in_parts = 0;
  for (const Item* part : parts) {
    const Episode& cause = *part->episode;
    if (!part->taken || !overlap(cause, own)) continue;
    // If a tunnel may have had half of these packets, what a hand-off lost meanwhile may be other traffic.
    if (part->row->segment == Segment::wan && 2 * tunnelled > own.lost && !could_account_for(cause, own, 1)) continue;
    const bool is_inside = cause.start >= own.start - slack && cause.end <= own.end + slack;
    // One edge probe's outage may be a small share of what the hand-off sees.
    const bool has_as_many =
        is_inside ? 2 * cause.lost >= own.lost : !own.suspected && has_its_packets(*part, item, parts, edges);
    if (could_account_for(cause, own, 1) || has_as_many) seconds |= time_of(cause);
    if (is_inside) lost_in_parts += cause.lost;
  }
  // Diluted by a second carrier's packets, brief trouble can run on into the background.
  if (own.trouble == Trouble::loss && lost_in_parts > 0 && 2 * lost_in_parts >= own.lost) return true;
  if (is_sharply_timed(own)) return seconds.contains(SlotRange{own.start, own.end});
  return item.is_faint() || is_vague(own) ? seconds.overlaps(SlotRange{own.start, own.end})
                                          : is_mostly_in(own, seconds);
}

void complete_egress_outage(const Item& whole, const Items& parts) {
  const Episode& own = *whole.episode;
  Items meanwhile;
  std::ranges::copy_if(parts, std::back_inserter(meanwhile), [&](const Item* part) {
    return !part->is_faint() && overlap(*part->episode, own) &&
           (part->row->segment != Segment::egress || part->row->from == whole.row->from);
  });
  if (!is_sharply_timed(own) || meanwhile.size() != 1) return;
  Item& part = *meanwhile.front();
  const RangeSet shown = time_of(*part.episode);
  if (part.row->segment != Segment::egress || part.episode->trouble != Trouble::outage || !is_mostly_in(own, shown) ||
      shown.contains(SlotRange{own.start, own.end}) || part.episode->start < own.start || part.episode->end > own.end)
    return;
  part.episode = &own;
  part.is_timed_end_to_end = true;
}

}  // namespace sojourn::reports
