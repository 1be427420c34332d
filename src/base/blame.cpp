#include "base/blame.h"

#include <algorithm>

namespace sojourn {
namespace {

constexpr std::string_view separator = "; ";

}  // namespace

std::vector<std::string_view> faults_in(std::string_view blame) {
  std::vector<std::string_view> faults;
  while (!blame.empty()) {
    faults.push_back(blame.substr(0, blame.find(separator)));
    blame.remove_prefix(std::min(blame.size(), faults.back().size() + separator.size()));
  }
  return faults;
}

std::string kind_of_fault(std::string_view fault) {
  std::string kind(fault);
  const size_t unit = kind.find(" µs");
  if (unit == std::string::npos) return kind;
  const size_t figure = kind.rfind(' ', unit - 1) + 1;
  return kind.erase(figure, unit - figure);
}

void add_blame(std::string& blame, std::string_view more) {
  for (const std::string_view fault : faults_in(more)) {
    const std::vector<std::string_view> known = faults_in(blame);
    if (std::ranges::count(known, kind_of_fault(fault), kind_of_fault) > 0) continue;
    blame.append(blame.empty() ? "" : separator).append(fault);
  }
}

}  // namespace sojourn
