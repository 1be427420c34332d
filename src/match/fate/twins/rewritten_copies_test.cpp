#include "match/fate/twins/delays_test.h"

namespace sojourn::match::lab {
namespace {

constexpr uint32_t packets = 800;

/// A NAT in the WAN rewrites everything. One packet in ten comes again after 5 ms, and one in fifty is lost in ingress.
Lab with_repeats(bool by_the_sender) {
  Lab lab({"ah", "bh", "be"});
  for (uint64_t n = 0; n < packets; ++n) {
    for (Nanos again{}; again <= (n % 10 == 3 ? 5ms : 0ms); again += 5ms) {
      const Bytes rewritten{.id = packets + n, .src_port = 2000};
      if (again == 0ns || by_the_sender) lab.see("ah", n * 10ms + again, {n});
      lab.see("bh", n * 10ms + again + 20ms, rewritten);
      if (n % 50 != 3) lab.see("be", n * 10ms + again + 20050us, rewritten);
    }
  }
  return lab;
}

TEST(RewrittenCopies, CountOnceInIngressWhereTheSourceSendsNoSuchTwins) {
  const Counts counts = with_repeats(false).sum(Segment::ingress).counts;
  EXPECT_EQ(counts, (Counts{.delivered = packets - 16, .lost = 16, .duplicates = counts.duplicates}));
}

TEST(RewrittenCopies, AreNotMadeOfTwins) {
  const Counts counts = with_repeats(true).sum(Segment::ingress).counts;
  EXPECT_EQ(counts.sent(), packets + packets / 10);
  EXPECT_EQ(counts.duplicates, 0);
}

}  // namespace
}  // namespace sojourn::match::lab
