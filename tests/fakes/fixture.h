// Data folders kept under tests/fixtures, which every later version must still open.
#pragma once

#include "base/disk.h"

namespace sojourn::fakes {

/// Copies the fixture's files onto `disk`. Throws if there is no such fixture.
void load_fixture(const std::string& name, Disk& disk);
/// Throws if the fixture exists: one that has been released is never made again.
void save_fixture(const std::string& name, Disk& disk);

}  // namespace sojourn::fakes
