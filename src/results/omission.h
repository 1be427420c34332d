// What an answer could not cover (docs/api.md). Code goes by an entry's kind, lanes and seconds. Its text is for
// people.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/range_set.h"

namespace sojourn::results {

struct Omission {
  /// omission_json.cpp names these, in this order.
  enum class Kind : uint8_t {
    unreadable,      ///< A file or a peer's answer could not be read. Also any kind that a later release adds.
    provisional,     ///< Provisional rows, and sums of them.
    awaited,         ///< Seconds with no row, whose records have yet to come or be matched.
    unwatched,       ///< Seconds with no row, in which no probe of either site was capturing.
    expired,         ///< Rows past their retention.
    lost,            ///< Results that no collector has any longer.
    lacking,         ///< Results that are being copied from another collector, if any has them.
    unreachable,     ///< No replica in reach could answer.
    cut_off,         ///< The collector that was asked cannot learn of the newest rows.
    starting,        ///< The same, because it has just started.
    foreign_cursor,  ///< The cursor is from another cluster, or from before a loss.
    former_cluster,  ///< The probes reported to another cluster before this one.
    renamed,         ///< A site has rows under another name too.
    forgotten,       ///< What only a network file that is no longer kept could tell.
    unmeasured,      ///< Traffic that is not measured.
    unrecorded,      ///< Figures that an earlier release did not store.
    unattributed,    ///< The carriers that some paths crossed.
    unfinished,      ///< What has not been read yet.
    busy,            ///< The collector has too much of this kind to do.
  };
  /// The names of two sites. It stands for both directions between them.
  using Lane = std::pair<std::string, std::string>;

  std::string text;
  Kind kind = Kind::unreadable;
  /// What is missing lies within these seconds and lanes. Unset if it may lie in any that were asked for.
  std::optional<RangeSet> seconds;
  std::optional<std::vector<Lane>> lanes;  ///< In order.
  /// The archive knows no names of sites, so it gives this, from which the collector fills in `lanes`.
  std::optional<uint16_t> shard;

  /// It is about seconds that have no row anywhere, so the answer lacks no row that exists.
  [[nodiscard]] bool is_silence() const { return kind == Kind::awaited || kind == Kind::unwatched; }
  operator const std::string&() const { return text; }  // NOLINT(google-explicit-constructor)
  bool operator==(const Omission&) const = default;
};
using Omissions = std::vector<Omission>;

/// An entry with more lanes than this lists none.
inline constexpr size_t most_omitted_lanes = 1000;

[[nodiscard]] Omission foreign_cursor();

/// Entries with the same text become one, which covers the lanes and seconds of both.
void add_omission(Omissions& all, Omission one);
void add_omissions(Omissions& all, Omissions more);
[[nodiscard]] bool has_any(std::span<const Omission> all, std::initializer_list<Omission::Kind> kinds);
/// Whether any is not a silence.
[[nodiscard]] bool lacks_rows(std::span<const Omission> all);
[[nodiscard]] std::vector<std::string> texts_of(std::span<const Omission> all);

}  // namespace sojourn::results

template <>
struct fmt::formatter<sojourn::results::Omission> : formatter<string_view> {
  auto format(const sojourn::results::Omission& omission, auto& context) const {
    return formatter<string_view>::format(omission.text, context);
  }
};
