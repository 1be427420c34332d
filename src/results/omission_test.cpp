#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "results/omission_json.h"

namespace sojourn::results {
namespace {

using Lanes = std::vector<Omission::Lane>;

TEST(Omissions, WithOneTextCoverAllThatEitherDid) {
  Omissions all;
  add_omission(all, {"gone", Omission::Kind::lost, SlotRange{7, 9}, Lanes{{"b", "c"}}});
  add_omission(all, {"gone", Omission::Kind::lost, SlotRange{1, 3}, Lanes{{"a", "b"}}});
  const std::string members = omission_members(all);
  EXPECT_EQ(members,
            R"("unavailable":["gone"],"omissions":[{"kind":"lost","text":"gone","lanes":[["a","b"],["b","c"]],)"
            R"("times":[{"start":1,"end":3},{"start":7,"end":9}]}])");
  EXPECT_TRUE(read_omissions(boost::json::parse('{' + members + '}').as_object()) == all);

  const Omission anywhere{"gone", Omission::Kind::lost};
  add_omission(all, anywhere);
  EXPECT_TRUE(all == Omissions{anywhere});
}

}  // namespace
}  // namespace sojourn::results
