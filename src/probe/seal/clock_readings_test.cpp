#include "probe/seal/clock_readings.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "io/scratch_folder_test.h"

namespace sojourn::probe {
namespace {

using testing::HasSubstr;

constexpr Nanos now = 1767225600s;
constexpr HostTime asked{.wall = now - 1ms, .raw = 0ms};
constexpr HostTime answered{.wall = now, .raw = 1ms};

Result<SourceReading> tracking(const char* id, const char* updated, const char* leap) {
  const auto line =
      fmt::format("{},PPS,1,{},-0.000000300,0.1,0.1,12.5,0.0,0.1,0.000008000,0.000002000,16.0,{}\n", id, updated, leap);
  return parse_chrony_tracking(line, asked, answered);
}

TEST(Chrony, TheBoundIsHalfTheRootDelayPlusTheDispersion) {
  const SourceReading reading = or_throw(tracking("50505300", "1767225590.5", "Normal"));
  EXPECT_EQ(reading.as_of, now);
  EXPECT_EQ(reading.offset, -300ns);
  EXPECT_EQ(reading.error, 4000ns + 2000ns + 300ns);
}

TEST(Chrony, AnAnswerIsUncheckedSinceTheLastUpdate) {
  EXPECT_EQ(or_throw(tracking("50505300", "1767225597", "Normal")).unchecked_for, 3s - 300ns);
  EXPECT_EQ(
      std::chrono::round<std::chrono::seconds>(or_throw(tracking("50505300", "1767225570", "Normal")).unchecked_for),
      30s);
}

TEST(Chrony, AServerThatMayBeRunningFreeIsNoSource) {
  const auto at_stratum = [](int stratum) {
    return parse_chrony_tracking(
        fmt::format("7F000001,127.0.0.1,{},1767225599,0.0,0.0,0.0,0.0,0.0,0.1,0.000007,0.000002,2.0,Normal", stratum),
        asked, answered);
  };
  EXPECT_TRUE(at_stratum(4));
  EXPECT_THAT(at_stratum(11).error().message, HasSubstr("at stratum 11, so its server may be running free"));
}

TEST(Chrony, TheBoundCoversTheRoundingOfALargeCorrection) {
  // From chronyd 4.3, when the true correction was 86400.0012 s.
  const SourceReading reading = or_throw(parse_chrony_tracking(
      "7F000001,127.0.0.1,2,1767311999.9,86400.000000000,0.0,0.0,0.0,0.0,0.2,0.000007363,0.000001749,0.3,Normal\n",
      asked, answered));
  EXPECT_GE(reading.offset + reading.error, 86400s + 1200us);
}

TEST(Chrony, ASlowAnswerCostsWhatTheClockWasSlewedMeanwhile) {
  const char* line = "50505300,PPS,1,1767225599,0.007,0.0,0.0,0.0,0.0,0.1,0.0,0.0,16.0,Normal";
  for (const Nanos slewed : {0ms, 3ms, -3ms}) {
    const auto reading = parse_chrony_tracking(line, {.wall = now - 100ms - slewed, .raw = 1ms - 100ms}, answered);
    EXPECT_EQ(std::chrono::round<Micros>(reading->error), std::chrono::abs(slewed) + 50us);
  }
}

TEST(Chrony, AClockThatFollowsNothingGivesNoReading) {
  EXPECT_THAT(tracking("7F7F0101", "1767225590.5", "Normal").error().message, HasSubstr("local mode"));
  EXPECT_THAT(tracking("00000000", "0.0", "Not synchronised").error().message, HasSubstr("not synchronised"));
  EXPECT_THAT(tracking("50505300", "1767225500", "Normal").error().message,
              HasSubstr("last heard from its source 99 s"));
  EXPECT_THAT(parse_chrony_tracking("506 Cannot talk to daemon\n", asked, answered).error().message,
              HasSubstr("506 Cannot"));
  EXPECT_FALSE(parse_chrony_tracking("", asked, answered));
}

TEST(Chrony, AfterABurstASourceIsNotLostBeforeItsNextPoll) {
  const char* line = "7F000001,127.0.0.1,2,1767225570,0.0,0.0,0.0,0.0,0.0,0.2,0.000007363,0.000001749,2.0,Normal";
  const auto is_trusted = [&](std::string_view reach) {
    const std::string sources =
        fmt::format("^,-,10.0.0.2,1,10,17,3,0.0,0.0,0.1\n^,*,127.0.0.1,1,6,{},30,0.0,0.0,0.1\n", reach);
    return parse_chrony_tracking(line, asked, answered, parse_chrony_poll(sources)).has_value();
  };
  EXPECT_TRUE(is_trusted("17"));
  EXPECT_FALSE(is_trusted("36"));
  EXPECT_EQ(parse_chrony_poll("506 Cannot talk to daemon\n"), 0s);
}

TEST(ClockFile, KeepsTheTimeOfItsLine) {
  for (const char* text : {"sojourn-clock-1 -37.000000001 0.000010 1767225598 1767225603\n",
                           "\xEF\xBB\xBFsojourn-clock-1\t-37.000000001  1e-5 +1767225598.0 1767225603\r\n\r\n"}) {
    const SourceReading reading = or_throw(parse_clock_file(text, now));
    EXPECT_EQ(reading.offset, -37s - 1ns);
    EXPECT_EQ(reading.error, 10us);
    EXPECT_EQ(reading.as_of, now - 2s);
    EXPECT_EQ(reading.read_at, now);
  }
}

TEST(ClockFile, MistakesAreNamed) {
  EXPECT_THAT(parse_clock_file("sojourn-clock-1 0 0 1767225500 1767225590", now).error().message,
              HasSubstr("expired 10 s ago"));
  for (const char* text : {"", "sojourn-clock-2 0 0 0 4e8", "sojourn-clock-1 0 -1 0 3e9", "sojourn-clock-1 nan 0 0 3e9",
                           "sojourn-clock-1 0 0 0"}) {
    EXPECT_THAT(parse_clock_file(text, now).error().message, HasSubstr("expected")) << text;
  }
  EXPECT_THAT(read_clock_source({.source = config::ClockSource::file, .path = "absent.clock"}).error().message,
              HasSubstr("absent.clock: No such file"));
}

TEST(ClockFile, AReadThatHangsIsNamedAndHoldsUpNoOtherFile) {
  const io::ScratchFolder scratch;
  const config::ClockSettings dead{.source = config::ClockSource::file, .path = scratch.path / "dead"};
  const config::ClockSettings good{.source = config::ClockSource::file, .path = scratch.path / "good"};
  ASSERT_EQ(mkfifo(dead.path.c_str(), S_IRWXU), 0);
  std::ofstream(good.path) << "sojourn-clock-1 1 0 0 3e9";
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_THAT(read_clock_source(dead).error().message, HasSubstr("dead: its disk does not answer"));
  EXPECT_EQ(or_throw(read_clock_source(good)).offset, 1s);
  const std::ofstream ends_the_read(dead.path);
}

TEST(ChronysAddress, TheEndOfAnIpv6AddressIsNoPort) {
  EXPECT_EQ(chronyc_options("::1"), "-h '::1'");
  EXPECT_EQ(chronyc_options("2001:db8::323"), "-h '2001:db8::323'");
  EXPECT_EQ(chronyc_options("[::1]"), "-h '::1'");
  EXPECT_EQ(chronyc_options("[::1]:323"), "-h '::1' -p 323");
  EXPECT_EQ(chronyc_options("localhost:323"), "-h 'localhost' -p 323");
  EXPECT_EQ(chronyc_options("/run/chrony:1"), "-h '/run/chrony:1'");
  EXPECT_EQ(chronyc_options(""), "");
}

}  // namespace
}  // namespace sojourn::probe
