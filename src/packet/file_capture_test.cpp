#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <zlib.h>

#include <random>

#include "base/descriptor.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Span = std::pair<Nanos, Nanos>;

// These files are big-endian. The sample captures cover the other order.
Bytes pcap_header(uint32_t link_type = 1) {
  return hex("a1b2c3d4 0002 0004 00000000 00000000 0000ffff") + be32(link_type);
}
Bytes pcap_record(uint32_t second, size_t size = 60) {
  return be32(second) + be32(5) + be32(size) + be32(size) + counting(size);
}

Bytes block(uint32_t type, const Bytes& body) {
  return be32(type) + be32(12 + body.size()) + body + be32(12 + body.size());
}
Bytes counter(uint16_t code, uint32_t value) { return be16(code) + be16(8) + be32(0) + be32(value); }
Bytes section() { return block(0x0a0d0d0a, hex("1a2b3c4d 0001 0000 ffffffffffffffff")); }
Bytes interface(uint16_t link_type = 1, const Bytes& options = {}) {
  return block(1, be16(link_type) + Bytes(6) + options);
}
Bytes packet(uint32_t ticks, const Bytes& options = {}, uint32_t index = 0) {
  return block(6, be32(index) + be32(0) + be32(ticks) + be32(60) + be32(60) + counting(60) + options);
}
Bytes statistics(uint32_t drops) { return block(5, Bytes(12) + counter(5, drops)); }

