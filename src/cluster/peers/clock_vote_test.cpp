#include "cluster/peers/clock_vote.h"

#include <gtest/gtest.h>

namespace sojourn::cluster {
namespace {

constexpr Nanos now = 1h;
constexpr Nanos true_time = 480'000h;

PeerClock peer_off_by(Nanos error) {
  PeerClock clock;
  clock.note(true_time + error - 1ms, now - 100ms, now);
  return clock;
}

ClockVote vote_of(const std::vector<PeerClock>& peers, size_t absent = 0, Nanos own_error = 0ns) {
  ClockVote vote;
  vote.hold(peers, absent, now, true_time + own_error);
  return vote;
}

TEST(ClockVote, TwoRightClocksOutvoteAWrongOne) {
  const ClockVote vote = vote_of({peer_off_by(0ns), peer_off_by(0ns)});
  for (const Nanos error : {Nanos(-48h), Nanos(-500ms), Nanos(500ms), Nanos(48h)})
    EXPECT_EQ(vote.agreed_time(now, true_time + error), true_time - 1ms);
  EXPECT_EQ(vote.agreed_time(now, true_time + 5ms), true_time + 5ms);
}

TEST(ClockVote, OneWrongPeerChangesNothing) {
  for (const Nanos error : {-48h, 48h}) {
    EXPECT_EQ(vote_of({peer_off_by(error), peer_off_by(0ns)}).agreed_time(now, true_time), true_time);
    EXPECT_EQ(vote_of({peer_off_by(error)}).agreed_time(now, true_time), true_time);
  }
}

TEST(ClockVote, BeatsThatWaitedForAFrozenLoopProveNothing) {
  PeerClock clock = peer_off_by(0ns);
  clock.note(true_time + 100ms, now, now + 15s);
  EXPECT_EQ(vote_of({clock, clock}).agreed_time(now + 15s, true_time + 15s), true_time + 15s);
}

TEST(ClockVote, AnOutvotedClockStaysSoWhilePeersAreAway) {
  for (const Nanos error : {-3s, 3s}) {
    for (const auto& left : {std::vector<PeerClock>{}, {peer_off_by(0ns)}, {peer_off_by(-error)}}) {
      ClockVote vote = vote_of({peer_off_by(0ns), peer_off_by(0ns)}, 0, error);
      vote.hold(left, 2 - left.size(), now, true_time + error);
      EXPECT_EQ(vote.agreed_time(now, true_time + error), true_time - 1ms);
      vote.hold({peer_off_by(error)}, 1, now, true_time + error);
      EXPECT_EQ(vote.agreed_time(now, true_time + error), true_time + error);
    }
  }
}

TEST(ClockVote, SettlesOnceMostAgreeOrAllAreHeardOrNoMoreCome) {
  EXPECT_TRUE(vote_of({}).is_settled());
  EXPECT_TRUE(vote_of({peer_off_by(0ns)}, 1).is_settled());
  EXPECT_TRUE(vote_of({peer_off_by(-3s), peer_off_by(3s)}).is_settled());
  EXPECT_FALSE(vote_of({}, 2).is_settled());
  EXPECT_FALSE(vote_of({peer_off_by(0ns)}, 3).is_settled());
  ClockVote vote = vote_of({peer_off_by(0ns)}, 1, 3s);
  EXPECT_FALSE(vote.is_settled());
  vote.hold({peer_off_by(0ns)}, 1, now + 3s, true_time + 6s);
  EXPECT_TRUE(vote.is_settled());
}

TEST(ClockVote, ConfirmsOnlyATimeThatMostMembersHaveBorneOut) {
  EXPECT_TRUE(vote_of({}).confirms(now, true_time));
  EXPECT_TRUE(vote_of({peer_off_by(90ms)}).confirms(now, true_time));
  EXPECT_TRUE(vote_of({peer_off_by(0ns)}, 1).confirms(now, true_time));
  EXPECT_TRUE(vote_of({peer_off_by(-3s), peer_off_by(3s)}).confirms(now, true_time));
  EXPECT_TRUE(vote_of({peer_off_by(0ns), peer_off_by(0ns)}, 0, 3s).confirms(now, true_time + 3s));
  EXPECT_FALSE(vote_of({peer_off_by(3s)}).confirms(now, true_time));
  EXPECT_FALSE(vote_of({peer_off_by(3s)}, 1).confirms(now, true_time));
  EXPECT_FALSE(vote_of({}, 2).confirms(now, true_time));
  PeerClock vague;
  vague.note(true_time, now - 5s, now);
  EXPECT_FALSE(vote_of({vague}).confirms(now, true_time));
}

TEST(ClockVote, AConfirmationOutlastsThePeersButNotAStepOrAContradiction) {
  ClockVote vote = vote_of({peer_off_by(0ns)});
  vote.hold({}, 1, now, true_time);
  EXPECT_TRUE(vote.confirms(now + 1h, true_time + 1h));
  EXPECT_FALSE(vote.confirms(now, true_time + 3s));
  vote.hold({peer_off_by(3s)}, 0, now, true_time);
  EXPECT_FALSE(vote.confirms(now, true_time));
}

}  // namespace
}  // namespace sojourn::cluster
