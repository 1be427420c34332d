#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <random>

#include "base/bits.h"
#include "batch/flow_dictionary.h"
#include "batch/traces.h"
#include "batch/wire.h"

namespace sojourn::batch {
namespace {

/// Valid reports with every feature, whose flows and numbers often recur.
class Maker {
 public:
  explicit Maker(uint64_t seed) : random_(seed) {}

  Slice slice() {
    Slice made{.shed_bits = rarely(most_shed_bits)};
    made.watch_shed_bits = made.shed_bits + rarely(most_shed_bits - made.shed_bits);
    made.largest_segment = rarely(1) * random_() % 16'384;
    made.has_large_datagram = rarely(1) != 0;
    const bool wide = rarely(1) == 1;
    for (size_t runs = random_() % 12; runs > 0; --runs) add_run(made, wide);
    for (uint32_t record = 0; record < made.records.size(); record += 1 + random_() % 500) {
      if (rarely(1) == 1) made.floods.push_back({record, static_cast<uint32_t>(random_()) >> random_() % 32});
    }
    made.evidence = evidence();
    for (ThinnedFlows& thinned : made.thinned) {
      // From few tags, so that one list has much in common with the last.
      std::vector<ThinnedFlows::Flow> flows(random_() % 2 * (20 + random_() % 10));
      for (ThinnedFlows::Flow& flow : flows)
        flow = {static_cast<uint32_t>(random_() % 50 * 0x9e3779b1),
                static_cast<uint8_t>(1 + rarely(most_shed_bits - 1))};
      thinned = ThinnedFlows::of(flows);
    }
    for (int left = rarely(3); left > 0; --left) made.shared_cores.push_back(random_());
    std::ranges::sort(made.shared_cores);
    return made;
  }

  Report report() {
    if (rarely(1) == 1) return Gap{.probe = 1, .slots = {earliest_slot, static_cast<Slot>(random_() % 1000)}};
    Batch batch{
        .header = {.slot = static_cast<Slot>(random_() % 1000), .incarnation = random_(), .unhealthy = {{1, 2}}}};
    for (config::SiteId place = 0; place < 6; ++place) {
      if (rarely(1) == 1) continue;
      const Slice made = slice();
      std::vector<uint32_t> numbers(made.runs.size());
      for (uint32_t next = 0; uint32_t & number : numbers)
        number = next += 1 + rarely(3) + (random_() % 500 == 0 ? most_flow_numbers - 9 : 0);
      Bytes bytes = encode_slice(made, numbers);
      if (rarely(1) == 1) bytes[random_() % bytes.size()] = random_();
      if (rarely(1) == 1) bytes.resize(random_() % bytes.size());
      batch.slices.push_back({place / 2, static_cast<Direction>(place % 2), std::move(bytes)});
    }
    return batch;
  }

 private:
  uint8_t rarely(int most) { return random_() % 4 == 0 ? random_() % (most + 1) : 0; }

  Evidence evidence() {
    Evidence made{.omits_pieces = rarely(1) == 1};
    if (rarely(1) == 0) made.traffic = {random_() >> 40, random_() >> 30};
    if (rarely(1) == 0) made.most_hops = rarely(30);
    std::vector<PlaceCount> places(rarely(40));
    for (PlaceCount& one : places)
      one = {static_cast<packet::Place>(random_() % packet::place_count), rarely(200) + 1U};
    made.places = Places(places);
    made.headcount.resize(rarely(20), 7);
    if (rarely(1) == 1) made.witness_zero_bits = rarely(32);
    const auto word = [&] { return static_cast<uint32_t>(random_()); };
    for (int left = rarely(8); left > 0; --left) {
      const uint8_t kind = rarely(3);
      made.witnesses.push_back({word(), word() % 63 * witness_step_us, static_cast<uint16_t>(word()), rarely(UINT8_MAX),
                                kind == 1, kind == 2, kind == 3});
    }
    for (int left = rarely(2); left > 0; --left) made.incomplete.push_back({word(), word(), word(), word()});
    for (int left = rarely(2); left > 0; --left) made.pieces.push_back({word(), word(), word()});
    return made;
  }

