#include "probe/seal/group_memory.h"

#include <gmock/gmock.h>

#include "batch/multicast.h"

namespace sojourn::probe {
namespace {

using packet::GroupSign;
using namespace testing;

Address group(uint8_t number) { return {0xff, 0x3e, number}; }

std::vector<batch::Membership> listed_at(GroupMemory& memory, Nanos end) {
  batch::Header header{.clock = {.start = end - slot_length}};
  memory.write(header, 0);
  return header.memberships;
}

TEST(GroupMemory, ALeaveOutlastsStragglersAndARestart) {
  GroupMemory memory({});
  memory.signs() = {
      {1s, group(1), GroupSign::left}, {3s, group(1), GroupSign::arrived}, {9s, group(1), GroupSign::arrived}};
  EXPECT_THAT(listed_at(memory, 100s), ElementsAre(batch::Membership{batch::group_tag(group(1)), {99'001, 0, 97'001}}));
  GroupMemory restarted(memory.left_groups());
  EXPECT_THAT(listed_at(restarted, 200s), ElementsAre(batch::Membership{batch::group_tag(group(1)), {251}}));
  for (const Nanos time : {210s, 211s, 212s}) restarted.signs().push_back({time, group(1), GroupSign::arrived});
  listed_at(restarted, 213s);
  EXPECT_THAT(restarted.left_groups(), IsEmpty());
}

TEST(GroupMemory, AHostsRefusalOfOneSenderOutlastsARestart) {
  const Address host{0x20, 1};
  GroupMemory memory({});
  memory.signs() = {{.stamp = 1s, .group = group(1), .sender = host}};
  listed_at(memory, 2s);
  GroupMemory restarted(memory.left_groups());
  EXPECT_THAT(listed_at(restarted, 200s), ElementsAre(batch::Membership{batch::sender_tag(group(1), host), {251}}));
  restarted.signs() = {{.stamp = 201s, .group = group(1), .kind = GroupSign::joined, .sender = host}};
  listed_at(restarted, 202s);
  EXPECT_THAT(restarted.left_groups(), IsEmpty());
}

TEST(GroupMemory, OneEntryStandsForTheLeavesThatDoNotFit) {
  GroupMemory memory({});
  for (uint8_t number = 0; number < 50; ++number) memory.signs().push_back({1s, group(number), GroupSign::left});
  EXPECT_THAT(listed_at(memory, 2s), AllOf(SizeIs(Le(8)), Contains(batch::Membership{0, {1001}})));
}

TEST(GroupMemory, ChannelsTakeTurnsInTheRoomThatGroupsLeave) {
  GroupMemory memory({});
  for (uint8_t number = 0; number < 50; ++number) memory.signs().push_back({1s, group(number), GroupSign::arrived});
  for (const config::SiteId source : {1, 2}) memory.signs().push_back({1s, group(0), GroupSign::arrived, source, 60});
  const std::array batches{listed_at(memory, 2s), listed_at(memory, 3s)};
  EXPECT_THAT(batches, Each(SizeIs(8)));
  EXPECT_THAT((std::array{batches[0].back().group, batches[1].back().group}),
              UnorderedElementsAre(batch::channel_tag(group(0), 1) | 60, batch::channel_tag(group(0), 2) | 60));
}

TEST(GroupMemory, ListsEachSenderOrNone) {
  GroupMemory memory({});
  const auto add_senders = [&](uint8_t count, Nanos time) {
    for (uint8_t number = 0; number < count; ++number)
      memory.signs().push_back(
          {.stamp = time, .group = group(1), .kind = GroupSign::arrived, .sender = Address{0x20, number}});
  };
  const auto with_tag = [](uint32_t tag) { return Field(&batch::Membership::group, tag); };
  add_senders(1, 1s);
  EXPECT_THAT(listed_at(memory, 2s), UnorderedElementsAre(with_tag(batch::senders_channel_tag()),
                                                          with_tag(batch::senders_channel_tag(group(1), {0x20}))));
  add_senders(50, 3s);
  EXPECT_THAT(listed_at(memory, 4s), IsEmpty());
}

TEST(GroupMemory, ListsOnlyWholeGroupsUntilTheLevelHasChannels) {
  GroupMemory memory({});
  memory.signs() = {{1s, group(1), GroupSign::arrived},
                    {1s, group(1), GroupSign::arrived, 1, 60},
                    {.stamp = 1s, .group = group(1), .sender = Address{0x20, 1}}};
  batch::Header header{.clock = {.start = 2s}};
  memory.write(header, 0, false);
  EXPECT_THAT(header.memberships, ElementsAre(Field(&batch::Membership::group, batch::group_tag(group(1)))));
  EXPECT_THAT(listed_at(memory, 3s), Contains(Field(&batch::Membership::group, batch::channel_tag(group(1), 1) | 60)));
}

}  // namespace
}  // namespace sojourn::probe
