#include "etcd/cross_check.h"

#include <boost/json/value.hpp>

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

/// The entries in the reply to one range, or to a transaction of ranges.
json::array entries_in(const json::value& reply) {
  json::array entries;
  const auto add = [&entries](const json::value& range) {
    for (const json::value& entry : list_field(range, "kvs")) entries.push_back(entry);
  };
  add(reply);
  for (const json::value& response : list_field(reply, "responses")) add(object_field(response, "response_range"));
  return entries;
}

/// The member has yet to reach the revision, or has compacted it away.
bool lacks_revision(const Gateway::Reply& reply) {
  return !reply && reply.error().message.find("required revision") != std::string::npos;
}

/// One read, while the other members' answers come in.
struct Hearing {
  void count(Gateway::Reply reply) {
    is_disputed |= lacks_revision(reply);
    const json::value answer = std::move(reply).value_or(json::object());
    const auto shares = [&](std::string_view id) {
      return text_field(object_field(answer, "header"), id) == text_field(header, id);
    };
    const bool is_witness = shares("cluster_id") && !shares("member_id");
    const bool agrees = is_witness && entries_in(answer) == entries;
    is_disputed |= is_witness && !agrees;
    if ((--awaited == 0 || agrees) && done) std::exchange(done, nullptr)(agrees || !is_disputed);
  }

  json::array ranges;
  json::value header;
  json::array entries;
  size_t awaited = 0;
  std::function<void(bool)> done;
  bool is_disputed = false;
};

void ask_through_the_log(Gateway& member, const std::shared_ptr<Hearing>& hearing) {
  member.post("/v3/kv/txn", through_the_log(hearing->ranges), true,
              [hearing](Gateway::Reply reply) { hearing->count(std::move(reply)); });
}

/// A past revision needs no round of Raft, unless the member lags.
void ask(Gateway& member, const std::shared_ptr<Hearing>& hearing) {
  if (hearing->ranges.size() != 1) return ask_through_the_log(member, hearing);
  json::object range = object_field(hearing->ranges.front(), "request_range").as_object();
  range["serializable"] = true;
  member.post("/v3/kv/range", range, false, [&member, hearing](Gateway::Reply reply) {
    lacks_revision(reply) && hearing->done ? ask_through_the_log(member, hearing) : hearing->count(std::move(reply));
  });
}

}  // namespace

void CrossCheck::check(size_t source, json::array ranges, const json::value& reply, std::function<void(bool)> done) {
  json::array entries = entries_in(reply);
  if (members_.size() == 1 || entries.empty()) return done(true);
  const json::value& header = object_field(reply, "header");
  for (json::value& range : ranges)
    range.as_object()["request_range"].as_object()["revision"] = text_field(header, "revision");
  const auto hearing = std::make_shared<Hearing>(
      Hearing{std::move(ranges), header, std::move(entries), members_.size() - 1, std::move(done)});
  for (size_t member = 0; member < members_.size(); ++member) {
    if (member != source) ask(*members_[member], hearing);
  }
}

}  // namespace sojourn::etcd