Bytes gzip(Bytes plain) {
  Bytes packed(plain.size() + 1024);
  z_stream stream{.next_in = plain.data(), .avail_in = static_cast<uInt>(plain.size())};
  stream.next_out = packed.data();
  stream.avail_out = packed.size();
  deflateInit2(&stream, 1, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  deflate(&stream, Z_FINISH);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

struct Reading {
  std::vector<Nanos> stamps;
  std::vector<Span> impaired;
  std::vector<size_t> frames_before_impairment;
  std::string warnings;
  std::string error;
  Nanos stamp_unit{};

  /// False once there is no more to read.
  bool add(const Result<CaptureBlock>& block) {
    if (!block) error = block.error().message;
    if (!block) return false;
    for (const Impairment& impairment : block->impairments) {
      impaired.emplace_back(impairment.begin, impairment.end);
      frames_before_impairment.push_back(stamps.size());
    }
    for (const Frame& frame : block->frames) stamps.push_back(frame.stamp);
    for (const std::string& warning : block->warnings) warnings += warning;
    stamp_unit = block->stamp_unit;
    return !block->ended;
  }
};

std::unique_ptr<CaptureSource> open_descriptor(const Descriptor& descriptor) {
  return or_throw(open_capture(fmt::format("/proc/self/fd/{}", descriptor.get())));
}

void write_all(const Descriptor& descriptor, ByteView bytes) {
  ASSERT_EQ(write(descriptor.get(), bytes.data(), bytes.size()), bytes.size());
}

Reading read_file(ByteView bytes) {
  const Descriptor file(memfd_create("capture", 0));
  write_all(file, bytes);
  const auto capture = open_descriptor(file);
  EXPECT_EQ(capture->kind(), CaptureKind::file);
  Reading reading;
  while (reading.add(capture->read(1s))) continue;
  return reading;
}

TEST(CaptureFile, ACutAnywhereGivesTheWholeFramesBeforeIt) {
  for (const auto& [header, record] :
       {std::pair(pcap_header(), pcap_record(1)), std::pair(section(), interface() + packet(1))}) {
    const Bytes file = header + record + record;
    for (size_t size = 0; size <= file.size(); ++size) {
      const Reading reading = read_file(ByteView(file).first(size));
      if (size < header.size()) {
        EXPECT_THAT(reading.error, HasSubstr(size == 0 ? "is empty" : "too short"));
        continue;
      }
      const size_t rest = (size - header.size()) % record.size();
      const bool between_blocks = rest == 0 || (header == section() && rest == interface().size());
      EXPECT_EQ(reading.error, "");
      EXPECT_EQ(reading.stamps.size(), (size - header.size()) / record.size());
      EXPECT_EQ(reading.warnings.find("cut off") == std::string::npos, between_blocks) << size;
    }
  }
}

TEST(CaptureFile, GzipOfAnySizeAndSeveralMembersIsRead) {
  Bytes records;
  for (uint32_t second = 0; second < 3000; ++second)
    records = std::move(records) + pcap_record(second, second == 7 ? 400'000 : 700);
  const Bytes file = gzip(pcap_header() + records) + gzip(pcap_record(3000)) + Bytes(100);
  const Reading whole = read_file(file);
  EXPECT_EQ(whole.error + whole.warnings, "");
  ASSERT_EQ(whole.stamps.size(), 3001);
  EXPECT_EQ(whole.stamps.back(), 3000s + 5us);

  const Reading half = read_file(ByteView(file).first(file.size() / 2));
  EXPECT_THAT(half.warnings, HasSubstr("cut off"));
  EXPECT_GT(half.stamps.size(), 1000);

  Bytes flipped = gzip(pcap_header() + pcap_record(1));
  flipped[flipped.size() - 6] ^= 1;
  EXPECT_THAT(read_file(flipped).error, HasSubstr("gzip data is damaged"));
}

TEST(CaptureFile, NoFrameOfAGzipFileIsReadBeforeItsChecksum) {
  Bytes records;
  for (uint32_t second = 0; second < 3000; ++second) records = std::move(records) + pcap_record(second, 700);
  Bytes flipped = gzip(pcap_header() + records);
  flipped[flipped.size() - 6] ^= 1;
  const Reading reading = read_file(flipped);
  EXPECT_THAT(reading.error, HasSubstr("gzip data is damaged"));
  EXPECT_EQ(reading.stamps.size(), 0);
}

TEST(CaptureFile, ItsFirstStampTakesNoPassOverTheRest) {
  Bytes records;
  for (uint32_t second = 7; second < 3000; ++second) records = std::move(records) + pcap_record(second, 700);
  Bytes packed = gzip(pcap_header() + records);
  packed[packed.size() - 6] ^= 1;
  const Descriptor file(memfd_create("capture", 0));
  write_all(file, packed);
  EXPECT_EQ(first_stamp_of(fmt::format("/proc/self/fd/{}", file.get())), 7s + 5us);
}

TEST(CaptureFile, EachKindOfDamageIsNamed) {
  Bytes unequal = packet(2);
  unequal.back() ^= 4;
  const Bytes start = section() + interface() + packet(1);
  for (const auto& [file, cause] : std::vector<std::pair<Bytes, std::string>>{
           {hex("5b73616d706c696e675d"), "not a pcap or pcapng capture"},
           {hex("28b52ffd 0000"), "compressed with zstd"},
           {pcap_header(105), "link type, 105,"},
           {section() + interface(105) + packet(1), "link type, 105,"},
           {pcap_header() + pcap_record(1) + Bytes(40, 0x7f), "(at byte 100, after 1 frames)"},
           {pcap_header() + pcap_record(1) + Bytes(40), "claims 0 bytes"},
           {start + unequal, "two lengths differ"},
           {start + Bytes(40, 0x7c), "a block claims"},
           {start + packet(2, {}, 1), "interface 1 was never described"},
           {start + block(6, Bytes(12) + be32(100) + be32(100)), "too short for its content"}}) {
    EXPECT_THAT(read_file(file).error, HasSubstr(cause));
  }
  EXPECT_EQ(read_file(start + unequal).stamps.size(), 1);
  EXPECT_THAT(open_capture("/nowhere/a.pcap").error().message,
              HasSubstr("/nowhere/a.pcap: cannot open it: No such file"));
  EXPECT_THAT(open_capture("/").error().message, HasSubstr("a folder"));
}

/// Two interfaces' packets, with now and then an option, statistics or a fault.
Bytes random_pcapng(uint32_t seed, bool big_endian) {
  std::mt19937 random(seed);
  Bytes file;
  const auto put = [&](std::initializer_list<uint32_t> words) {
    for (const uint32_t word : words) file = std::move(file) + be32(big_endian ? word : __builtin_bswap32(word));
  };
  const auto halves = [&](uint32_t first, uint32_t second) {
    return big_endian ? first << 16 | second : second << 16 | first;
  };
  put({0x0a0d0d0a, 28, 0x1a2b3c4d, halves(1, 0), 0, 0, 28});
  for (int count = 0; count < 2; ++count) put({1, 20, halves(1, 0), 0, 20});
  for (uint32_t ticks = 1; ticks < 200; ++ticks) {
    const auto one_in = [&](uint32_t many) { return random() % many == 0 ? 1U : 0U; };
    const uint32_t has_drops = one_in(20);
    const uint32_t held = 1 + random() % 8;
    const uint32_t size = 32 + (held + 3) / 4 * 4 + 12 * has_drops;
    put({6, size, one_in(8) + 2 * one_in(900), one_in(90) << 30, ticks, held + 9 * one_in(900), 60});
    file = std::move(file) + Bytes((held + 3) / 4 * 4);
    if (has_drops != 0) put({halves(4, 8), 1, 1});
    put({size + 4 * one_in(900)});
    if (one_in(50) != 0) put({5, 36, 0, 0, 0, halves(5, 8), ticks, ticks, 36});
  }
  return file;
}

TEST(CaptureFile, TheShortLoopForLittleEndianPcapngAgreesWithTheGeneralOne) {
  size_t frames = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    const auto summary = [&](bool big_endian) {
      const Reading reading = read_file(random_pcapng(seed, big_endian));
      frames += reading.stamps.size();
      return std::tuple(reading.stamps, reading.impaired, reading.error);
    };
    ASSERT_EQ(summary(false), summary(true)) << seed;
  }
  EXPECT_GT(frames, 40'000);
}

TEST(CaptureFile, EachInterfaceHasItsOwnUnitAndOffset) {
  const Reading reading = read_file(section() + interface(1, hex("0009 0001 09000000") + counter(14, 100)) +
                                    interface(1, hex("0009 0001 8a000000")) + interface(189) + packet(7) +
                                    packet(1536, {}, 1) + packet(3, {}, 2));
  EXPECT_THAT(reading.stamps, ElementsAre(100s + 7ns, 1500ms, 3us));
  EXPECT_EQ(reading.stamp_unit, Nanos(1s) / 1024);
  EXPECT_THAT(reading.warnings, HasSubstr("link type 189"));
}

TEST(CaptureFile, RecordedDropsImpairOnlyTheTimeTheyCouldFallIn) {
  const Bytes start = section() + interface() + packet(1) + packet(2);
  EXPECT_THAT(read_file(start + packet(5, counter(4, 3)) + packet(6) + statistics(3)).impaired,
              ElementsAre(Span(2us, 5us)));
  EXPECT_THAT(
      read_file(start + statistics(0) + packet(3) + statistics(2) + packet(5) + statistics(2) + packet(6)).impaired,
      ElementsAre(Span(2us, 3us), Span(3us, 5us)));
}

TEST(CaptureFile, DropsRecordedAtTheEndAreKnownFromTheStart) {
  Bytes file = section() + interface();
  for (uint32_t tick = 1; tick <= 10'000; ++tick) file = std::move(file) + packet(tick);
  const Reading reading = read_file(file + statistics(1));
  EXPECT_THAT(reading.impaired, ElementsAre(Span(1us, 10ms)));
  EXPECT_THAT(reading.frames_before_impairment, ElementsAre(0));
}

TEST(CaptureStream, SaysSoIfDropsAreRecordedTooLateToBeAllowedFor) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  write_all(Descriptor(ends[1]), section() + interface() + packet(1'000'000) + packet(9'000'000) + statistics(1));
  const auto capture = open_descriptor(Descriptor(ends[0]));
  Reading reading;
  while (reading.add(capture->read(1s))) continue;
  EXPECT_THAT(reading.warnings, HasSubstr("since Unix time 1, and said so only 8 s later"));
}

TEST(CaptureStream, SaysWhenTheNextCountOfDropsIsDue) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor writer(ends[1]);
  const auto capture = open_descriptor(Descriptor(ends[0]));
  const auto due_after = [&](const Bytes& bytes) {
    write_all(writer, bytes);
    const CaptureBlock block = or_throw(capture->read(1s));
    return block.uncounted ? block.uncounted->due : 0ns;
  };
  EXPECT_EQ(due_after(section() + interface() + packet(1'000'000)), 0ns);
  EXPECT_EQ(due_after(packet(5'000'000) + statistics(0)), 9750ms);
  // A slow rhythm is waited for only once the writer has dropped frames.
  EXPECT_EQ(due_after(packet(21'000'000) + statistics(0)), 0ns);
  EXPECT_EQ(due_after(packet(37'000'000) + statistics(0)), 0ns);
  EXPECT_EQ(due_after(packet(53'000'000) + statistics(1)), 71250ms);
}

TEST(CaptureStream, NeverWaitsPastItsPatienceHoweverTheBytesCome) {
  const Bytes capture_bytes = section() + interface() + packet(1) + packet(2, counter(4, 1));
  for (const Bytes& bytes : {capture_bytes, gzip(capture_bytes)}) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    Descriptor writer(ends[1]);
    const auto capture = open_descriptor(Descriptor(ends[0]));
    EXPECT_EQ(capture->kind(), CaptureKind::stream);
    const CaptureBlock idle = or_throw(capture->read(1ms));
    EXPECT_TRUE(idle.frames.empty() && !idle.caught_up && !idle.ended);

    Reading reading;
    for (const uint8_t& byte : bytes) {
      write_all(writer, {&byte, 1});
      ASSERT_TRUE(reading.add(capture->read(0ns))) << reading.error;
    }
    EXPECT_THAT(reading.stamps, ElementsAre(1us, 2us));
    EXPECT_THAT(reading.impaired, ElementsAre(Span(1us, 2us)));
    EXPECT_TRUE(or_throw(capture->read(1ms)).caught_up);
    writer = Descriptor();
    EXPECT_FALSE(reading.add(capture->read(1s)));
    EXPECT_EQ(reading.error + reading.warnings, "");
  }
}

}  // namespace
}  // namespace sojourn::packet::test
