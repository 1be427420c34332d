#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "config/network.h"

namespace sojourn::config {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

// Seven lines, so a case's own text starts on line 8.
constexpr std::string_view smallest = R"([[site]]
name = "north"
prefixes = ["10.2.0.0/16", "2001:db8:2::/48"]
[[probe]]
name = "north-h1"
site = "north"
position = "handoff"
)";

Result<NetworkPtr> parse_with(std::string_view more) {
  return parse_network(fmt::format("{}{}", smallest, more), "net.toml");
}

TEST(NetworkFile, SitesAndProbesAreAllThatItNeeds) {
  const auto network = or_throw(parse_with(""));
  EXPECT_EQ(network->one_in, 16);
  EXPECT_EQ(network->loss_wait, 2s);
  EXPECT_EQ(network->text, smallest);
  EXPECT_EQ(network->site(id_of("north"))->link_mbps, 10);
  EXPECT_EQ(network->probe(id_of("north-h1"))->clock.source, ClockSource::none);
  EXPECT_EQ(network->probe(id_of("absent")), nullptr);
}

TEST(NetworkFile, AClockNeedsOnlyItsSource) {
  const auto clock_of = [](std::string_view line) {
    return or_throw(parse_with(line))->probe(id_of("north-h1"))->clock;
  };
  EXPECT_EQ(clock_of(R"(clock = "chrony")").source, ClockSource::chrony);
  EXPECT_EQ(clock_of(R"(clock = "file")").path, "/run/sojourn/clock");
  EXPECT_EQ(clock_of(R"(clock = { source = "file" })").path, "/run/sojourn/clock");
}

