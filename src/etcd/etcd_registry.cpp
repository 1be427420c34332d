#include "etcd/etcd_registry.h"

#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>
#include <set>

#include "etcd/cross_check.h"

namespace sojourn::etcd {
namespace {

namespace json = boost::json;

/// Keeps Sojourn's keys apart from those of anything else that uses the same etcd.
constexpr std::string_view key_space = "sojourn/";

std::string to_base64(std::string_view plain) {
  std::string encoded((plain.size() + 2) / 3 * 4 + 1, '\0');
  encoded.resize(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(encoded.data()), bytes_of(plain).data(),
                                 static_cast<int>(plain.size())));
  return encoded;
}

std::string from_base64(std::string_view encoded) {
  std::string plain(encoded.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(plain.data()), bytes_of(encoded).data(),
                                   static_cast<int>(encoded.size()));
  const int padding = encoded.ends_with("==") ? 2 : encoded.ends_with('=') ? 1 : 0;
  plain.resize(std::max(size - padding, 0));
  return plain;
}

std::string wire_key(const std::string& key) { return to_base64(std::string(key_space) + key); }

json::object transaction_of(const Swap& swap) {
  json::array compare;
  for (const auto& [key, value] : swap.expected) {
    if (value) {
      compare.push_back({{"key", wire_key(key)}, {"target", "VALUE"}, {"value", to_base64(*value)}});
    } else {
      compare.push_back({{"key", wire_key(key)}, {"target", "CREATE"}, {"create_revision", "0"}});
    }
  }
  json::array success;
  for (const auto& [key, value] : swap.writes) {
    json::object request{{"key", wire_key(key)}};
    if (value) request["value"] = to_base64(*value);
    success.push_back(json::object{{value ? "request_put" : "request_delete_range", std::move(request)}});
  }
  return {{"compare", std::move(compare)}, {"success", std::move(success)}};
}

class EtcdRegistry final : public Registry {
 public:
  EtcdRegistry(std::vector<Endpoint> members, std::unique_ptr<Gateway> gateway, CrossCheck cross_check)
      : members_(std::move(members)), gateway_(std::move(gateway)), cross_check_(std::move(cross_check)) {}

  void read(const std::string& prefix, std::function<void(Result<Entries>)> done) override {
    // Keys are text, so none that has the prefix sorts after this.
    const json::object keys{{"key", wire_key(prefix)}, {"range_end", wire_key(prefix + '\xff')}};
    read_ranges({json::object{{"request_range", keys}}}, std::move(done));
  }

  void read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) override {
    json::array ranges;
    for (const std::string& key : keys)
      ranges.push_back(json::object{{"request_range", json::object{{"key", wire_key(key)}}}});
    read_ranges(std::move(ranges), std::move(done));
  }

  void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) override {
    json::array nested;
    for (const Swap& swap : swaps) nested.push_back(json::object{{"request_txn", transaction_of(swap)}});
    const json::object request{{"success", std::move(nested)}};
    gateway_->post("/v3/kv/txn", request, true, [asked = swaps.size(), done = std::move(done)](Gateway::Reply reply) {
      if (!reply) return done(fail(reply.error()));
      const json::value outcome = std::move(*reply);
      std::vector<bool> took_effect;
      for (const json::value& response : list_field(outcome, "responses")) {
        const json::value& inner = object_field(response, "response_txn");
        if (inner.is_object()) took_effect.push_back(flag_field(inner, "succeeded"));
      }
      if (took_effect.size() != asked) return done(fail("etcd answered {} of {} swaps", took_effect.size(), asked));
      done(std::move(took_effect));
    });
  }

 private:
  void read_ranges(json::array ranges, std::function<void(Result<Entries>)> done) {
    const json::object request = through_the_log(ranges);
    gateway_->post("/v3/kv/txn", request, true, [this, ranges, done = std::move(done)](Gateway::Reply reply) {
      if (!reply) return done(fail(reply.error()));
      const json::value outcome = std::move(*reply);
      const auto responses = list_field(outcome, "responses");
      if (responses.size() != ranges.size()) return done(fail("etcd did not answer the read"));
      Entries entries;
      for (const json::value& response : responses) {
        for (const json::value& entry : list_field(object_field(response, "response_range"), "kvs")) {
          entries[from_base64(text_field(entry, "key")).erase(0, key_space.size())] =
              from_base64(text_field(entry, "value"));
        }
      }
      const size_t source = gateway_->current();
      cross_check_.check(source, ranges, outcome,
                         [this, source, done, entries = std::move(entries)](bool stands) mutable {
                           stands ? done(std::move(entries)) : done(fail(turn_away_from(source)));
                         });
    });
  }

  Error turn_away_from(size_t member) {
    Error why{fmt::format("etcd at {} gives other values than the other members, so a disk is damaged",
                          format_endpoint(members_[member]))};
    if (disputed_.insert(member).second) spdlog::error(why.message);
    gateway_->move_on_from(member);
    return why;
  }

  std::vector<Endpoint> members_;
  std::unique_ptr<Gateway> gateway_;
  CrossCheck cross_check_;
  std::set<size_t> disputed_;  // Those that the log has named.
};

}  // namespace

Result<std::unique_ptr<Registry>> open_registry(io::EventLoop& loop, const std::vector<Endpoint>& members,
                                                const std::filesystem::path& secrets, const std::string& collector) {
  const io::Credentials credentials = io::etcd_client_credentials(secrets, collector);
  auto gateway = Gateway::open(loop, members, credentials);
  SOJOURN_TRY(gateway);
  std::vector<std::unique_ptr<Gateway>> each;
  for (const Endpoint& member : members) {
    auto own = Gateway::open(loop, {member}, credentials);
    SOJOURN_TRY(own);
    each.push_back(std::move(*own));
  }
  return std::make_unique<EtcdRegistry>(members, std::move(*gateway), CrossCheck(std::move(each)));
}

}  // namespace sojourn::etcd
