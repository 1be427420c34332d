// The network through time: which revision, lanes and probes each second has, and which slots its verdicts read.
#pragma once

#include <set>

#include "cluster/charter/charter.h"
#include "match/matcher.h"

namespace sojourn::cluster {

inline constexpr SlotRange all_time{earliest_slot, latest_slot};

/// How far a verdict reads: with good clocks, with the worst, or to find that a lane is quiet (match/quiet.h).
enum class Reach : uint8_t { usual, widest, quiet };

struct Era {
  uint64_t version = 0;
  config::NetworkPtr network;
  SlotRange seconds;
  std::array<SlotRange, 3> reaches;  ///< Of second 0, by Reach.
  uint16_t addresses = 0;            ///< batch::short_addresses() of its network.

  [[nodiscard]] SlotRange reach(Second second, Reach how) const;
  /// The part of the usual reach that nearly all verdicts keep to: few look further back than they look ahead.
  [[nodiscard]] SlotRange likely_reach(Second second) const;
  /// This era's seconds whose reach lies wholly in `slots`, given that of second 0.
  [[nodiscard]] RangeSet seconds_within(const RangeSet& slots, SlotRange offsets) const;
};

/// A version of the network file that the cluster keeps, with the digests that batches give of it (batch/roster.h).
struct KeptFile {
  explicit KeptFile(config::NetworkPtr parsed);

  [[nodiscard]] bool has_digests(uint32_t of_addresses, config::SiteId site, uint32_t of_roster) const {
    return addresses == of_addresses && roster(site) == of_roster;
  }
  [[nodiscard]] uint32_t roster(config::SiteId site) const { return rosters.contains(site) ? rosters.at(site) : 0; }

  config::NetworkPtr network;
  uint32_t addresses;
  std::map<config::SiteId, uint32_t> rosters;
};
using KeptFilePtr = std::shared_ptr<const KeptFile>;

struct LaneLife {
  config::Lane lane;
  RangeSet seconds;  ///< Those in which both sites exist.
};

/// A site's number among those of one shard.
using SitePlace = uint32_t;
using LaneEnds = std::array<SitePlace, 2>;

/// A site that some of a shard's lanes read.
struct ShardSite {
  config::SiteId id = 0;
  uint32_t index = 0;           ///< Among all of the timeline's sites.
  RangeSet seconds;             ///< Those in which it exists.
  std::vector<uint32_t> lanes;  ///< The indices of those that end here.
  std::vector<SitePlace> vias;  ///< The sites that are on their way in any era.
};

/// The seconds that lie below the floors of a site's or a lane's probes. `all` holds `settled`, which holds `sent`.
struct BelowFloors {
  RangeSet all;  ///< With those that a probe which has yet to be heard may still give back.
  RangeSet settled;
  RangeSet sent;      ///< Below a sent mark.
  RangeSet unkept;    ///< The part of `all` that lies beyond the blocks that survived.
  RangeSet unlisted;  ///< Those in which only a lost or forgotten network file may have had the site.
  /// Seconds that are judged, but in which these segments are lost. All lie beyond the blocks that survived.
  std::vector<std::pair<match::SegmentSet, RangeSet>> of_segments;

  /// What answers name as lost in any of `segments`, if the lane is alive in `life`.
  [[nodiscard]] RangeSet named(match::SegmentSet segments, const RangeSet& life) const;
};

/// Immutable.
class NetworkTimeline : public std::enable_shared_from_this<NetworkTimeline> {
 public:
  /// Takes what it can from `previous` rather than parse it again.
  [[nodiscard]] static Result<std::shared_ptr<const NetworkTimeline>> draw(
      std::span<const config::Revision> revisions, const NetworkTimeline* previous,
      std::span<const config::Revision> withdrawn = {}, uint64_t last_unnamed_version = 0,
      std::span<const LostTime> lost = {});

  [[nodiscard]] const std::vector<Era>& eras() const { return eras_; }
  [[nodiscard]] const Era& era_at(Second second) const;
  [[nodiscard]] const config::NetworkPtr& newest() const { return eras_.back().network; }
  /// That version's, even if it was withdrawn. Null if it is not known.
  [[nodiscard]] config::NetworkPtr network(uint64_t version) const;
  /// By version, with those that were withdrawn.
  [[nodiscard]] const std::map<uint64_t, KeptFilePtr>& files() const { return files_; }
  /// See Charter.
  [[nodiscard]] uint64_t last_unnamed_version() const { return last_unnamed_version_; }
  [[nodiscard]] const std::vector<LaneLife>& lanes(Shard shard) const { return lanes_[shard]; }
  [[nodiscard]] std::optional<uint32_t> index_of(Shard shard, config::Lane lane) const;
  /// By place, which is in order of id.
  [[nodiscard]] std::span<const ShardSite> sites_in(Shard shard) const { return shard_sites_[shard]; }
  /// By lane index.
  [[nodiscard]] std::span<const LaneEnds> ends(Shard shard) const { return ends_[shard]; }
  /// Its two ends, and then every site that is on its way in any era.
  [[nodiscard]] std::vector<config::SiteId> sites_of(config::Lane lane) const;
  /// For each site, every probe that it has in any era.
  [[nodiscard]] const std::map<config::SiteId, std::vector<config::ProbeId>>& sites() const { return sites_; }
  /// From the newest era that has it, or null.
  [[nodiscard]] const config::Probe* probe(config::ProbeId id) const;
  [[nodiscard]] std::string site_name(config::SiteId id) const;

