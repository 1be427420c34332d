#include "api/export/saved_group_counts.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cstring>
#include <fstream>

#include "io/replace_file.h"

namespace sojourn::api {
namespace {

constexpr Format group_counts_format{"an export's multicast counts", 1};

std::string line_of_shares(const std::vector<GroupCounts::Counted>& shares) {
  std::string line;
  boost::algorithm::hex_lower(pack(group_counts_format, shares), std::back_inserter(line));
  return line + '\n';
}

Result<std::vector<GroupCounts::Counted>> shares_in_line(const std::string& line) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(line, std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    bytes.clear();
  }
  return unpack<std::vector<GroupCounts::Counted>>(group_counts_format, bytes);
}

}  // namespace

Result<SavedGroupCounts> SavedGroupCounts::open(const std::filesystem::path& cursor_file, GroupCounts& counts) {
  SavedGroupCounts saved(cursor_file.string() + ".groups", counts);
  std::error_code absent;
  if (!exists(saved.file_, absent)) return saved;
  std::ifstream in(saved.file_);
  if (!in) return fail("cannot read {}: {}", saved.file_.string(), std::strerror(errno));
  const bool resumes = exists(cursor_file, absent);
  for (std::string line; resumes && std::getline(in, line) && !in.eof();) {
    const auto shares = shares_in_line(line);
    if (!shares && in.peek() == std::ifstream::traits_type::eof()) break;
    if (!shares)
      return fail("{}: {}; remove it to go on, which may count some packets twice", saved.file_.string(),
                  shares.error().message);
    for (const GroupCounts::Counted& one : *shares) counts.remember(one);
  }
  SOJOURN_TRY(saved.rewrite());
  return saved;
}

Result<> SavedGroupCounts::rewrite() {
  const std::vector<GroupCounts::Counted> all = counts_.newest(GroupCounts::most_remembered);
  saved_ = counts_.ever_counted();
  in_file_ = all.size();
  return io::replace_file(file_, line_of_shares(all), 0600);
}

Result<> SavedGroupCounts::save() {
  const uint64_t unsaved = counts_.ever_counted() - saved_;
  if (unsaved == 0) return {};
  if (in_file_ == 0 || in_file_ + unsaved > 2 * GroupCounts::most_remembered) return rewrite();
  const std::string line = line_of_shares(counts_.newest(unsaved));
  const std::unique_ptr<FILE, int (*)(FILE*)> out(std::fopen(file_.c_str(), "ae"), std::fclose);
  if (!out || std::fputs(line.c_str(), out.get()) < 0 || std::fflush(out.get()) != 0 ||
      ::fdatasync(::fileno(out.get())) != 0)
    return fail("cannot write {}: {}", file_.string(), std::strerror(errno));
  saved_ += unsaved;
  in_file_ += unsaved;
  return {};
}

}  // namespace sojourn::api
