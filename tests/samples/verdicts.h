// Seeded verdicts of every shape, and chains of blocks made from them, for the tests of results and their storage.
#pragma once

#include <random>

#include "results/block.h"
#include "store/final_ranges.h"

namespace sojourn::samples {

/// Has up to `flows` flows, drawn from twice as many. Rows range from one packet to hundreds, and include loss, unknown
/// packets, negative delays and delays with no bound.
[[nodiscard]] match::Verdict random_verdict(std::mt19937_64& random, Second time, const std::string& src_site,
                                            const std::string& dst_site, uint32_t flows = 6);
/// Gives its `wan` rows carriers that change every few seconds.
void add_carriers(match::Verdict& verdict);
/// Every flow is in every segment, and its delays nearly add up. Values reach the ends of their types.
[[nodiscard]] match::Verdict plain_verdict(std::mt19937_64& random, Second time, const std::string& src_site,
                                           const std::string& dst_site, uint32_t flows);

/// Links blocks as a shard's proposer does.
class ChainMaker {
 public:
  explicit ChainMaker(results::Shard shard) { last_.shard = shard; }

  /// Makes the verdicts' settled segments final.
  [[nodiscard]] results::Block next(std::span<const match::Verdict> verdicts);
  [[nodiscard]] results::Block next(std::span<const match::Verdict> verdicts, SharedBytes body);
  /// The next block records it.
  void write_off(store::WriteOff write_off) { final_ranges_.write_offs.push_back(std::move(write_off)); }

 private:
  results::BlockHeader last_;
  store::FinalRanges final_ranges_;
};

}  // namespace sojourn::samples
