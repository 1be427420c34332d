// Scores the list of incidents on a made-up day: incidents_bench [SEED [SITES [SAMPLES_PER_PATH [BACKGROUND_LOSS]]]]
#include "reports/incidents/made_day_test.h"

int main(int count, char** arguments) {
  sojourn::reports::DayShape shape;
  if (count > 1) shape.seed = std::strtoull(arguments[1], nullptr, 10);
  if (count > 2) shape.sites = std::max(static_cast<int>(std::strtol(arguments[2], nullptr, 10)), 2);
  if (count > 3) shape.samples_per_path = std::strtod(arguments[3], nullptr);
  if (count > 4) shape.background_loss = std::strtod(arguments[4], nullptr);
  const sojourn::reports::DayScore score = sojourn::reports::MadeDay(shape).score();
  for (const std::string& miss : score.misses) fmt::print("{}\n", miss);
  sojourn::reports::DayScore::Tally all;
  for (const auto& [kind, tally] : score.by_kind) {
    fmt::print("{:<22} planted {:>3}, seen {:>3}, found {:>3}\n", kind, tally.planted, tally.seen, tally.found);
    all = {all.planted + tally.planted, all.found + tally.found};
  }
  fmt::print("found {} of {}; {} repeats, {} invented; {:.0f} bytes a path and hour\n", all.found, all.planted,
             score.repeats, score.invented, score.bytes_per_hour);
}
