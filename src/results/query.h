// A reader's question and its answer. No row spans two lanes, so shards answer apart and their answers are merged.
#pragma once

#include <map>

#include "results/block.h"
#include "results/omission.h"
#include "results/row.h"

namespace sojourn::results {

/// `time` sorts by time, sites, flow, segment and `from`. Any other order gives the worst rows first, and has no
/// further pages: those that lost the most packets, or have the highest maximum of delay or of variation.
enum class Order : uint8_t { time, loss, delay, variation };

/// For each shard, the place of the last block that a reader has had: its height, and above that a mark from its hash.
/// A cluster that was put back in time may use a height again, and only the mark shows it. 0 is no mark.
using Heights = std::map<Shard, uint64_t>;
inline constexpr int height_bits = 40;
[[nodiscard]] constexpr uint64_t height_at(uint64_t place) { return place % (uint64_t{1} << height_bits); }
[[nodiscard]] constexpr uint64_t place_of(uint64_t height, const Hash& hash) {
  return (uint64_t{hash[0]} << 8 | hash[1]) << height_bits | height;
}

/// Source, then destination.
using SitePair = std::pair<config::SiteId, config::SiteId>;

/// A place in the order by time. A row's key has every field; a place between rows may leave the last ones empty.
struct Position {
  Second time = 0;
  std::string src_site;
  std::string dst_site;
  FlowKey flow;
  Segment segment = Segment::egress;
  std::string from;
  std::optional<uint8_t> dscp;

  auto operator<=>(const Position&) const = default;
};

/// For answers with a row for each path and probe, which the size of the network bounds.
inline constexpr uint32_t no_limit = INT32_MAX;

/// Seconds that a sum leaves out, on the paths to or from `site` that leave by `carrier`. Empty takes all. It goes only
/// by what every roll-up keeps exactly: the time, the sites, `from` and its carrier.
struct Exclusion {
  Second start = 0;
  Second end = 0;
  std::string site;
  std::string carrier;
  /// What enters at these is taken too, whatever its carrier. One that entrance_name() gave takes a single segment.
  std::vector<std::string> probes;
  std::string far_site;      ///< If set, only the paths between `site` and this.
  bool is_in_doubt = false;  ///< What it takes, and no other surely does, is summed in rows of its own.

  [[nodiscard]] bool covers_path(std::string_view src_site, std::string_view dst_site) const;
  [[nodiscard]] bool covers_entrance(Segment segment, std::string_view from, std::string_view its_carrier) const;
  [[nodiscard]] bool names_a_segment() const;
};

/// A path's `wan` and its first leg enter at the same probe, and this tells them apart. No probe has such a name.
[[nodiscard]] std::string entrance_name(Segment segment, std::string_view from);

/// Those that a row with these names lacks.
[[nodiscard]] RangeSet excluded_seconds(std::span<const Exclusion> exclusions, const Row& row);

/// A rate that the network file asked for at some time, for all flows or for a watch's.
struct Rate {
  Second start = 0;
  Second end = 0;
  uint32_t one_in = 1;
  std::optional<config::FlowFilter> flows;
  std::optional<uint8_t> dscp;
};

struct Query {
  RowKind kind = RowKind::path;
  Second start = 0;
  Second end = 0;
  /// Seconds a row. Rows start at multiples of it, and are whole even where they reach past `start` or `end`. If it is
  /// 0, one row covers all of start to end.
  uint32_t step = 1;
  std::optional<std::string> src_site;
  std::optional<std::string> dst_site;
  std::optional<Segment> segment;
  std::optional<std::string> from;
  std::optional<State> state;
  std::vector<config::FlowFilter> flows;  ///< A flow must match one of them, if there are any.
  std::vector<uint8_t> dscps;             ///< And it must have one of these, if there are any.
  Order order = Order::time;
  uint32_t limit = 10'000;
  Bytes cursor;  ///< Empty, or an earlier answer's `next`.
  /// If set, the answer is the final seconds of the whole blocks after these heights, until `limit` is passed. A shard
  /// that is not listed starts at its first block with a row at or after `start`. Step, order and cursor are ignored.
  std::optional<Heights> after;
  std::optional<Heights> through;  ///< With `after`: the last heights to read, for the shards listed.
  /// If set, only these are read. Both are in order.
  std::optional<std::vector<config::SiteId>> src_sites;
  std::optional<std::vector<SitePair>> directions;
  bool evidence = false;  ///< With `after`: evidence for start to end, in place of rows. `limit` counts blocks.
  /// Finding the worst flows costs less than reading their rows, so shards can first agree on which those are. With an
  /// order, this asks for the answer's `leaders` in place of its rows.
  bool scouts = false;
  std::vector<Position> leaders;  ///< If there are any, a ranking reads these rows and looks for no others.
  /// A rolled-up row is split where its `from` changed carrier. The parts have one key, so `limit` must not bind.
  bool by_carrier = false;
  bool with_egress = false;  ///< Beside the rows of `wan`, those that unseen_by_wan() needs.
  bool with_legs = false;    ///< Beside the rows of `wan`, those of its legs and transits.
  /// For rolled-up paths: only the rows that have episodes, with those. `state` then chooses seconds, and not rows.
  bool episodes = false;
  bool pools = false;  ///< For rolled-up flows: one row for all those of each direction, segment and `from`.
  std::vector<Exclusion> exclusions;  ///< For rolled-up rows.
  std::vector<Rate> rates;    ///< They tell which of 0.3.0's roll-ups may hold several. If empty, none is doubted.
  bool notes_unseen = false;  ///< In order of time, with `wan` among them: fill the answer's `unseen`.
  /// Before `lives_until`, a site has no rows to come outside its life, so those seconds count as final.
  std::map<config::SiteId, RangeSet> lives;
  Second lives_until = earliest_slot;
  bool by_dscp = false;  ///< In place of each path row, one for each of its classes.
  bool sums = false;     ///< For a report's rows: take only final seconds, and fill the answer's `sums`.
  /// For a report's sums. If set, rows that it does not show may be bare, with only names, counts and episodes: those
  /// of `with_egress` and of `episodes`, and those that cannot concern this carrier, unless it is empty.
  std::optional<std::string> focus;
};

/// A collector that cannot learn the newest heads may not know the newest network file either.
inline constexpr std::string_view unheard_sites = "any site that it has yet to hear of";

inline constexpr std::string_view has_just_started = "has just started, and waits a moment for the probes";

/// A row that is among the worst. The higher its score, the worse.
struct Leader {
  int64_t score = 0;
  Position position;
};

/// Seconds of one direction that have no row, and may have had traffic.
struct Silence {
  RangeSet awaited;    ///< Their records have yet to come, or to be matched.
  RangeSet unwatched;  ///< No probe of either site was capturing.

