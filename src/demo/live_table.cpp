#include "demo/live_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace sojourn::demo {
namespace {

struct Line {
  std::string from;
  std::string dst_site;
  uint64_t sent = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  std::optional<results::Delay> delay;  ///< The newest final one, or else the newest.
  bool any_final = false;
  std::set<std::string> notes;

  void add(const results::Row& row, bool overdue) {
    const bool is_final = row.state == results::State::final;
    from = row.from;
    dst_site = row.dst_site;
    sent += row.sent();
    lost += row.lost;
    unknown += row.unknown;
    pending += row.pending;
    if (row.delay && (is_final || !any_final)) delay = row.delay;
    any_final = any_final || is_final;
    for (const match::Cause& cause : row.unknown_because) notes.insert(name_of(cause.reason));
    if (overdue && !row.waiting_for.empty())
      notes.insert(fmt::format("waiting for {}", fmt::join(row.waiting_for, ", ")));
  }

  [[nodiscard]] std::string text() const {
    std::string delays = fmt::format("{:>9} {:>9} {:>9}", "-", "-", "-");
    if (delay && delay->error_bound) {
      delays = fmt::format("{:9.3f} {:9.3f} {:9.3f}", delay->p50 / 1e3, delay->p99 / 1e3, *delay->error_bound / 1e3);
    }
    const bool degraded = delay && delay->degraded();
    return fmt::format("{:<11} {:<8} {:>6} {:>5} {:>7} {:>7} {}  {}{}\n", from, dst_site, sent, lost, unknown, pending,
                       delays, degraded ? "degraded " : "", fmt::join(notes, "; "));
  }
};

}  // namespace

std::string live_table(std::span<const results::Row> rows, size_t most_lines) {
  std::map<std::pair<std::string, std::string>, Line> by_path;
  for (const results::Row& row : rows) by_path[{row.from, row.dst_site}].add(row, row.time < rows.back().time - 3);
  std::vector<const Line*> lines;
  lines.reserve(by_path.size());
  for (const auto& [path, line] : by_path) lines.push_back(&line);
  if (lines.size() > most_lines) {
    std::ranges::stable_sort(lines, std::greater(),
                             [](const Line* line) { return std::pair(line->pending, line->lost); });
    lines.resize(most_lines);
  }

  std::string text = fmt::format("{:<11} {:<8} {:>6} {:>5} {:>7} {:>7} {:>9} {:>9} {:>9}\n", "from", "to", "sent",
                                 "lost", "unknown", "pending", "p50 ms", "p99 ms", "+/- ms");
  for (const Line* line : lines) text += line->text();
  if (by_path.size() > most_lines) text += fmt::format("and {} quieter paths\n", by_path.size() - most_lines);
  return text;
}

}  // namespace sojourn::demo
