#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/codec.h"
#include "base/flow.h"
#include "base/time.h"
#include "base/transport.h"

namespace sojourn {
namespace {

struct Message {
  int64_t number = 0;
  std::string text;
  std::vector<uint32_t> list;
  std::map<std::string, int> table;
  std::optional<Nanos> time;
  std::variant<bool, double> choice;

  bool operator==(const Message&) const = default;
};

constexpr Format format{"the message", 3};

RC_GTEST_PROP(Codec, RoundTripsAndRefusesEveryShorterPrefix,
              (int64_t number, const std::string& text, const std::vector<uint32_t>& list)) {
  const Message message{number, text, list, {{text, -1}}, Nanos(number), 0.5};
  const Bytes bytes = pack(format, message);
  RC_ASSERT(unpack<Message>(format, bytes).value() == message);
  for (size_t size = 0; size < bytes.size(); ++size) {
    RC_ASSERT(!unpack<Message>(format, ByteView(bytes).first(size)).has_value());
  }
}

TEST(Codec, NamesAnUnknownVersion) {
  EXPECT_EQ(unpack<int>(format, pack({"", 4}, 1)).error().message,
            "the message has format version 4, but this release reads version 3");
}

TEST(Codec, WritesAnAddedFieldOnlyFromItsLevel) {
  struct Before {
    int first = 0;
    int last = 0;
  };
  struct After {
    int first = 0;
    Since<2, int> added{-1};
    int last = 0;
  };
  const std::vector<After> list{{1, {7}, 2}, {3, {8}, 4}};
  EXPECT_EQ(pack(format, list, 1), pack(format, std::vector<Before>{{1, 2}, {3, 4}}));
  for (const Level level : {1, 2, 3}) {
    const After read = unpack<std::vector<After>>(format, pack(format, list, level), 3).value().back();
    EXPECT_EQ(std::tuple(read.first, read.added.value, read.last), std::tuple(3, level == 1 ? -1 : 8, 4));
  }
}

TEST(Codec, NamesALevelThatIsTooNewAndRefusesEveryPrefixOfOneThatIsNot) {
  const Bytes bytes = pack(format, 5, 300);
  EXPECT_EQ(unpack<int>(format, bytes, 299).error().message,
            "the message is at level 300, but this release has only up to level 299; install a newer one");
  EXPECT_EQ(unpack<int>(format, bytes, 300).value(), 5);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(unpack<int>(format, ByteView(bytes).first(size), 300));
}

TEST(Codec, RefusesACountLargerThanItsInput) {
  EXPECT_FALSE(unpack<std::vector<std::string>>(format, pack(format, UINT64_MAX)));
}

TEST(Prefix, KeepsTheFamiliesApart) {
  const Address host = *parse_address("10.2.3.4");
  EXPECT_TRUE(parse_prefix("10.2.0.0/15")->contains(host));
  EXPECT_TRUE(parse_prefix("0.0.0.0/0")->contains(host));
  EXPECT_FALSE(parse_prefix("10.2.4.0/22")->contains(host));
  EXPECT_FALSE(parse_prefix("::/0")->contains(host));
  EXPECT_EQ(format_prefix(*parse_prefix("2001:DB8:2::/48")), "2001:db8:2::/48");
}

TEST(Prefix, SuggestsTheRemedyForHostBits) {
  EXPECT_EQ(parse_prefix("10.2.0.1/16").error().message,
            "\"10.2.0.1/16\" has bits set beyond its length; write 10.2.0.0/16");
  EXPECT_FALSE(parse_prefix("10.2.0.0/33"));
}

TEST(Endpoint, ReadsBracketedAddresses) {
  EXPECT_EQ(parse_member("c1=[::1]:8440"), (Member{"c1", {"::1", 8440}}));
  EXPECT_FALSE(parse_endpoint("host:65536"));
}

TEST(Slot, RoundsDownBeforeTheEpochToo) {
  EXPECT_EQ(slot_at(-1ns), -1);
  EXPECT_EQ(second_of(slot_at(-1ns)), -1);
  EXPECT_EQ(second_of(slot_at(1999ms)), 1);
}

}  // namespace
}  // namespace sojourn
