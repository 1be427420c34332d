// A request's parameters, and the query that they ask.
#pragma once

#include <set>

#include "api/http/message.h"
#include "reports/source.h"

namespace sojourn::api {

using reports::last_second;

/// A bad value reads as absent and is kept for check(), so a route reads all that it takes and then checks once.
class Parameters {
 public:
  /// `request` must outlive this.
  explicit Parameters(const Request& request) : request_(request) {}

  std::optional<std::string> text(std::string_view name);
  std::optional<int64_t> integer(std::string_view name, int64_t least, int64_t most);
  /// Clamped to the times that rows can have.
  std::optional<Second> second(std::string_view name, bool round_up);
  std::optional<Prefix> prefix(std::string_view name);
  /// The value's index among `names`, as a T.
  template <typename T>
  std::optional<T> choice(std::string_view name, std::initializer_list<std::string_view> names) {
    const auto index = index_among(name, names);
    return index ? std::optional(static_cast<T>(*index)) : std::nullopt;
  }

  template <typename... Args>
  void refuse(fmt::format_string<Args...> format, Args&&... args) {
    if (!problem_) problem_ = fmt::format(format, std::forward<Args>(args)...);
  }
  /// Fails on a parameter that was never read, or else with the first bad value.
  [[nodiscard]] Result<> check() const;
  /// For a name that this collector's network file lacks, and a newer one may have.
  void refuse_name(std::string why);
  [[nodiscard]] bool lacks_a_name() const { return lacks_a_name_; }

 private:
  std::optional<size_t> index_among(std::string_view name, std::initializer_list<std::string_view> names);

  const Request& request_;
  std::set<std::string_view> taken_;
  std::optional<std::string> problem_;
  bool lacks_a_name_ = false;
};

/// The seconds that a request asks about.
struct Window {
  Second start = 0;
  Second end = last_second;
  /// If set, the window is this many seconds up to the newest results, and is not known yet.
  std::optional<Second> last;
  Second least_age = 0;  ///< Such a window then ends at least this long ago.
};

/// Reads start, end and last. With none of them, the window is the last `usual_seconds`.
[[nodiscard]] Window read_window(Parameters& parameters, Second usual_seconds);
[[nodiscard]] std::optional<results::Segment> read_segment(Parameters& parameters);
/// Reads the parameters that choose rows: sites, segment and probe, and for flows their addresses and so on.
[[nodiscard]] results::Query read_filters(Parameters& parameters, results::RowKind kind,
                                          const config::Network& network);
/// `by`, which only paths take.
void read_grouping(Parameters& parameters, results::Query& query);
/// Fails if the query names a site or probe, or this is a carrier, that no version of the network file has.
[[nodiscard]] Result<> check_names(const results::Query& query, const config::History& history,
                                   const std::optional<std::string>& carrier = {});
/// For `unavailable`: the other names under which the query's sites have rows in its window.
[[nodiscard]] results::Omissions renamings(const results::Query& query, const config::History& history);

/// Rows are chosen by the newest file. This names the time in which the watch had flows that it no longer has.
[[nodiscard]] results::Omissions former_flows(const std::string& watch, const config::History& history,
                                              SlotRange period);

}  // namespace sojourn::api
