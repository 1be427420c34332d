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