TEST(NetworkFile, ReadsEverySetting) {
  const auto network = or_throw(parse_with(R"(carrier = "Blue & Co"
clock = { source = "declared", max_error_us = 2.5 }
[[probe]]
name = "north-e1"
site = "north"
position = "edge"
clock = { source = "file", path = "/run/bound", max_drift_ppm = 20, holdover_drift_ppm = 0.5 }
[[site]]
name = "Tromsø <1>"
prefixes = "10.3.0.0/16"
link_mbps = 100
[sampling]
one_in = 8
key_epoch = 3
[matching]
loss_wait_ms = 500
[[min_delay]]
from = "north-e1"
to = "north-h1"
delay_us = 12
[[collector]]
name = "c1"
address = "[2001:db8::1]:7441"
site = "north"
[[sla]]
carrier = "Blue & Co"
max_loss_percent = 0.1
max_p99_delay_ms = 45
[retention]
flow_seconds_days = 0.5
disk_cap_gib = 2
)"));
  EXPECT_EQ(network->one_in, 8);
  EXPECT_EQ(network->key_epoch, 3);
  EXPECT_EQ(network->loss_wait, 500ms);
  EXPECT_THAT(network->site(id_of("north"))->probes, ElementsAre(id_of("north-e1"), id_of("north-h1")));
  EXPECT_EQ(network->site(id_of("Tromsø <1>"))->link_mbps, 100);
  EXPECT_EQ(network->probe(id_of("north-h1"))->clock.max_error, 2500ns);
  EXPECT_EQ(network->probe(id_of("north-h1"))->position, Position::handoff);
  EXPECT_EQ(network->probe(id_of("north-e1"))->clock.path, "/run/bound");
  EXPECT_EQ(network->probe(id_of("north-e1"))->clock.holdover_drift_ppm, 0.5);
  EXPECT_EQ(network->min_delays.at(0).delay, 12us);
  EXPECT_EQ(network->collectors.at(0).member.address, (Endpoint{"2001:db8::1", 7441}));
  EXPECT_EQ(network->slas.at(0).max_p99_delay, 45ms);
  EXPECT_EQ(network->retention.flow_seconds, 12h);
  EXPECT_EQ(network->retention.disk_cap_bytes, uint64_t{2} << 30);
}

TEST(NetworkFile, AWatchTakesListsRangesAndNamesOfClasses) {
  const auto network = or_throw(parse_with(R"([[watch]]
name = "voice"
dst_port = [5060, "16384-32767", 5060]
dscp = ["ef", "AF41", 24]
)"));
  EXPECT_EQ(network->watches.size(), 6);
  const auto is_watched = [&](uint16_t port, uint8_t dscp) {
    return std::ranges::any_of(network->watches,
                               [&](const Watch& watch) { return watch.matches({.dst_port = port, .dscp = dscp}); });
  };
  EXPECT_TRUE(is_watched(5060, 24) && is_watched(16384, 46) && is_watched(32767, 34));
  EXPECT_FALSE(is_watched(5061, 24) || is_watched(16383, 46) || is_watched(32768, 34) || is_watched(5060, 0));
}

TEST(NetworkFile, AWatchCoversEachPairOfPrefixesAndNeverSamplesLessThanTheBaseRate) {
  const auto network = or_throw(parse_with(R"([[watch]]
name = "telecommand"
src = ["10.2.0.0/24", "2001:db8:2::/64"]
dst = ["10.1.0.0/24", "2001:db8:1::/64"]
proto = "UDP"
dst_port = 7001
one_in = 64
)"));
  ASSERT_EQ(network->watches.size(), 2);
  EXPECT_EQ(network->watches[0].one_in, 16);
  FlowKey flow{*parse_address("10.2.0.7"), *parse_address("10.1.0.9"), 1, 7001, 17};
  EXPECT_TRUE(network->watches[0].flows.matches(flow));
  EXPECT_FALSE(network->watches[1].flows.matches(flow));
  flow.dst_port = 7002;
  EXPECT_FALSE(network->watches[0].flows.matches(flow));
}

TEST(NetworkFile, ReadsTheManualsExample) {
  std::ifstream manual("docs/network-file.md");
  std::string line;
  std::string example;
  while (std::getline(manual, line) && line != "```toml") continue;
  while (std::getline(manual, line) && line != "```") example += line + '\n';
  EXPECT_EQ(or_throw(parse_network(example, "network-file.md"))->slas.size(), 1);
}

TEST(NetworkFile, ReadsAFileSavedOnWindows) {
  const std::string saved = "\xef\xbb\xbf" + std::regex_replace(std::string(smallest), std::regex("\n"), "\r\n");
  EXPECT_EQ(or_throw(parse_network(saved, "net.toml"))->sites.at(0).prefixes.size(), 2);
}

TEST(NetworkFile, RefusesEachMistakeWithItsLineAndRemedy) {
  const std::vector<std::tuple<std::string_view, int, std::string_view>> cases{
      {"postion = 1", 8, R"(unknown key "postion" in [[probe]]; did you mean "position"?)"},
      {"[[sites]]", 8, R"(did you mean "site"?)"},
      {"[sampling]\nrate = 4", 9, "use one of: one_in, key_epoch"},
      {"[sampling]\none_in = 10", 9, "power of two, not 10; use 8 or 16"},
      {"[sampling]\none_in = 0", 9, "from 1 to 65536"},
      {"[sampling]\none_in = \"16\"", 9, "no quotes"},
      {"[matching]\nloss_wait_ms = -1", 9, "from 1 to 60000"},
      {"[watch]\nname = \"w\"", 8, "[[watch]], in double brackets"},
      {"position = \"edge\"", 8, "cannot redefine"},
      {"carrier = unquoted", 8, "valid TOML"},
      {"carrier = \"a\\u001b[2J\"", 8, "no control characters"},
      {"\"a\\nb\" = 1", 8, R"(unknown key "a?b")"},
      {"clock = 5", 8, "clock = { source = ... }"},
      {"clock = \"declared\"", 8, "max_error_us = 25"},
      {"clock = { source = \"declared\" }", 8, "max_error_us = 25"},
      {"clock = { source = \"declared\", max_error_us = nan }", 8, "must be a number"},
      {"clock = { source = \"crony\" }", 8, R"(did you mean "chrony"?)"},
      {"clock = { max_error_us = 5 }", 8, "needs a clock source"},
      {"[[site]]\nname = \"north\"", 9, "already defined on line 2"},
      {"[[site]]\nname = \"ops\"", 8, "lacks prefixes"},
      {"[[site]]\nname = \"ops\"\nprefixes = []", 10, "at least one prefix"},
      {"[[site]]\nname = \"ops\"\nprefixes = [\n\"10.2.0.0/16\"]", 11, R"(belongs to site "north" (line 3))"},
      {"[[site]]\nname = \"ops\"\nprefixes = [\"10.1.0.1/16\"]", 10, "write 10.1.0.0/16"},
      {"[[probe]]\nname = \"../key\"", 9, "must start with a letter or digit"},
      {"[[probe]]\nname = \"p\"\nsite = \"nort\"", 10, R"(did you mean "north"?)"},
      {"[[probe]]\nname = \"p\"\nsite = \"north\"\nposition = \"hand-off\"", 11, R"(did you mean "handoff"?)"},
      {"[[watch]]\nname = \"w\"", 9, "matches all traffic"},
      {"[[watch]]\nname = \"w\"\ndst_port = 70000", 10, "from 0 to 65535"},
      {"[[watch]]\nname = \"w\"\nsrc_port = [1,\n\"9-7\"]", 11, "a rising range such as"},
      {"[[watch]]\nname = \"w\"\ndst_port = []", 10, "list at least one value"},
      {"[[watch]]\nname = \"w\"\ndscp = [46, 64]", 10, "from 0 to 63, a name such as"},
      {"[[watch]]\nname = \"w\"\nsrc = \"10.0.0.0/8\"\ndst = \"::/0\"", 11, "both IPv4 or both IPv6"},
      {"[[min_delay]]\nfrom = \"north-h1\"\nto = \"north-h1\"\ndelay_us = 1", 10, "the same probe"},
      {"[[collector]]\nname = \"c1\"\naddress = \"host\"", 10, "HOST:PORT"},
      {"[[sla]]\ncarrier = \"blue\"", 9, "no probe has carrier"},
  };
  for (const auto& [text, line, remedy] : cases) {
    const auto network = parse_with(text);
    ASSERT_FALSE(network) << text;
    EXPECT_THAT(network.error().message, AllOf(StartsWith(fmt::format("net.toml:{}: ", line)), HasSubstr(remedy)));
  }
}

TEST(NetworkFile, RefusesWhatIsPastALimit) {
  std::string probes;
  for (size_t i = 0; i < most_probes_per_site; ++i) {
    probes += fmt::format("[[probe]]\nname = \"p{}\"\nsite = \"north\"\nposition = \"edge\"\n", i);
  }
  EXPECT_THAT(parse_with(probes).error().message, HasSubstr("limit of 128 probes"));
  EXPECT_THAT(parse_with(std::string(largest_file_bytes, '#')).error().message, HasSubstr("at most 4 MiB"));
  std::string deep = "a";
  while (deep.size() < 1'000'000) deep += ".a";
  EXPECT_THAT(parse_with(deep + " = 1").error().message, HasSubstr("net.toml:8: this key has too many parts"));
  EXPECT_TRUE(parse_with("# " + deep + "\n"));
  for (const std::string start : {R"("#".)", R"("\"#".)", R"('"#'.)"})
    EXPECT_THAT(parse_with(start + deep + " = 1").error().message, HasSubstr("too many parts")) << start;
  std::string nested = "x = ";
  for (int level = 0; level < 200; ++level) nested += "{ b = 1, " + deep.substr(0, 1979) + " = ";
  EXPECT_THAT(parse_with(nested + "1" + std::string(200, '}')).error().message, HasSubstr("too many parts"));
  std::string quoted = "a";
  while (quoted.size() < 1'000'000) quoted += ".',' ";
  EXPECT_THAT(parse_with(quoted + " = 1").error().message, HasSubstr("this key has too many parts"));
  EXPECT_THAT(parse_network("", "net.toml").error().message, StartsWith("net.toml:1: the file has no site"));
}

TEST(NetworkFile, TellsKeysFromCommentsAndStrings) {
  std::string deep = "a";
  while (deep.size() < 1'000'000) deep += ".a";
  std::string comments = "# It'''s \"\"\"odd\n";
  for (int line = 0; line < 2000; ++line) comments += "# 192.0.2.1 routes it [CHG-7]\n";
  EXPECT_TRUE(parse_with(comments));
  for (const std::string text : {R"('''a'''')", R"("""a\"""#""""")", R"('a\')", R"("")", "'''\n#'''", R"("\\")"}) {
    const std::string table = fmt::format("x = {{ y = {}, {} = 1 }}", text, deep);
    EXPECT_THAT(parse_with(table).error().message, HasSubstr("too many parts")) << text;
  }
}

TEST(NetworkFile, NamesAFileThatItCannotRead) {
  EXPECT_THAT(load_network("absent.toml").error().message, HasSubstr("absent.toml: No such file"));
  EXPECT_THAT(load_network("src").error().message, HasSubstr("src: Is a directory"));
}

TEST(NetworkFile, ACollectorMayHaveAZone) {
  const std::string text =
      "[[site]]\nname = 'a'\nprefixes = ['10.1.0.0/16']\n[[site]]\nname = 'b'\nprefixes = "
      "['10.2.0.0/16']\n[[probe]]\nname = 'p'\nsite = 'a'\nposition = 'edge'\n[[collector]]\nname = 'c1'\naddress = "
      "'c1:7441'\n";
  EXPECT_EQ(or_throw(parse_network(text, "test"))->collectors.at(0).zone, "");
  EXPECT_EQ(or_throw(parse_network(text + "zone = 'east'", "test"))->collectors.at(0).zone, "east");
  for (const char* bad : {"zone = ''", "zone = 3", R"(zone = "a\nb")"})
    EXPECT_FALSE(parse_network(text + bad, "test")) << bad;
}

}  // namespace
}  // namespace sojourn::config