  void add_run(Slice& slice, bool wide) {
    FlowRun run{.first = static_cast<uint32_t>(slice.records.size()),
                .count = 1 + static_cast<uint32_t>(random_() % (1 << rarely(9)))};
    run.flow = {*parse_address(rarely(1) == 1 ? "2001:db8::1" : "10.0.0.1"),
                *parse_address("10.0.0.2"),
                rarely(2),
                80,
                6,
                rarely(1)};
    run.digest_bits = wide ? least_digest_bits + random_() % 19 : digest_capacity(run.count, slice.shed_bits, 0);
    run.one_in_log2 = rarely(most_one_in_log2);
    run.has_checks = rarely(1) == 1;
    std::vector<uint32_t> offsets(run.count);
    const uint32_t span_us = rarely(1) == 1 ? 3 : longest_batch / 1us;
    for (uint32_t& offset : offsets) offset = random_() % span_us;
    std::ranges::sort(offsets);
    for (const uint32_t offset : offsets) {
      slice.records.push_back({.digest = random_() >> slice.shed_bits & ~low_bits(64 - run.digest_bits),
                               .offset_us = offset,
                               .check = static_cast<uint16_t>(run.has_checks ? random_() : 0),
                               .copies = rarely(UINT8_MAX),
                               .watch_only = rarely(1) == 1,
                               .hop_limit = rarely(30)});
      slice.records.back().fall = {rarely(UINT8_MAX), std::min(rarely(UINT8_MAX), slice.records.back().copies)};
    }
    slice.runs.push_back(run);
  }

  std::mt19937_64 random_;
};

TEST(SliceCodec, DecodesWhatWasEncodedIntoAUsedSlice) {
  Slice decoded;
  EXPECT_TRUE(rc::check([&](uint64_t seed) {
    Maker maker(seed);
    for (int round = 0; round < 10; ++round) {
      const Slice slice = maker.slice();
      RC_ASSERT(decode_slice(encode_slice(slice), decoded).has_value());
      RC_ASSERT(decoded == slice);
    }
  }));
}

TEST(SliceCodec, ARunOfAnyLengthFitsAndNeedsLittleMoreThanAWordARecord) {
  for (const uint32_t count : {100, 262'144, 300'000}) {
    Slice slice{.runs = {{.count = count, .digest_bits = static_cast<uint8_t>(digest_capacity(count, 0, 0))}}};
    for (uint64_t index = 0; index < count; ++index)
      slice.records.push_back({index << 40, static_cast<uint32_t>(index * 250'000 / count)});
    const Bytes bytes = encode_slice(slice);
    Slice decoded;
    ASSERT_TRUE(decode_slice(bytes, decoded));
    EXPECT_TRUE(decoded == slice);
    EXPECT_LT(bytes.size(), 60 + 8.25 * count);
  }
}

TEST(SliceCodec, EveryCutAndAnotherVersionAreRefused) {
  Slice decoded;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Bytes bytes = encode_slice(Maker(seed).slice());
    for (size_t size = 0; size < bytes.size(); ++size) ASSERT_FALSE(decode_slice(ByteView(bytes).first(size), decoded));
    bytes[0] = 9;
    EXPECT_EQ(decode_slice(bytes, decoded).error().message,
              "a slice has format version 9, but this release reads versions 2 to 6");
  }
}

TEST(SliceCodec, TheOrdinalsOfAnEarlierVersionAreSkipped) {
  const Bytes ordinals_and_sizes{64 + 128, 3, 2, 200, 201, 1, 9};
  ByteReader in(ordinals_and_sizes);
  Evidence evidence;
  read_evidence(in, evidence);
  EXPECT_TRUE(!in.failed() && in.rest().empty());
  EXPECT_EQ(evidence, Evidence{.sizes = {9}});
}

TEST(ReportCodec, DecodesWhatWasEncodedAndRefusesEveryCut) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Report report = Maker(seed).report();
    const SharedBytes bytes = encode_report(report);
    EXPECT_TRUE(or_throw(decode_report(bytes)) == report);
    for (size_t size = 0; size < bytes.size(); ++size)
      ASSERT_FALSE(decode_report(bytes.share(bytes.view().first(size))));
  }
}

TEST(ReportCodec, RefusesWhatIsOutOfRange) {
  const Batch good{.slices = {{1, Direction::inbound}, {2, Direction::outbound}}};
  ASSERT_TRUE(check_report(good));
  for (const auto spoil : std::initializer_list<void (*)(Batch&)>{
           [](Batch& batch) { batch.header.slot = latest_slot + 1; },
           [](Batch& batch) { batch.header.clock.start = Nanos::min(); },
           [](Batch& batch) { batch.header.clock.length = 1h; },
           [](Batch& batch) { batch.header.clock.anchor = {.error = -1ns}; },
           [](Batch& batch) {
             batch.header.unhealthy = {{2, 1}};
           },
           [](Batch& batch) {
             batch.header.unhealthy = {{1, 2, static_cast<Reason>(200)}};
           },
           [](Batch& batch) { batch.header.hop_samples.resize(most_hop_samples + 1); },
           [](Batch& batch) { batch.slices[1] = batch.slices[0]; }}) {
    Batch batch = good;
    spoil(batch);
    EXPECT_FALSE(decode_report(encode_report(batch)));
    EXPECT_FALSE(WireEncoder().encode(batch));
  }
  EXPECT_FALSE(check_report(Gap{.slots = {2, 1}}));
}

TEST(Wire, ReproducesAnySequenceOfReportsEvenWithDamagedSlices) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    Maker maker(seed);
    WireEncoder encoder;
    WireDecoder decoder;
    for (int round = 0; round < 8; ++round) {
      const Report report = maker.report();
      RC_ASSERT(or_throw(decoder.decode(or_throw(encoder.encode(report)))) == report);
    }
  }));
}