  [[nodiscard]] BelowFloors below_floors(config::Lane lane) const;
  /// Those that may have had final rows in a second which is judged all the same. They must get no rows again.
  [[nodiscard]] match::SegmentSet lost_segments(config::Lane lane, Second second) const;
  /// Holds what the site adds to any of its lanes' seconds below floors.
  [[nodiscard]] RangeSet maybe_below_floors(config::SiteId site) const;
  /// The same for all sites, beyond the blocks that survived.
  [[nodiscard]] RangeSet maybe_unkept() const;
  /// Whether that version stands in, at that second, for lost ones whose dates nobody knows.
  [[nodiscard]] bool is_dated_back(uint64_t version, Second second) const {
    return dated_back_until_.contains(version) && second < dated_back_until_.at(version);
  }
  /// Lost time that any lane may have had a part in, since the versions that would tell are forgotten.
  [[nodiscard]] const RangeSet& lost_anywhere() const { return lost_anywhere_; }
  /// Time in which a lost or forgotten network file may have had lanes that are not known here.
  [[nodiscard]] RangeSet of_unknown_lanes() const;
  /// The end of the time that was lost before the shard reached that height.
  [[nodiscard]] Second end_of_losses_below(Shard shard, uint64_t height) const;
  /// The probes that have a part in some lost time, and no floor in it.
  [[nodiscard]] const std::set<config::ProbeId>& floorless() const { return floorless_; }
  [[nodiscard]] std::optional<uint64_t> height_at_last_loss(Shard shard) const {
    if (losses_.empty() || shard >= losses_.back().heights.size()) return std::nullopt;
    return losses_.back().heights[shard];
  }

  /// The seconds whose verdicts read any of `slots`.
  [[nodiscard]] RangeSet readers(const RangeSet& slots, Reach how) const;
  /// The slots that verdicts on `seconds` read.
  [[nodiscard]] RangeSet reach(const RangeSet& seconds, Reach how) const;

 private:
  /// What the probes at one position of a site may have let turn final beyond their sent marks.
  struct Place {
    bool has_probes = false;
    RangeSet unmarked;  ///< One that has lost its folder may have sent reports.
    RangeSet silent;    ///< The part of that in which no other probe here has any to give.
    RangeSet given_up;  ///< One was not waited for.
  };

  /// What a site's probes may have let turn final in lost time.
  struct SiteFloors {
    BelowFloors alone;            ///< By the probes that have a sent mark, or may yet show one.
    std::array<Place, 2> places;  ///< By position.
    RangeSet unawaited;           ///< No probe held these up.

    [[nodiscard]] RangeSet at_most() const { return alone.all | places[0].unmarked | places[1].unmarked | unawaited; }
  };

  /// Each has its own floors, which say nothing of an earlier loss's time.
  struct Loss {
    SlotRange unkept;  ///< Beyond the blocks that survived.
    std::vector<uint64_t> heights;
    bool lacks_files = false;  ///< Some of the network files of its time are gone.
    std::map<config::SiteId, SiteFloors> sites;
  };

  [[nodiscard]] static BelowFloors final_beyond_marks(const SiteFloors& low, const SiteFloors& high, SlotRange unkept);
  void add_site_floors(const LostTime& lost, const config::Network& network, const config::Site& site);
  void add_lanes();
  void place_sites(Shard shard, const std::map<config::SiteId, RangeSet>& lives);
  void add_floors(const LostTime& lost);
  void add_forgotten_floors(const LostTime& lost);

  std::vector<Era> eras_;
  std::map<uint64_t, KeptFilePtr> files_;
  uint64_t last_unnamed_version_ = 0;
  std::array<std::vector<LaneLife>, shard_count> lanes_;
  std::array<std::vector<ShardSite>, shard_count> shard_sites_;
  std::array<std::vector<LaneEnds>, shard_count> ends_;
  std::map<config::SiteId, std::vector<config::ProbeId>> sites_;
  std::set<std::pair<config::SiteId, config::SiteId>> vias_;  // A site, and one that it lists.
  std::vector<Loss> losses_;
  std::map<uint64_t, Second> dated_back_until_;
  RangeSet lost_anywhere_;
  std::set<config::ProbeId> floorless_;
};

using NetworkTimelinePtr = std::shared_ptr<const NetworkTimeline>;

}  // namespace sojourn::cluster
