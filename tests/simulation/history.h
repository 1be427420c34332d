// Checks each answer that any reader gets from any collector against all that was answered before it was asked.
#pragma once

#include "results/query.h"
#include "simulation/stage.h"

namespace sojourn::simulation {

/// The rows that turn final together.
struct GroupKey {
  Second time = 0;
  std::string src_site;
  std::string dst_site;
  results::Segment segment = results::Segment::wan;

  auto operator<=>(const GroupKey&) const = default;
};

/// Each group is in order of position.
using Groups = std::map<GroupKey, std::vector<results::Row>>;

[[nodiscard]] bool names_expiry(const std::string& lack);
[[nodiscard]] Groups group(std::vector<results::Row> rows);
[[nodiscard]] std::string describe(const GroupKey& key);
/// The first row that one has and the other lacks, of each.
[[nodiscard]] std::string difference(std::span<const results::Row> a, std::span<const results::Row> b);

class History {
 public:
  explicit History(Stage& stage) : stage_(stage) {}

  /// `query` is for single seconds, filtered by no more than sites, segment and state. `answer` has all of its pages.
  void observe(const std::string& collector, const results::Query& query, Nanos asked_at,
               const results::Answer& answer);
  /// For a query with a step. Its final rows are checked once all seconds are known.
  void observe_roll_up(const std::string& collector, const results::Answer& answer);
  /// `minutes` covers the whole run, once all is final. They must outlive their seconds.
  void check_total(const std::string& collector, const results::Answer& minutes);
  /// Call after observing the last reading.
  void check_roll_ups();

  [[nodiscard]] std::vector<results::Row> final_rows() const;
  /// When a reader first had each group as final.
  [[nodiscard]] const std::map<GroupKey, Nanos>& final_at() const { return final_at_; }

 private:
  struct Loss {
    uint64_t lost = 0;
    Nanos at{};
  };
  struct Known {
    std::optional<Nanos> final_at;
    std::vector<results::Row> final_rows;
    std::map<results::Position, Loss> losses;  // The most that each provisional row has shown.
  };

  using Complain = std::function<void(Promise, const std::string&)>;

  /// The rows must bear out whatever was read before `binding_before`. If their lane `is_named` they may be
  /// provisional again or absent, but may show no less loss.
  void check_group(const GroupKey& key, Known& known, std::vector<results::Row> rows, Nanos binding_before,
                   const std::function<bool()>& is_named, const Complain& complain);
  [[nodiscard]] static std::optional<Promise> broken_by_absence(const Known& known, const results::Query& query,
                                                                Nanos asked_at);

  void forget_early_losses();

  Stage& stage_;
  bool has_forgotten_ = false;
  std::array<std::map<GroupKey, Known>, 2> known_;  // By RowKind.
  std::map<GroupKey, Nanos> final_at_;
  std::vector<std::pair<std::string, results::Row>> roll_ups_;
};

}  // namespace sojourn::simulation