TEST(Wire, ReproducesMoreHostsAndServicesThanItRemembers) {
  std::mt19937_64 random(1);
  WireEncoder encoder;
  WireDecoder decoder;
  for (config::SiteId round = 0; round < 60; ++round) {
    Slice slice;
    for (uint32_t index = 0; index < 3000; ++index) {
      FlowKey flow{*parse_address("2001:db8::"), *parse_address("2001:db8::"), static_cast<uint16_t>(random() % 50),
                   static_cast<uint16_t>(random() % 400)};
      for (uint8_t* byte : {&flow.src[7], &flow.src[15], &flow.dst[14], &flow.dst[15]}) *byte = random() % 100;
      slice.runs.push_back({.flow = flow, .first = index, .count = 1, .digest_bits = 46});
      slice.records.push_back({.digest = uint64_t{index} << 30, .offset_us = index});
    }
    const Report report = Batch{.slices = {{round / 2, static_cast<Direction>(round % 2), encode_slice(slice)}}};
    ASSERT_TRUE(or_throw(decoder.decode(or_throw(encoder.encode(report)))) == report);
  }
}

TEST(Reports, EveryStoredVersionsAreRead) {
  const Bytes first{1, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 0};
  const Bytes second{2, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 5, 0, 0, 2, 0, 1, 9, 3, 6, 0};
  Batch batch{.header = {.probe = 7, .site = 8, .slot = 9, .one_in_log2 = 4, .clock = {.length = 0ns}, .frames = 5}};
  batch.header.traces = traces_not_kept();
  EXPECT_TRUE(or_throw(decode_report(Bytes(first))) == Report(batch));
  batch.header.outside = {{{0, 1}, {9, 3}}, 6};
  EXPECT_TRUE(or_throw(decode_report(Bytes(second))) == Report(batch));
  const Bytes with_hop{2, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0, 1, 3, 4, 1, 5, 0, 0, 2, 0, 1, 9, 3, 6, 0};
  batch.header.hop_samples = {{3, 4, Direction::inbound}};
  EXPECT_TRUE(or_throw(decode_report(Bytes(with_hop))) == Report(batch));
  const Bytes third{3, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0, 0,
                    1, 3, 4, 1, 2,  1, 5, 0, 0, 2, 0, 1, 9, 3, 6, 1, 0};
  batch.header.hop_samples = {{3, 4, Direction::inbound, 2, true}};
  batch.header.counts_every_direction = true;
  EXPECT_TRUE(or_throw(decode_report(Bytes(third))) == Report(batch));
  const Bytes fourth{4, 0, 7, 8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1, 0,   0, 1, 3,
                     4, 1, 2, 1, 5,  0, 0, 2, 0, 1, 9, 3, 6, 2, 0, 130, 1, 0};
  batch.header.outside.unnamed_ends = {0, 130};
  EXPECT_TRUE(or_throw(decode_report(Bytes(fourth))) == Report(batch));
  EXPECT_TRUE(or_throw(decode_report(Bytes{4, 1, 7, 2, 6, 9, static_cast<uint8_t>(Reason::spool_lost)})) ==
              Report(Gap{7, {1, 3}, 9, Reason::spool_lost}));
  batch.header.hop_samples.front().flow = 11;
  batch.header.network_version = 12;
  const Bytes fifth{5, 0, 7,  8, 18, 0, 0, 4, 0, 0, 0, 0, 0, 0, 1,   0, 0,  0, 1, 3, 4, 1,
                    2, 1, 11, 5, 0,  0, 2, 0, 1, 9, 3, 6, 2, 0, 130, 1, 12, 0, 0, 0, 0, 0};
  EXPECT_TRUE(or_throw(decode_report(Bytes(fifth))) == Report(batch));
}

