// Whether a frame vouches for its interface depends on that interface alone.
#include <gmock/gmock.h>

#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

class TwoPorts : public testing::Test {
 protected:
  bool vouches(uint8_t interface, const Bytes& bytes, Nanos after = 1ms) {
    Frame frame = frame_of(bytes);
    frame.stamp = now += after;
    frame.interface = interface;
    Sampled out;
    sampler.sample({&frame, 1}, out);
    return out.hollow_frames.empty();
  }

  /// A mirror feeds interface 1, and interface 0 is a plain port.
  void run(int mirrored_for_each_plain) {
    for (uint32_t round = 0; round < 200; ++round) {
      for (int count = 0; count < mirrored_for_each_plain; ++count)
        vouches(1, ethernet(carrier(47, hex("0000 88be") +
                                            ethernet(Ip{"10.1.0.2", "10.2.0.2"}(17, udp(be32(round) + be32(count)))))));
      vouches(0, plain);
    }
  }

  void restart(const Feeds& feeds) {
    SamplerSettings settings = settings_at("a");
    settings.feeds = feeds;
    sampler = Sampler(settings);
  }

  const Bytes plain = ethernet(ipv4(17, udp(counting(9))));
  const Bytes hello = hex("01005e000012 020000000002 0800") + Ip{"10.1.9.254", "224.0.0.18"}(112, counting(20));
  Sampler sampler{settings_at("a")};
  Nanos now = 10s;
};

TEST_F(TwoPorts, OnesBroadcastsDoNotMakeTheOthersLoneOneVouch) {
  const Bytes arp = hex("ffffffffffff 020000000002 0806") + Bytes(46);
  EXPECT_FALSE(vouches(0, arp));
  EXPECT_TRUE(vouches(0, arp, 200ms));
  EXPECT_FALSE(vouches(1, arp, 200ms));
}

TEST_F(TwoPorts, OnlyTheOneThatAMirrorFeedsNeedsItToVouch) {
  for (const int mirrored_for_each_plain : {1, 10}) {
    restart({});
    run(mirrored_for_each_plain);
    EXPECT_TRUE(vouches(0, plain) && vouches(0, hello));
    EXPECT_FALSE(vouches(1, hello));
  }
}

TEST_F(TwoPorts, OneWithNoLanesPacketGoesByTheWholeTapEvenAfterARestart) {
  for (const int mirrored_for_each_plain : {1, 10}) {
    restart({});
    run(mirrored_for_each_plain);
    for (int start = 0; start < 2; ++start) {
      EXPECT_EQ(vouches(2, hello), mirrored_for_each_plain == 1);
      restart(sampler.feeds());
    }
  }
}

TEST_F(TwoPorts, OneWhoseMirrorIsDownFromARestartOnDoesNotVouchBesideABusyPlainOne) {
  run(1);
  for (int start = 0; start < 2; ++start) {
    restart(sampler.feeds());
    run(0);
    EXPECT_TRUE(vouches(0, hello));
    EXPECT_FALSE(vouches(1, hello));
  }
  // It has been rewired.
  for (int count = 0; count < 1100; ++count) vouches(1, plain);
  EXPECT_TRUE(vouches(1, hello));
  EXPECT_TRUE(sampler.feeds().fed_ports.empty());
}

}  // namespace
}  // namespace sojourn::packet::test
