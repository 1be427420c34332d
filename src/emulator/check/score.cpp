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

Dues& Dues::operator+=(const Dues& other) {
  for (auto count :
       {&Dues::packets, &Dues::undecided, &Dues::losses, &Dues::hidden_losses, &Dues::copies, &Dues::doubted_copies}) {
    this->*count += other.*count;
  }
  return *this;
}

std::string Dues::shortfall() const {
  std::vector<std::string> parts;
  if (hidden_losses * 100 > losses) parts.push_back(fmt::format("{} of {} losses hidden", hidden_losses, losses));
  if (undecided * 1000 > packets) parts.push_back(fmt::format("{} of {} packets undecided", undecided, packets));
  if (doubted_copies * 100 > copies)
    parts.push_back(fmt::format("{} of {} copies left as repeats", doubted_copies, copies));
  return fmt::format("{}", fmt::join(parts, ", "));
}

void Score::add_path(const std::string& name, const Dues& path) {
  dues += path;
  ++paths;
  const std::string shortfall = path.shortfall();
  if (!shortfall.empty() && ++short_paths <= examples_per_fault) shortfalls.push_back(name + ": " + shortfall);
}

void Score::report(Fault fault, const std::string& detail) {
  if (++faults[fault] <= examples_per_fault) examples.push_back(fmt::format("{}: {}", name_of(fault), detail));
}

Score& Score::operator+=(const Score& other) {
  for (auto count :
       {&Score::path_rows, &Score::flow_rows, &Score::degraded_path_rows, &Score::packets, &Score::delivered,
        &Score::lost, &Score::timed, &Score::truly_lost, &Score::distinct, &Score::distinct_undecided,
        &Score::flow_seconds, &Score::timed_flow_seconds, &Score::paths, &Score::short_paths}) {
    this->*count += other.*count;
  }
  for (const auto& [fault, count] : other.faults) faults[fault] += count;
  dues += other.dues;
  for (auto list : {&Score::examples, &Score::shortfalls}) {
    for (const std::string& example : other.*list) {
      if ((this->*list).size() < most_examples) (this->*list).push_back(example);
    }
  }
  return *this;
}

uint64_t Score::wrong() const {
  uint64_t total = 0;
  for (const auto& [fault, count] : faults) total += count;
  return total;
}

Result<> Score::outcome() const {
  if (wrong() > 0) return fail("wrong answers: {}", fault_list());
  if (short_paths > 0) return fail("{} of {} paths were decided too little", short_paths, paths);
  return {};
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
  for (const std::string& shortfall : shortfalls) text += fmt::format("SHORT {}\n", shortfall);
  text += fmt::format("checked against the truth: {} path rows ({} degraded), {} flow rows\n", path_rows,
                      degraded_path_rows, flow_rows);
  text += fmt::format("packets over all segments: {}; {} reported lost, {} truly lost; {} timed\n", packets, lost,
                      truly_lost, timed);
  text += fmt::format("decided: {:.4f}% of all packets, {:.4f}% of distinct packets\n", 100 * decided_share(),
                      100 * distinct_decided_share());
  text += fmt::format("with healthy taps: {} of {} losses found; {} of {} paths short of their goals\n",
                      dues.losses - dues.hidden_losses, dues.losses, short_paths, paths);
  if (flow_seconds > 0)
    text += fmt::format("flows' active seconds with a timed packet: {:.1f}%\n",
                        100 * share(timed_flow_seconds, flow_seconds));
  if (dues.copies > 0) text += fmt::format("copies: {} of {} left as repeats\n", dues.doubted_copies, dues.copies);
  return text + fmt::format("wrong answers: {}\n", fault_list());
}

}  // namespace sojourn::emulator
