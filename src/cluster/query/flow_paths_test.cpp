#include "cluster/query/flow_paths.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace sojourn::cluster {
namespace {

using testing::Optional;
using testing::UnorderedElementsAre;

/// Site `owner` has 10.9.0.0/16 as well as its own prefix.
config::Revision revision(uint64_t version, Second from, int owner) {
  std::string text;
  for (int site = 0; site < 3; ++site) {
    text += fmt::format("[[site]]\nname = \"s{0}\"\nprefixes = [\"10.{0}.0.0/16\"{1}]\n", site,
                        site == owner ? ", \"10.9.0.0/16\"" : "");
    text += fmt::format("[[probe]]\nname = \"p{0}\"\nsite = \"s{0}\"\nposition = \"edge\"\n", site);
  }
  return {version, from, text};
}

results::SitePair between(std::string_view source, std::string_view destination) {
  return {config::id_of(source), config::id_of(destination)};
}

TEST(FlowPaths, APrefixThatMovedIsSoughtAtEverySiteThatHadIt) {
  results::Query query{.kind = results::RowKind::flow,
                       .end = 1000,
                       .flows = {{*parse_prefix("10.9.3.4"), *parse_prefix("10.2.0.0/15")}}};
  const NetworkTimelinePtr timeline =
      or_throw(NetworkTimeline::draw(std::array{revision(1, 0, 0), revision(2, 100, 1)}, nullptr));
  EXPECT_THAT(directions_of_flows(*timeline, query),
              Optional(UnorderedElementsAre(between("s0", "s2"), between("s1", "s2"))));

  const NetworkTimelinePtr forgetful =
      or_throw(NetworkTimeline::draw(std::array{revision(2, 100, 1), revision(3, 200, 1)}, nullptr));
  EXPECT_FALSE(directions_of_flows(*forgetful, query));
  query.start = 300;
  EXPECT_THAT(directions_of_flows(*forgetful, query), Optional(UnorderedElementsAre(between("s1", "s2"))));
}

}  // namespace
}  // namespace sojourn::cluster
