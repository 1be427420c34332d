// One seed of every case. `sojourn scenarios` runs twenty, at two sampling rates.
#include "demo/trial.h"

#include <gmock/gmock.h>

namespace sojourn::demo {
namespace {

std::vector<std::string> case_names() {
  std::vector<std::string> names;
  for (const emulator::BuiltInScenario& scenario : emulator::built_in_scenarios()) {
    if (scenario.group == "cases") names.emplace_back(scenario.name);
  }
  return names;
}

emulator::Scenario load_case(const std::string& name) {
  emulator::Scenario scenario = or_throw(emulator::load_scenario(name));
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  // A full scan or flood takes a minute under a sanitizer.
  for (emulator::StreamRule& stream : scenario.stream) stream.per_second = std::min(stream.per_second, 5000.0);
#endif
  return scenario;
}

class Case : public testing::TestWithParam<std::string> {};

TEST_P(Case, HasNoWrongAnswerAndDecidesEnough) {
  const emulator::Scenario scenario = load_case(GetParam());
  const emulator::Score score = or_throw(run_trial(scenario, 1));
  EXPECT_THAT(score.examples, testing::IsEmpty());
  EXPECT_THAT(score.shortfalls, testing::IsEmpty());
  EXPECT_GT(score.distinct, 500);
  EXPECT_GE(score.distinct_decided_share(), scenario.least_decided_share);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, Case, testing::ValuesIn(case_names()));

}  // namespace
}  // namespace sojourn::demo
