// Checks exported rows against the chains of blocks that they came from (docs/results.md).
#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <set>

#include "results/query.h"

namespace sojourn::results {

struct Figures;

/// One answer of the API's evidence route. Users save these, so a change to Omission needs a new version of it too.
struct EvidencePage {
  std::vector<Evidence> blocks;
  Omissions unavailable;
  std::string next;  ///< To send back as `cursor`. Empty on the last page.
};

[[nodiscard]] Bytes encode_evidence(const EvidencePage& page);
[[nodiscard]] Result<EvidencePage> decode_evidence(const SharedBytes& bytes);

/// Names a field in which they differ. It compares values, not text, since a file may have passed through a tool that
/// prints 2.0 as 2. `source` is where the truth is from.
[[nodiscard]] std::optional<std::string> first_difference(const boost::json::value& truth,
                                                          const boost::json::value& claim,
                                                          std::string_view source = "the chain",
                                                          const std::string& name = "");

/// Give it all rows, then the evidence for each scope, then ask for its findings.
class Audit {
 public:
  /// The evidence that one kind of row needs. The sites are set if all rows agree on them.
  struct Scope {
    Second start = 0;
    Second end = 0;
    std::optional<std::string> src_site;
    std::optional<std::string> dst_site;
  };

  /// A hidden sheet is a bare hash, so evidence cannot show that it has all the sheets of a period.
  /// One that `names_its_periods` is taken to have all of those given to note_period(), or of any if it names none.
  /// That holds only for sheets that a release up to 0.5.0 can have written, since no later one saved such files.
  enum class Source : uint8_t { gave_all, names_its_periods, may_have_hidden_some };

  struct Finding {
    size_t line = 0;
    std::string problem;
  };

  /// Fails if the text is not a row.
  [[nodiscard]] Result<> add_row(size_t line, std::string json);
  [[nodiscard]] size_t rows() const { return rows_; }
  [[nodiscard]] const std::map<RowKind, Scope>& scopes() const { return scopes_; }

  /// Fails if a block is not what its hashes say.
  [[nodiscard]] Result<> add_evidence(const Evidence& evidence);
  /// These blocks are among those that were fetched for `period`.
  void note_period(std::span<const Evidence> blocks, SlotRange period);
  /// A block has said that these heights were lost, and what came before them. The chain then holds across them.
  void bridge(Shard shard, SlotRange heights, const Hash& parent) {
    if (heights.empty()) return;
    written_off_[shard].add(heights);
    if (parent != Hash{}) vouched_[{shard, heights.begin - 1}] = parent;
  }

  /// The source says that some seconds have expired, so blocks may be missing through nobody's fault.
  void note_expiry() { has_expired_ = true; }

  /// A sum is proved only if the source has all of its period final. These ask for the sums that are not: note their
  /// rows.
  [[nodiscard]] std::vector<Query> unfinished_sums() const;
  void note_unfinished(const Row& row);
  /// Whether what an answer to such a query left out may be about one of the sums.
  [[nodiscard]] bool may_touch_a_sum(const Omission& gap, const Query& query) const;

  /// For each shard, the last block shown. Its hash commits to all that came before, except for blocks that turned up
  /// after they were written off. The last of those is listed too.
  [[nodiscard]] std::multimap<Shard, std::pair<uint64_t, Hash>> heads() const;

  /// The rows that the evidence does not bear out, in order of line. Fails if a chain is broken.
  [[nodiscard]] Result<std::vector<Finding>> findings(Source source) const;

  /// Rows that the evidence has within the export's period, and that differ from a given row only in their time.
  struct LeftOut {
    size_t rows = 0;
    std::vector<Row> first;
  };
  /// Lists at most `most` of them. A sum counts only if it is known to be final.
  [[nodiscard]] Result<LeftOut> left_out(Source source, size_t most) const;

 private:
  struct Claim {
    size_t line = 0;
    std::string json;
  };
  using Claims = std::map<Position, Claim>;
  /// One kind of row in one direction.
  struct Path {
    std::map<std::pair<Second, uint32_t>, Claims> intervals;                ///< By time and length.
    std::map<Second, std::map<std::pair<uint64_t, size_t>, Sheet>> sheets;  ///< By time, then place in the chain.
  };
  using PathKey = std::tuple<Table, std::string, std::string>;

  /// Works out the rows of one interval.
  struct Reading {
    Second time = 0;
    uint32_t seconds = 0;
    bool has_classes = false;
    bool weighs = true;
  };
  static Result<> for_each_row(const PathKey& key, const Path& path, Reading reading,
                               const std::function<void(const Row&, const Figures&)>& visit);
  static Result<> check(const PathKey& key, const Path& path, Second time, uint32_t seconds, Source source,
                        std::vector<Finding>& findings);
  [[nodiscard]] bool has_all(Source source, Table table, SlotRange period) const;

  /// Whether lost heights are all that lies between these blocks.
  [[nodiscard]] bool is_bridged(Shard shard, uint64_t height, const Hash& hash, uint64_t next) const;

  size_t rows_ = 0;
  bool has_expired_ = false;
  std::map<Shard, RangeSet> written_off_;
  std::set<std::tuple<Second, uint32_t, std::string, std::string, Segment>> unfinished_;
  std::map<std::pair<Shard, uint64_t>, Hash> vouched_;  ///< The block below each write-off, by height.
  std::map<RowKind, Scope> scopes_;
  std::map<Table, RangeSet> periods_;
  std::map<PathKey, Path> paths_;
  std::vector<Finding> findings_;
  std::map<Shard, std::map<uint64_t, std::pair<Hash, Hash>>> chains_;  ///< By height: a block's hash and its parent's.
};

}  // namespace sojourn::results
