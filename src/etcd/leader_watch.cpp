#include "etcd/leader_watch.h"

#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>

#include "io/replace_file.h"

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

constexpr Nanos leader_look_period = 500ms;
/// Longer than a leader takes to step down by itself once it hears no majority.
constexpr Nanos leader_patience = 2s;
/// One may be this process's own pause.
constexpr int least_failures = 2;
/// Followers call an election after up to twice the election timeout.
constexpr Nanos time_for_an_election = 1800ms;
/// Where all members are sick, the leadership must not go round all the time.
constexpr Nanos rest_after_stepping_down = 30s;

}  // namespace

LeaderWatch::LeaderWatch(Loop& loop, std::unique_ptr<Gateway> gateway, std::filesystem::path data_dir,
                         std::function<void(Nanos)> freeze)
    : loop_(loop), gateway_(std::move(gateway)), data_dir_(std::move(data_dir)), freeze_(std::move(freeze)) {
  look_after(leader_look_period);
}

void LeaderWatch::look_after(Nanos pause) {
  timer_ = loop_.after(pause, [this] { look(); });
}

void LeaderWatch::look() {
  gateway_->post("/v3/maintenance/status", {}, false, [this](Gateway::Reply reply) {
    // A member that cannot answer even its own machine may still send heartbeats.
    if (!reply) return leads_ ? note_failure() : look_after(leader_look_period);
    const json::value status = std::move(*reply);
    const std::string_view leader = text_field(status, "leader");
    const Nanos now = loop_.steady_now();
    if (!std::exchange(leads_, leader == text_field(object_field(status, "header"), "member_id"))) quick_at_ = now;
    if (!leads_) return note_answer(now);
    gateway_->post("/v3/kv/txn", through_the_log({}), true,
                   [this, now](const Gateway::Reply& written) { written ? note_answer(now) : note_failure(); });
  });
}

void LeaderWatch::note_answer(Nanos asked_at) {
  const Nanos now = loop_.steady_now();
  failing_since_.reset();
  failures_ = 0;
  if (now - asked_at < slow_reply) quick_at_ = now;
  // A write is slow too if the followers are, and none of them would lead better.
  now - quick_at_ > leader_patience&& has_a_slow_disk() ? hand_over() : look_after(leader_look_period);
}

void LeaderWatch::note_failure() {
  const Nanos now = loop_.steady_now();
  failing_since_ = failing_since_.value_or(now);
  if (++failures_ < least_failures || now - *failing_since_ < leader_patience)
    return look_after(leader_look_period / 4);
  // etcd would hand over only to a follower that has the whole log.
  spdlog::warn(
      "this member leads etcd and gets no write through, so it pauses for an election; check its disk and MTU");
  freeze_(time_for_an_election);
  rest();
}

bool LeaderWatch::has_a_slow_disk() const {
  const Nanos began = loop_.steady_now();
  return !io::replace_file(data_dir_ / "pace", "\n") || loop_.steady_now() - began > slow_reply;
}

void LeaderWatch::hand_over() {
  gateway_->post("/v3/cluster/member/list", {}, false, [this](Gateway::Reply reply) {
    const json::value list = std::move(reply).value_or(json::object());
    std::vector<std::string> others;
    for (const json::value& member : list_field(list, "members")) {
      const std::string_view id = text_field(member, "ID");
      if (id != text_field(object_field(list, "header"), "member_id") && !flag_field(member, "isLearner"))
        others.emplace_back(id);
    }
    if (others.empty()) return look_after(leader_look_period);
    spdlog::warn("this member leads etcd and its disk is slow, so it hands over to another");
    gateway_->post("/v3/maintenance/transfer-leadership", {{"targetID", others[loop_.random() % others.size()]}}, false,
                   [this](const Gateway::Reply& moved) { moved ? rest() : look_after(leader_look_period); });
  });
}

void LeaderWatch::rest() {
  leads_ = false;
  failing_since_.reset();
  failures_ = 0;
  look_after(rest_after_stepping_down);
}

}  // namespace sojourn::etcd