  [[nodiscard]] bool empty() const { return awaited.empty() && unwatched.empty(); }
  Silence& operator|=(const Silence& more);
  Silence& operator-=(const RangeSet& seconds);
};
using Silences = std::map<SitePair, Silence>;

/// The times for which a query needed seconds, or minutes, that have expired.
struct Expiry {
  RangeSet seconds;
  RangeSet minutes;
};

/// One direction's final seconds in part of a period, as a rolled-up sheet with no flow.
struct Sum {
  SharedBytes sheet;
  Segments final_segments = 0;  ///< In the whole period.
};
/// By start and direction.
using Sums = std::map<Position, Sum>;

struct Answer {
  std::vector<Row> rows;
  /// Empty on the last page. A page that cost too much to fill may be short, or empty, and still have a next.
  Bytes next;
  Heights heights;  ///< If the query had `after`: what to send as `after` next.
  Omissions unavailable;
  std::vector<Evidence> evidence;  ///< Each shard's in order of height.
  /// In order of time: the final segments of those intervals and directions that also have others.
  std::map<Position, Segments> partly_final;
  std::vector<Leader> leaders;  ///< Worst first. Leaves out rows with no loss, or with no figure to rank them by.
  /// The notable shares of packets that left a site's edge in this page's time, and are in no row of `wan`.
  std::map<std::pair<std::string, std::string>, double> unseen;
  Silences silences;
  Expiry expired;
  Sums sums;
};

/// A page holds the rows at or after its cursor, and before its `next`.
struct Cursor {
  Position position;
  /// If the last page ended among the rows of one interval and direction: the segments that were final then. The others
  /// stay provisional on this page, or a reader would take the rest of their rows for all of them.
  Segments final_segments = every_segment;
};

[[nodiscard]] Position position_of(const Row& row);
[[nodiscard]] Bytes cursor_at(const Position& position);
/// The `next` of a page that ends with `page.rows.back()`, and has no room for `row`.
[[nodiscard]] Bytes cursor_after(const Answer& page, const Row& row);
/// Where the query's page begins.
[[nodiscard]] Result<Cursor> page_start(const Query& query);
[[nodiscard]] Result<Position> resume_position(const Query& query);

/// Those in force during the query's rows.
[[nodiscard]] std::vector<Rate> rates_for(const Query& query, const config::History& history);

[[nodiscard]] Segments segments_of(const Query& query);

[[nodiscard]] bool wants_path(const Query& query, SitePair path);
/// Tells whether a lane has the sites that the query names.
[[nodiscard]] std::function<bool(config::Lane)> lane_filter(const Query& query);

/// Whether `a` is listed before `b`.
[[nodiscard]] bool comes_first(Order order, const Row& a, const Row& b);

/// Adds the rows of `page`, and what else it names in `unavailable`.
void append_page(Answer& all, Answer page);

/// `parts` answer `query` for disjoint sets of shards.
[[nodiscard]] Answer merge(const Query& query, std::vector<Answer> parts);

}  // namespace sojourn::results
