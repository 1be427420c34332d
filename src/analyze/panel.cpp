#include "analyze/panel.h"

#include <boost/asio/post.hpp>
#include <future>

#include "io/cores.h"

namespace sojourn::analyze {

Panel::Panel(const config::NetworkPtr& network, size_t slice_bytes_a_second) {
  // Every member takes in every header and is woken for every second, which only this much work repays.
  constexpr size_t bytes_a_member = 200'000;
  constexpr size_t most_members = 8;
  const size_t lanes = network->sites.size() * (network->sites.size() - 1) / 2;
  const size_t wanted = std::min({lanes, io::core_count(), slice_bytes_a_second / bytes_a_member, most_members});
  while (members_.size() < std::max<size_t>(wanted, 1))
    members_.emplace_back(network).matcher.consult(reviews_, match::OpenReview::none);
}

size_t Panel::member_of(config::Lane lane) {
  return member_of_.try_emplace(lane, member_of_.size() % members_.size()).first->second;
}

void Panel::add(const batch::Batch& batch) {
  std::vector<std::vector<batch::EncodedSlice>> shares(members_.size());
  for (const batch::EncodedSlice& slice : batch.slices) {
    const auto lane = batch::lane_of(batch.header.site, slice);
    shares[member_of(lane)].push_back(slice);
  }
  const auto header = std::make_shared<const batch::Header>(batch.header);
  for (size_t i = 0; i < members_.size(); ++i) members_[i].matcher.add(header, shares[i]);
}

void Panel::add(const batch::Gap& gap) {
  for (Member& member : members_) member.matcher.add(gap);
}

void Panel::forget(SlotRange slots) {
  for (Member& member : members_) member.matcher.forget(slots);
}

std::vector<config::Lane> Panel::scout(const std::set<config::Lane>& lanes, Second second) {
  std::map<config::Lane, match::Scouting> found;
  for (const config::Lane lane : lanes) found.try_emplace(lane);
  share_out(lanes, [&](match::Matcher& matcher, config::Lane lane) { found.at(lane) = matcher.scout(lane, second); });
  std::vector<config::Lane> agreeing;
  for (const auto& [lane, scouting] : found) {
    if (scouting.clocks_agree) agreeing.push_back(lane);
    for (const match::TapNotice& one : scouting.notices) add(one);
  }
  return agreeing;
}

std::map<config::Lane, match::Judgement> Panel::judge(const std::set<config::Lane>& lanes, Second second) {
  for (auto& [probe, review] : *reviews_) review.keep({second, latest_slot});
  std::map<config::Lane, match::Judgement> judgements;
  for (const config::Lane lane : lanes) judgements.try_emplace(lane);
  share_out(lanes,
            [&](match::Matcher& matcher, config::Lane lane) { judgements.at(lane) = matcher.judge(lane, second); });
  return judgements;
}

void Panel::share_out(const std::set<config::Lane>& lanes,
                      const std::function<void(match::Matcher&, config::Lane)>& work) {
  std::map<Member*, std::vector<config::Lane>> shares;
  for (const config::Lane lane : lanes) shares[&members_[member_of(lane)]].push_back(lane);
  std::vector<std::future<void>> jobs;
  for (const auto& share : shares) {
    std::packaged_task<void()> job([&] {
      for (const config::Lane lane : share.second) work(share.first->matcher, lane);
    });
    jobs.push_back(job.get_future());
    if (shares.size() == 1)
      job();
    else
      boost::asio::post(share.first->thread, [job = std::move(job)]() mutable { job(); });
  }
  for (const std::future<void>& job : jobs) job.wait();  // All must end before one's exception leaves this frame.
  for (std::future<void>& job : jobs) job.get();
}

}  // namespace sojourn::analyze
