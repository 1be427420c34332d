// The rate at which each flow is sampled: the base rate, a watch's, or not at all for Sojourn's own reports.
#pragma once

#include <bitset>
#include <optional>
#include <set>
#include <vector>

#include "base/codec.h"
#include "config/network.h"
#include "packet/dissect.h"
#include "packet/site_table.h"

namespace sojourn::packet {

class FlowRates {
 public:
  FlowRates(const config::Network& network, const std::vector<Endpoint>& collectors, const SiteTable& sites);

  [[nodiscard]] uint8_t base_log2() const { return base_log2_; }

  /// A quick test of a packet on a lane: false for most flows at the base rate, and true for all others.
  [[nodiscard, gnu::always_inline]] bool may_apply_rule(const IpPacket& packet) const {
    if (!has_rules_) return false;
    const auto is_named = [&](const uint8_t* address) __attribute__((always_inline)) {
      return named_prefixes_->find(address, packet.ipv6) != SiteTable::no_site;
    };
    return named_protocols_[packet.proto] || named_ports_[packet.src_port()] || named_ports_[packet.dst_port()] ||
           (named_prefixes_ && (is_named(packet.src) || is_named(packet.dst)));
  }
  /// The flow is kept 1 in 2 to this power, or never if there is no answer.
  [[nodiscard, gnu::always_inline]] std::optional<uint8_t> one_in_log2(const IpPacket& packet) const {
    return may_apply_rule(packet) ? apply_rules(packet) : base_log2_;
  }

  /// Writes the same bytes for any two that give the same answers by the same rules, collectors' traffic aside.
  void describe(ByteWriter& out) const;

 private:
  struct Rule {
    config::FlowFilter flows;
    std::optional<uint8_t> one_in_log2;
  };

  [[nodiscard]] std::optional<uint8_t> apply_rules(const IpPacket& packet) const;

  uint8_t base_log2_;
  std::vector<Rule> rules_;  ///< The first that matches applies.
  /// The watches under automatic rates. They select nothing, but a slice may state another rate for their flows.
  std::set<config::FlowFilter> favoured_;
  bool is_auto_;
  bool has_rules_ = false;
  // Each rule names one of its conditions here: the likeliest to rule a packet out.
  std::bitset<65536> named_ports_;
  std::optional<SiteTable> named_prefixes_;
  std::bitset<256> named_protocols_;
};

}  // namespace sojourn::packet
