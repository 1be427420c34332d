#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

TEST(Orders, AreTakenOnlyFromAnAdministrator) {
  Rig rig(1, 3, 2);
  ASSERT_TRUE(rig.await_settled(20s));
  const Member c1{"c1", {"host", 1}};
  const Orders orders{{c1, order::ReadState{}}, {c1, order::Apply{"next.toml", network_text(2) + "# changed\n"}}};
  const auto obeyed = [&](const Identity& holder) {
    fakes::Host& host = rig.world.boot(holder);
    std::optional<Replies> replies;
    give_orders(host, host, orders, [&](Replies given) { replies = std::move(given); });
    rig.world.run_until([&] { return replies.has_value(); }, 5min);
    rig.world.run_for(5s);
    return std::ranges::count_if(replies.value(), [](const auto& reply) { return reply.has_value(); });
  };
  for (const Identity& holder : {Identity{Role::probe, "admin"}, {Role::collector, "c9"}, {Role::etcd, "e1"}}) {
    EXPECT_EQ(obeyed(holder), 0) << holder.name;
    EXPECT_EQ(rig.status("c1").network_version, 1U);
  }
  EXPECT_EQ(obeyed({Role::admin, "another"}), 2);
  EXPECT_EQ(rig.status("c1").network_version, 2U);
}

}  // namespace
}  // namespace sojourn::cluster