TEST(Wire, RefusesAnotherVersion) {
  Bytes bytes = or_throw(WireEncoder().encode(Gap{1, {5, 9}, 7, Reason::not_capturing}));
  EXPECT_EQ(bytes[0], 8);
  bytes[0] = 4;
  EXPECT_EQ(WireDecoder().decode(SharedBytes(Bytes(bytes))).error().message,
            "a report came in wire format 4, but this release reads version 8; run one release throughout");
}

TEST(Wire, AFlowThatWasLatelyListedAsThinnedTakesOneBit) {
  WireEncoder encoder;
  WireDecoder decoder;
  const auto bytes_for = [&](uint32_t first, uint32_t count) {
    std::vector<ThinnedFlows::Flow> flows;
    for (uint32_t flow = first; flow < first + count; ++flow) flows.push_back({flow * 0x9e3779b1, 2});
    const Report batch =
        Batch{.slices = {{1, Direction::outbound, encode_slice({.thinned = {ThinnedFlows::of(flows)}})}}};
    const SharedBytes bytes = or_throw(encoder.encode(batch));
    EXPECT_EQ(or_throw(decoder.decode(bytes)), batch);
    return bytes.size();
  };
  EXPECT_GT(bytes_for(0, 8000), 12'000);
  EXPECT_LT(bytes_for(0, 5000), 1100);
  EXPECT_LT(bytes_for(100, 8000), 1400);
  for (int round = 0; round < 2; ++round) EXPECT_GT(bytes_for(0, 300'000), 300'000) << "too many to remember";
}

TEST(Wire, AKeyCrossesOnce) {
  Slice slice;
  for (uint32_t index = 0; index < 1000; ++index) {
    const FlowKey flow{*parse_address("2001:db8::1"), *parse_address("2001:db8::2"),
                       static_cast<uint16_t>(index * 7919), 80};
    slice.runs.push_back({.flow = flow, .first = index, .count = 1, .digest_bits = 46});
    slice.records.push_back({.digest = uint64_t{index} << 30, .offset_us = index});
  }
  const Batch batch{.slices = {{1, Direction::outbound, encode_slice(slice)}}};
  WireEncoder encoder;
  EXPECT_GT(batch.slices[0].bytes.size(), 46'000);
  EXPECT_LT(or_throw(encoder.encode(batch)).size(), 16'000);
  EXPECT_LT(or_throw(encoder.encode(batch)).size(), 8'500);
}

}  // namespace
}  // namespace sojourn::batch
