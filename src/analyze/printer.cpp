#include "analyze/printer.h"

#include <cstring>

#include "results/block.h"
#include "results/sheets/sheet_reader.h"

namespace sojourn::analyze {
namespace {

constexpr size_t rows_a_page = 4096;
constexpr size_t most_pages = 8;

size_t rows_in(const match::Verdict& verdict, results::RowKind kind) {
  size_t rows = 0;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    for (const match::Entry& entry : segment.entries) rows += kind == results::RowKind::path ? 1 : entry.flows.size();
  }
  return rows;
}

/// They are read from the sheet that a collector would store, so that they are the rows that it would serve.
void for_each_class_row(const match::Verdict& verdict, const results::RowVisitor& visit) {
  results::Labels labels;
  for (const results::Sheet& sheet : or_throw(results::sheets_of(results::encode_body(std::span(&verdict, 1))))) {
    if (sheet.name.table == results::table_of(results::RowKind::path))
      or_throw(results::for_each_row(sheet, labels, visit, true));
  }
}

}  // namespace

Printer::Printer(std::FILE* out, std::vector<results::RowKind> kinds, results::TextFormat format, bool by_dscp)
    : out_(out), kinds_(std::move(kinds)), format_(format), by_dscp_(by_dscp), heading_(results::heading(format)) {}

void Printer::print(match::Verdict verdict) {
  const auto shared = std::make_shared<const match::Verdict>(std::move(verdict));
  for (const results::RowKind kind : kinds_) {
    for (size_t first = 0, all = rows_in(*shared, kind); first < all;) {
      const size_t rows = std::min(all - first, rows_a_page - held_rows_);
      held_.push_back({shared, kind, first, rows});
      first += rows;
      held_rows_ += rows;
      if (held_rows_ == rows_a_page) start_page();
    }
  }
  held_tallies_ += rows_in(*shared, results::RowKind::flow);
  if (held_tallies_ >= rows_a_page) start_page();
}

Result<> Printer::finish() {
  start_page();
  while (!pages_.empty()) write_page();
  if (std::fflush(out_) != 0 || std::ferror(out_) != 0) return fail("cannot write the rows: {}", std::strerror(errno));
  return {};
}

void Printer::start_page() {
  while (pages_.size() >= most_pages || (!pages_.empty() && pages_.front().wait_for(0s) == std::future_status::ready))
    write_page();
  held_rows_ = held_tallies_ = 0;
  std::string text = std::exchange(heading_, {});
  if (!spare_text_.empty()) {
    text = std::move(spare_text_.back());
    spare_text_.pop_back();
  }
  auto render = [this, text = std::move(text), held = std::exchange(held_, {})]() mutable {
    const auto append = [&](const results::Row& row) { results::append_line(text, row, format_); };
    for (const Passage& passage : std::exchange(held, {})) {
      if (!by_dscp_ || passage.kind == results::RowKind::flow) {
        results::for_each_row(*passage.verdict, passage.kind, results::State::final, append, passage.first,
                              passage.rows);
      } else if (passage.first == 0) {
        for_each_class_row(*passage.verdict, append);
      }
    }
    return std::move(text);
  };
  pages_.push_back(std::async(std::launch::async, std::move(render)));
}

void Printer::write_page() {
  std::string& text = spare_text_.emplace_back(pages_.front().get());
  pages_.pop_front();
  std::ignore = std::fwrite(text.data(), 1, text.size(), out_);  // finish() reports a failure.
  text.clear();
}

}  // namespace sojourn::analyze
