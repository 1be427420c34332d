#include "emulator/check/score.h"

#include <fmt/format.h>

#include <boost/describe/enum_to_string.hpp>

namespace sojourn::emulator {
namespace {

constexpr uint64_t examples_per_fault = 3;
constexpr size_t most_examples = 20;

const char* name_of(Fault fault) { return boost::describe::enum_to_string(fault, "fault"); }

double share(uint64_t part, uint64_t whole) {
  return whole == 0 ? 1 : static_cast<double>(part) / static_cast<double>(whole);
}

}  // namespace

void Score::report(Fault fault, const std::string& detail) {
  if (++faults[fault] <= examples_per_fault) examples.push_back(fmt::format("{}: {}", name_of(fault), detail));
}

Score& Score::operator+=(const Score& other) {
  for (auto count :
       {&Score::path_rows, &Score::flow_rows, &Score::degraded_path_rows, &Score::packets, &Score::delivered,
        &Score::lost, &Score::timed, &Score::truly_lost, &Score::distinct, &Score::distinct_undecided}) {
    this->*count += other.*count;
  }
  for (const auto& [fault, count] : other.faults) faults[fault] += count;
  for (const std::string& example : other.examples) {
    if (examples.size() < most_examples) examples.push_back(example);
  }
  return *this;
}

uint64_t Score::wrong() const {
  uint64_t total = 0;
  for (const auto& [fault, count] : faults) total += count;
  return total;
}

double Score::decided_share() const { return share(delivered + lost, packets); }
double Score::distinct_decided_share() const { return 1 - (distinct == 0 ? 0 : share(distinct_undecided, distinct)); }

std::string Score::fault_list() const {
  std::vector<std::string> parts;
  parts.reserve(faults.size());
  for (const auto& [fault, count] : faults) parts.push_back(fmt::format("{} {}", count, name_of(fault)));
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string Score::summary() const {
  std::string text;
  for (const std::string& example : examples) text += fmt::format("WRONG {}\n", example);
  text += fmt::format("checked against the truth: {} path rows ({} degraded), {} flow rows\n", path_rows,
                      degraded_path_rows, flow_rows);
  text += fmt::format("packets over all segments: {}; {} reported lost, {} truly lost; {} timed\n", packets, lost,
                      truly_lost, timed);
  text += fmt::format("decided: {:.4f}% of all packets, {:.4f}% of distinct packets\n", 100 * decided_share(),
                      100 * distinct_decided_share());
  return text + fmt::format("wrong answers: {}\n", fault_list());
}

}  // namespace sojourn::emulator
