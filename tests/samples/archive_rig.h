// An archive on a fake disk, fed by seeded chains, beside a plain list of the verdicts that it was given.
#pragma once

#include "fakes/fake_disk.h"
#include "samples/verdicts.h"
#include "store/archive/archive.h"

namespace sojourn::samples {

/// Small, so that a few hundred blocks reach every kind of file.
inline constexpr store::ArchiveLayout small_layout{.page_blocks = 4, .fan = 3, .quire_pages = 1};
inline constexpr Second midnight = 1'767'225'600;
inline constexpr std::array<results::Shard, 2> both_shards{0, 1};

/// Two shards of one lane each.
class Chains {
 public:
  explicit Chains(uint64_t seed, bool with_carriers = false) : random_(seed), with_carriers_(with_carriers) {}

  /// A block for each shard, with both directions of these seconds.
  [[nodiscard]] std::vector<results::Block> finalize(const std::vector<Second>& seconds, uint32_t flows = 4);
  /// In both shards.
  void write_off(const store::WriteOff& write_off) {
    for (ChainMaker& maker : makers_) maker.write_off(write_off);
  }
  [[nodiscard]] const std::vector<match::Verdict>& verdicts() const { return verdicts_; }
  /// The rows of single seconds, as `analyze` would print them, in order of time.
  [[nodiscard]] std::vector<results::Row> rows(results::RowKind kind) const;

 private:
  std::mt19937_64 random_;
  bool with_carriers_;
  std::array<ChainMaker, 2> makers_{ChainMaker(0), ChainMaker(1)};
  std::vector<match::Verdict> verdicts_;
};

/// Its calls throw if the archive fails.
struct Replica {
  explicit Replica(store::ArchiveLayout given = small_layout) : layout(given) { reopen(); }

  void reopen();
  void commit(std::span<const results::Block> blocks) const;
  /// Lets `elapsed` pass on the wall clock, and maintains until nothing is left to do.
  void maintain(Nanos elapsed = 0s);
  /// Takes all that `giver` has to offer.
  void backfill_from(const Replica& giver, size_t about_bytes = 2000) const;
  /// All pages together.
  [[nodiscard]] results::Answer read(results::Query query) const;

  store::ArchiveLayout layout;
  std::unique_ptr<fakes::FakeDisk> disk = std::make_unique<fakes::FakeDisk>();
  std::unique_ptr<store::Archive> archive;
  config::Retention retention;
  Nanos wall = std::chrono::seconds(midnight);
};

/// Covers all the time that the tests use.
[[nodiscard]] results::Query everything(results::RowKind kind, uint32_t step = 1);

}  // namespace sojourn::samples

namespace sojourn::results {
void PrintTo(const Row& row, std::ostream* out);
}
