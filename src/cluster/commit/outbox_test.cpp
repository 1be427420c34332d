// Settled rows through an outage of etcd.
#include <gmock/gmock.h>

#include "cluster/rig_test.h"

namespace sojourn::cluster {
namespace {

class EtcdOutage : public testing::Test {
 protected:
  EtcdOutage() {
    rig.all_go_live();
    rig.world.run_for(5s);
    rig.keep_reading();
    rig.world.etcd().available = false;
    begin = rig.now();
    rig.world.run_for(60s);
    end = rig.now() - 20;
  }

  /// All but the newest files, which live seconds read.
  void make_the_outages_input_unreadable() {
    for (auto& [name, server] : rig.servers) {
      const std::vector<FileInfo> files = or_throw(server.disk->list("input/"));
      ASSERT_GT(files.size(), 10);
      for (const FileInfo& file : std::span(files).first(files.size() / 2))
        server.disk->set_unreadable(file.name, 0, file.size);
    }
  }

  Rig rig{1, 3, 3};
  Second begin = 0;
  Second end = 0;
};

TEST_F(EtcdOutage, NoSecondIsJudgedAgainForAReaderOrAfterwards) {
  make_the_outages_input_unreadable();
  const results::Query flows{
      .kind = results::RowKind::flow, .start = begin + 2, .end = end, .limit = results::no_limit};
  const results::Answer waiting = rig.ask("c1", flows);
  EXPECT_THAT(waiting.unavailable, testing::IsEmpty());
  ASSERT_FALSE(waiting.rows.empty());
  EXPECT_EQ(waiting.rows.front().state, results::State::provisional);

  rig.world.etcd().available = true;
  EXPECT_EQ(rig.await_final("c1", begin, end, 3s), "");
  EXPECT_EQ(rig.ask("c1", flows).rows.size(), waiting.rows.size());
}

TEST_F(EtcdOutage, RowsThatAreDamagedWhileTheyWaitAreMadeAgain) {
  int hit = 0;
  for (auto& [name, server] : rig.servers) hit += server.disk->damage_unnamed(rig.world.random()) ? 1 : 0;
  EXPECT_GT(hit, 0);
  for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
    const results::Answer answer = rig.ask("c1", {.kind = kind, .start = 0, .end = end, .limit = results::no_limit});
    EXPECT_GT(answer.rows.size(), 100);
    for (const results::Omission& omission : answer.unavailable) EXPECT_LE(omission.seconds.value().size(), hit);
  }
  rig.world.etcd().available = true;
  EXPECT_EQ(rig.await_final("c1", begin, rig.now(), 10s), "");
}

}  // namespace
}  // namespace sojourn::cluster
