// What lets two probes measure a lane though their files differ about a third site.
#include <gtest/gtest.h>

#include "packet/test_frames.h"
#include "probe/seal/samplers.h"

namespace sojourn::probe {
namespace {

using packet::test::settings_at;

uint64_t rules_of(Samplers&& samplers) { return samplers.in_force_at(0ns).rules_fingerprint; }

uint64_t rules_after(const std::function<void(config::Network&, packet::SamplerSettings&)>& change) {
  packet::SamplerSettings settings = settings_at("a");
  config::Network network = *settings.network;
  change(network, settings);
  settings.network = std::make_shared<const config::Network>(network);
  return rules_of(Samplers(settings, 1000));
}

TEST(RulesFingerprint, CoversAllThatChoosesPacketsButTheSites) {
  const uint64_t usual = rules_of(Samplers(settings_at("b"), 1000));
  EXPECT_EQ(rules_after([](auto& network, auto&) { network.sites.back().prefixes.clear(); }), usual);
  EXPECT_NE(rules_after([](auto& network, auto&) { ++network.key_epoch; }), usual);
  EXPECT_NE(rules_after([](auto& network, auto&) { network.one_in *= 2; }), usual);
  EXPECT_NE(rules_after([](auto&, auto& settings) { ++settings.secret[0]; }), usual);
  EXPECT_NE(rules_after([](auto&, auto& settings) { settings.hashed_transport_bytes = 40; }), usual);

  Samplers shortened(settings_at("a"), 1000);
  shortened.shorten_hashes(40);
  EXPECT_NE(rules_of(std::move(shortened)), usual);
}

}  // namespace
}  // namespace sojourn::probe
