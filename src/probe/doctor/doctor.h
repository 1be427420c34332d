// Checks a probe's machine before it is put to work, and says how to mend what is wrong (docs/doctor.md).
#pragma once

#include <filesystem>
#include <functional>

#include "config/network.h"
#include "packet/live_capture.h"

namespace sojourn::probe {

/// Whatever is left empty is not checked.
struct Examination {
  packet::TapSettings tap;
  config::NetworkPtr network;
  std::string name;  ///< The probe's, in `network`.
  std::filesystem::path secrets;
  std::vector<Member> collectors;
};

/// A warning makes results worse. A failure leaves them unknown.
enum class Grade : uint8_t { ok, warning, failure };

struct Finding {
  Grade grade = Grade::ok;
  std::string topic;
  std::string text;
  std::string fix;  ///< Empty if all is well, or if `text` already gives the fix.
};

/// Takes a few seconds, and leaves nothing changed.
void examine(const Examination& examination, const std::function<void(const Finding&)>& report);

}  // namespace sojourn::probe
