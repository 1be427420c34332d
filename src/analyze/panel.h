// Several matchers that share out the lanes, so that a network of many sites is judged on many cores.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <map>
#include <set>

#include "match/matcher.h"

namespace sojourn::analyze {

/// Gives what one matcher would. Each holds every header and gap, and the slices of its own lanes.
class Panel {
 public:
  /// The expected load decides only how many matchers there are.
  Panel(const config::NetworkPtr& network, size_t slice_bytes_a_second);

  void add(const batch::Batch& batch);
  void add(const batch::Gap& gap);
  void add(const match::TapNotice& found) { (*reviews_)[found.probe].add(found.notice); }
  void forget(SlotRange slots);
  /// Notes for later verdicts what these lanes show of their taps in that second. Returns those whose clocks are seen
  /// to agree.
  std::vector<config::Lane> scout(const std::set<config::Lane>& lanes, Second second);
  [[nodiscard]] std::map<config::Lane, match::Judgement> judge(const std::set<config::Lane>& lanes, Second second);

 private:
  struct Member {
    explicit Member(config::NetworkPtr network) : matcher(std::move(network)) {}

    match::Matcher matcher;
    boost::asio::thread_pool thread{1};  // The same one each time, since a matcher's working space belongs to it.
  };

  [[nodiscard]] size_t member_of(config::Lane lane);
  /// Runs `work` for each lane, on its member's thread, and waits for all.
  void share_out(const std::set<config::Lane>& lanes, const std::function<void(match::Matcher&, config::Lane)>& work);

  std::shared_ptr<match::Reviews> reviews_ = std::make_shared<match::Reviews>();
  std::deque<Member> members_;
  std::map<config::Lane, size_t> member_of_;
};

}  // namespace sojourn::analyze
